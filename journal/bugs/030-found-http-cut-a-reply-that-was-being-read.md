# HTTP cut a reply that was being read

**Found by** the tester of clients (a model).

**How it showed.** A reply of 30 MB, read steadily at 200 kB/s, ended after 21 MB, as in 0.3.0.

**Cause.** The connection closed at Netty's first idle event, 90 s after the request. Netty fires that one even if output is moving. So after
a statement of 89 s, the client had one second to read.

**Fix.** The first event does not count while a reply is being sent. Bolt and WebSockets have no such timer.

**Cost.** A client that has stopped reading holds its reply for up to 180 s, not 90.

**Test.** `HttpConnectionTest`.

**A lead that was out of date.** A commit whose reply was cut, and which is repeated, was said to get a client error. On real processes it gets
that of an unknown outcome, by [an earlier fix](030-b5-http-transactions-had-laxer-rules.md).
