# A paused first router stalls whole drivers (fixed where the kernel allows a socket filter)

**Found by** independent testing of the clients (a model).

**How it shows.** One of two proxies is paused. If it is the first router in the table, drivers with `neo4j://` send nothing, not even to the
healthy proxy.

**Cause.** A table expires after 5 s, and all work waits for the next. Statements have by then taken the idle connections to the paused proxy,
so the driver dials a new one, which the kernel accepts. The 20 s limit on silence comes in the answer to `HELLO`, and so does not apply. In
JavaScript's driver 6.3 the connection timeout ends when the socket connects.

**What was tried.** Each row is one pause of 100 s, on a busy machine. The figures are the longest time without an answer, over two to four
drivers that each start a read twice a second.

| Setting | Java | JavaScript | Python |
|---|---|---|---|
| Defaults | 61 s | 99 s | 1 s |
| The driver's connection timeout at 5 s | 61 s | 99 s | 1 s |
| The driver's timeout for acquiring a connection at 5 s | | 21 s and 100 s | |
| `proxy --silence-timeout 2s` | 3 s | 99 s | 1 s |

- No timeout of the driver's helps reliably, so the examples set none. JavaScript's driver takes its own timeout for acquiring a connection as
  fatal to the whole discovery, and starts at the same router next time. Hence the 99 s.
- The short limit helps only Java's driver. It is not the default, because any stall of 2 s would then lose the answers to commits, and Java's
  and JavaScript's managed transactions repeat such a write.
- Python's driver did not stall because it asks the proxy in its URI last. Paused at the other proxy, it stalls too.

Then the three drivers' source was read, and the table was varied in a patched proxy. Each row is one pause, with four drivers of each kind.

| Table | Java | JavaScript |
|---|---|---|
| It lives 1 s | 22 to 23 s | 20 s once, and 99 s three times |
| It lives 300 s | 1 s | 1 s |
| Routers are named `localhost`, and readers and writers `127.0.0.1` | 23 s | 21 to 22 s |

A long life only puts the stall off until the table expires, and a stopping proxy would have to serve as long. The order of routers cannot help:
Java's driver keeps the order that it first saw, Python's puts them in a set, and any router may be the one that pauses.

**A fix that was built, and taken out.** Drivers pool connections by the text of an address. So a table named each router in a second spelling, and the
driver kept a connection for it that no statement took. That one had been greeted, so the 20 s applied, and the driver then asked the next router. A host name
changed case, which DNS and certificates ignore. An IPv4 address took its IPv6 form, `[::ffff:10.0.0.7]`, and was listed plainly as well for hosts without IPv6.
`localhost` was not used, since it may mean another socket at `::1`.

| Proxies advertise | Java | JavaScript | Python |
|---|---|---|---|
| `127.0.0.1` | 21 s | 21 s | 60 to 81 s, in one process |
| `localhost`, under TLS, beside other tests on the same cores | 28 s | 25 s | Not measured |

It worked for Java and JavaScript, but could break programs that work today. Python's driver passes each router to the program's own `resolver`,
and one that looks hosts up in a table would not know the new spelling. Hosts without IPv6, and Python under TLS, were not tried. Python's driver also
picks among the spellings by their hashes, so it could try both of the paused proxy's. And IPv6 addresses, or IPv4 under TLS, have no second spelling.

The conclusion then was that no server could help a driver that dials the paused router, since the kernel completes the connection. That was wrong.

## The fix: the kernel ends the wait

A connection in the listener's queue is a full socket, and inherits the listener's options. Its keep-alive timer runs in the kernel, whatever
the process does. The client's kernel answers the probe, so the Bolt port also has a packet filter of ten instructions that drops bare
acknowledgements. The probe after 15 s, three quarters of `--silence-timeout`, then seems unanswered, and a second later the kernel sends a reset.
All three drivers take that as a dead router, and ask the next. The proxy takes the filter off each connection that it accepts (`AcceptDeadline`).

Each row is one pause of each of two proxies, with three or four drivers of each kind on two cores. The figures are the longest time without an
answer. No read failed.

| Drivers | Java | JavaScript | Python |
|---|---|---|---|
| Defaults | 20.7 s | 20.6 s | 21.7 s |
| Under TLS | 21.3 s | 20.9 s | 22.1 s |
| Under TLS, dialling for every request | 17.5 s | 19.6 s | 18.5 s |

The original script, which pauses for 100 s, gave 17 s for all eight of its drivers.

Other ideas were rejected by reading, and not built:

| Idea | Why not |
|---|---|
| `TCP_DEFER_ACCEPT` | Drivers speak first, which completes the connection |
| A backlog so small that it is soon full | The first connections still hang, and later ones wait 30 s for an answer to their `SYN` |
| `TCP_USER_TIMEOUT` or keep-alive alone | The client's kernel acknowledges everything |
| A second process that holds the port | It is frozen with the proxy's container, and doubles what must be supervised |

**Cost.** A new connection to a lone proxy that pauses for over 16 s now fails, where it used to wait. The filter cannot tell the last packet of TCP's
handshake from an answer to a probe. So a client that connects and sends nothing is never seen by the proxy, and is no longer hung up on after 30 s.
`ProxyRoutesTest` used such a socket for a client, and now sends Bolt's handshake on it. Speed was not measured: it is one system call for each connection.

## Still open: a proxy without the filter

On Linux 7.3, an ordinary account got `EPERM` for a filter on a TCP socket, and succeeded with `CAP_NET_ADMIN`. No older kernel was
tried. The figures above were taken as root. A proxy that is refused, or is not on Linux, logs that and behaves as before.

A pause that falls between a connection's acceptance and the answer to its `HELLO` is not covered either. That is about a millisecond for each new connection.

**Tests.** `AcceptDeadlineTest`, and `PausedRouterTest` with a driver that always dials. Its second case runs proxies without the filter. That one is
expected to fail, and is reported as skipped while it does. `AcceptDeadlineTest` fails without the deadline, since no reset comes in 60 s. If the filter stays on an
accepted connection, both its cases fail, since a large reply stalls. It is skipped for an account that may not attach a filter.
