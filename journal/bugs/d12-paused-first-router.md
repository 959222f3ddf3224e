# A paused first router stalls whole drivers (open)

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

Why Python's driver did not stall was not examined. It may have asked the other router.

- No timeout of the driver's helps reliably, so the examples set none.
- The short limit helps only Java's driver. It is not the default, because any stall of 2 s would then lose the answers to commits, and Java's
  and JavaScript's managed transactions repeat such a write.
- Shuffling the routers would stall one driver in *n* for any paused proxy, instead of all for one proxy in *n*. It was not built.
- Keeping the first router out of the readers and writers might leave it an idle connection, on which the limit applies. That would take a
  whole proxy out of service, and was not built.

**Fix.** None. The drivers need a timeout for their handshake. `docs/drivers.md` says how to limit the harm.

**Tests.** `PausedRouterTest` is expected to fail, and is reported as skipped while it does.
