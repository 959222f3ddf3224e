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
