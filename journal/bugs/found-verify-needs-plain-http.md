# `verify` fails where a local cluster makes its own certificates

**Found by** independent testing of the proxy's fixes (a model). It came with the fix for [C7](c7-inner-ports-trust-every-account.md).

With `-Dos.name=FreeBSD`, `keystone verify` ended with "HTTP/1.1 header parser received no bytes", at its first fault of the blob service.

**Cause.** Where accounts cannot be told apart, `up` gives its cluster TLS. `verify` shares no code with the server, and spoke plain HTTP to the
blob service and to the members' metrics. `bench` did so for the blob service unless it had `--tls`, and for the proxies' metrics always. Its audit
and the members of `bench directory` had no certificates either.

**Fix.** Both show the certificates in the cluster's folder, if it has any. `bench` uses TLS for Bolt only if they include one for clients, and
`bench directory` makes its own. Passing `--insecure` to `up` would have turned the guard off, and was not done.

**Cost.** None on a cluster without certificates. Figures that `bench` takes on such a system include TLS between processes.

The tester's own command, at the default rate on two cores that a full test run shared, got past the fault twice, and both times failed `AVAILABLE` and
`PROGRESS`. Statements took seconds before any fault. The directory kept its leader and writes went on, but `status` got no answer, probably because
its 3 s include a new JVM's first TLS handshake.

**Tests.** `VerifyElsewhereTest` and `BenchElsewhereTest`. The audit at the end of `bench soak` has no test.
