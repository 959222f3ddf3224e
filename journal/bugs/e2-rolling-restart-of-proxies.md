# A rolling restart of proxies failed clients

**Found by** independent testing of histories, of the clients and of the operator's tools (models).

**How it showed.** With the runbook's steps, the second proxy ended at once while the first was still starting, and for some seconds there was
none. And about one restart in six, Python's driver sent statements down dead connections.

**Cause.** A proxy that found no peer in the routing table took itself to be alone. A leaving proxy stays in the table as a router, so one
that returned within the table's 5 s was never missing from it. Python's driver drops its idle connections only to an address that is missing.

**Fix.** A proxy that has clients, and has ever had a peer, waits up to 20 s for one to serve, before it leaves the table. Each proxy watches
the directory's list (`ProxyRoutes`), and leaves an address out for 7 s after its process has ended, unless no other serves. The waiting proxy
counts a peer only after those 7 s, or its own departure would put that peer back into the table too soon.

**Cost.** Stopping the last of several proxies under connected clients takes up to 20 s longer. A restarted proxy gets clients up to 7 s
later. A Python driver that is idle for the whole gap fetches no table in it, and can still meet a dead connection. Its
`liveness_check_timeout` covers that.

**Tests.** `LastProxyTest`, which failed before the fix, and `ProxyRoutesTest` for the new class.

**A regression, and its fix.** Independent testing of this fix (a model) restarted one of two proxies, and killed the other 5.5 s after the first
served again. Up to 6 of 10 JavaScript drivers never found the survivor. It had been left out even as a router, so tables named only its peer until 12 s
after it had ended, where before that lasted until 5 s after it served. Now a proxy is held back only from a connection whose HELLO names Python's
driver. `BoltSessionTest.aRestartedProxyIsHeldBackOnlyFromPythonsDriver` fails if it is held back from all.

For Python the longer window remains, since its driver keeps connections to an address in any role. Undoing the fix there would be worse: the old
errors took only a planned restart, and this takes a crash within seconds of one. `ProxyRoutesTest` shows it as a known issue. A Python driver
that speaks Bolt before 5.3 and has its own `user_agent` is not recognized, and can meet dead connections as before.
