# Under TLS, Python's driver fails on the healthy proxy when another one stops

**Found by** independent testing of the proxy's fixes (a model). **Open**, and also in 271d43c0.

With `neo4j+s://` by address and `session.run` twice a second, a `SIGTERM` to the other proxy cost each driver about one statement, in 4 runs
of 4. The error was "Unable to retrieve routing information", or `SessionExpired` naming the proxy that stayed up. Without TLS there was
none, nor in two rolling restarts under TLS by host name.

The driver meets `EPIPE` on its idle connection to the closed proxy. That error seems to stay in the thread's OpenSSL queue, since a read from
the healthy proxy fails with the same one a millisecond later. With `ERR_clear_error()` before each read in the client, two runs had no
failure. A small program with plain `ssl` sockets did not show it, so the exact path is unknown. This was Python 3.15.1 with OpenSSL 3.6.5.

`execute_query` had no failure in one run, and `liveness_check_timeout` did not help. No fix in the server was tried. A leaving proxy stays in
tables as a router, which is why the driver asks it.

**Test.** None yet.
