# A rolling restart of proxies failed clients

**Found by** independent testing of histories, of the clients and of the operator's tools (models).

**How it showed.** With the runbook's steps, the second proxy ended at once while the first was still starting, and for some seconds there was
none. And about one restart in six, Python's driver sent statements down dead connections.

**Cause.** A proxy that found no peer in the routing table took itself to be alone. A leaving proxy stays in the table as a router, so one
that returned within the table's 5 s was never missing from it. Python's driver drops its idle connections only to an address that is missing.

**Fix.** A proxy that has clients, and has ever had a peer, waits up to 20 s for one to serve, before it leaves the table. A proxy that still has
connections when it has finished closes its ports and its session, and ends only 7 s later. So every driver in use gets a table without it, however
soon it is started again.

**Cost.** Stopping a proxy under connected clients takes 14 s where it took 7, 25 s just after its only peer has returned, and up to 20 s
longer while that peer is away. Its address is unreachable 7 s longer, which `bolt://` clients and new drivers that name only it notice.

**Tests.** `LastProxyTest` and `QuietDriverTest`, and `ProxyRoutesTest` on real processes. The first failed before the fix.
Independent review (a model) found that only timings of real processes then covered a stop's steps. `ProxyTablesTest` checks each on a simulated clock.
It fails if a proxy does not stay away, if a lone one does, or if one without clients ends at once.

**What was tried first.** Each proxy watched the directory's list, and left an address out of its tables for 7 s after its process had ended.

- Independent testing (a model) restarted one of two proxies, and killed the other 5.5 s after the first served again. Up to 6 of 10 JavaScript
  drivers never found the survivor.
- So the proxy was held back only from connections whose `HELLO` named Python's driver. That left the same window for Python, and missed a
  program with its own `user_agent`.

The gap cannot go, but it can come before the restart. A proxy that serves is then always in the next table. With the same crash, none of 10
Python drivers and none of 10 JavaScript drivers was stranded.

That caused two regressions: [one for quiet drivers](found-rolling-restart-strands-quiet-drivers.md) and
[one after a crash](found-python-keeps-dead-connections-after-a-crash.md). Both are fixed.

**A proxy without connections ended at once.** This was a lead from reading. A JavaScript driver fetched a table and had not yet dialled the
second proxy. That one was stopped, and 1.5 s later a statement failed with `SessionExpired`. A proxy now serves out the 7 s whenever a peer serves.

## Still open: an idle Python driver

No server can fix this in general. Python's driver 6.1 checks an idle socket only if `liveness_check_timeout` is set, and after 35 s it forgets
its table and asks only the address in its URI. With its debug log on, a driver was left idle while that proxy restarted. It took its old
connection, sent `ROUTE`, read the end of the stream and raised `ServiceUnavailable`. It dialled nothing, so no running process heard from it.
Only never closing the socket would help.

The same goes for a driver that is idle while every proxy restarts. For a shorter idle time, a peer now
[leaves the restarted proxy out of one table](found-python-keeps-dead-connections-after-a-crash.md). The last case of `IdlePythonDriverTest` is expected to fail.
