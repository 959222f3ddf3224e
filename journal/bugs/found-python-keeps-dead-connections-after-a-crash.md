# Python's driver keeps dead connections after a proxy's crash

**Found by** independent testing of [the second fix for rolling restarts](e2-rolling-restart-of-proxies.md) (a model). The first fix had prevented it.

**How it shows.** A proxy is killed, and is back in 2 s. Of 40 Python drivers that write every 5.2 s, 22 to 27 writes failed with the retryable
`SessionExpired`, the last 28 s after the proxy served again.

**Cause.** The driver does not watch idle sockets, and drops them only for a table that lacks their address. A proxy that crashes cannot stay away first.

**Why it was first left.** Every cure needs a table without a proxy that could serve. Hiding it from all Python drivers for 7 s had let a second crash
cut them off, and starting 7 s late fails all of its own clients.

**Fix.** The gap need only last one request, and only for drivers that can have such connections. The directory's list of proxies now carries each
one's session, and a connection from Python's driver remembers the list that it last saw. If a peer's session has changed, the next table lacks that
peer and lives 0 s. The driver drops its idle connections to it, runs one request, and fetches a whole table for the next (`DeadConnections`).

The peer is left out only if the driver still knows two proxies that serve, counting the one that its URI spells exactly. With two proxies and the
survivor in its URI, it needs no help: it asks that address last, so it has already met the dead connection while asking for routes, where that does no harm.

The same rule serves a driver that is idle through a planned restart. It was once put aside because Java's driver might close a busy connection, and
a driver has many connections. But Python's closes only idle ones, names itself in `bolt_agent`, and asks for routes on its first idle connection.

**Cost.** One more `ROUTE` for each such connection and restart, and new connections to the peer. A pause of over 1.5 s also changes the session, and costs the same.

**A wrong guess.** The first version counted any unknown URI as a way to the other proxy, to serve load balancers, and took "one request" for a short
time. Independent testing (a model) used `localhost` for the survivor, paused the other proxy for 4 s, ran one statement and killed the survivor
6 s later. All 8 drivers were stranded, and none had been before the fix. A quiet driver keeps even an expired table, and a proxy cannot tell where a name leads.

**What is left.** With two proxies and a URI that spells neither's address, a driver can still meet a dead connection. `IdlePythonDriverTest` has a case
for that, which is expected to fail. Independent testing of the clients (a model) showed the same with three proxies behind a balancer, when two of them
restart: 5 of 10 drivers failed a statement. `DeadConnectionsTest` has that case. Leaving them out in turn was not built, since the request between the two tables could still
go to the second. Within 5 s of a crash a driver still uses its old table. A driver that is [idle for over 35 s](e2-rolling-restart-of-proxies.md#still-open-an-idle-python-driver)
is out of reach. By reading, so is one that uses two database names, since it keeps every address of either table, and one that has no older
connection to the router that it asks.

**Tests.** `DeadConnectionsTest`, `ProxyTablesTest`, and `IdlePythonDriverTest`, whose two ordinary cases failed before the fix. The tester's script had one
error, and none after the proxy was back. Four cases of `DeadConnectionsTest` fail if no proxy is left out, or if that table lives 5 s, and one with the wrong guess put back.
`ProxyTablesTest` fails if the list carries no session, or if a stop ignores a table from which the only peer was left out.
