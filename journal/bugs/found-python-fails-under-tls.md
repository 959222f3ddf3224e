# Under TLS, Python's driver fails on the healthy proxy when another one stops

**Found by** independent testing of the proxy's fixes (a model). It is also in 271d43c0.

With `neo4j+s://` by address and `session.run` twice a second, a `SIGTERM` to the other proxy cost each driver about one statement, in 4 runs
of 4. The error was "Unable to retrieve routing information", or `SessionExpired` naming the proxy that stayed up. Without TLS there was
none, nor in two rolling restarts under TLS by host name.

**Cause.** The driver's log shows that it is the *read* from the closed proxy that fails with `EPIPE`, and then the read from the healthy one. A proxy's
loops closed their sockets without TLS's `close_notify`. OpenSSL takes that for a truncation and sends an alert, which meets the reset that the
driver's request has just caused. The error stays in the thread's OpenSSL queue, and Python reports it again for the next read that has to wait.
The alert is inferred, and was not traced. It fits two experiments: `ERR_clear_error()` before each read in the client ended the failures, and so does the
fix. This was Python 3.15.1 with OpenSSL 3.6.5. `liveness_check_timeout` did not help.

**Fix.** A stopping proxy closes its clients' TLS connections in order before it stops its loops.

**Cost.** A stop takes up to a second longer if a client has stopped reading.

**Still open.** A proxy that is killed cannot send `close_notify`, and no other process has its keys. The driver then still fails one statement, as retryable.

**Tests.** `PythonTlsTest`. Its case with `SIGTERM` failed before the fix, and the one with `SIGKILL` is expected to fail. The tester's script had no
failure in 94 writes, where each of its three drivers had had one.
