# Python's driver keeps dead connections after a proxy's crash (open)

**Found by** independent testing of [the second fix for rolling restarts](e2-rolling-restart-of-proxies.md) (a model). The first fix had prevented it.

**How it shows.** A proxy is killed, and is back in 2 s. Of 40 Python drivers that write every 5.2 s, 22 to 27 writes failed with the retryable
`SessionExpired`, the last 28 s after the proxy served again.

**Cause.** The driver does not watch idle sockets, and drops them only for a table that lacks their address. A proxy that crashes cannot stay away first.

**Why it is left.** Every cure needs a table without a proxy that could serve. Either its peers hide it, as they first did, and then a second crash
cuts drivers off until that other proxy returns. Or it starts 7 s late after every crash, which fails the requests of all its clients for that long.
Both are worse than a retryable error on a connection to a proxy that died. `liveness_check_timeout` prevents it, and so does a supervisor that waits 7 s.

**Tests.** The case of `IdlePythonDriverTest` that kills the proxy is expected to fail.
