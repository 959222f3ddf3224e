# `verify` fails where a local cluster makes its own certificates

**Found by** independent testing of the proxy's fixes (a model). **Open.** It came with the fix for [C7](c7-inner-ports-trust-every-account.md).

With `-Dos.name=FreeBSD`, `keystone verify` ended with "HTTP/1.1 header parser received no bytes", at its first fault of the blob service.

Where accounts cannot be told apart, `up` now gives its cluster TLS. `verify` shares no code with the server, and speaks plain HTTP to the
blob service and to the members' metrics. By reading, `bench` does so too wherever it reads either. `keystone demo` was tried, and works.

Passing `--insecure` to `up` would hide it, by turning the guard off, and was not done. The cure is for both tools to show the certificates
in the cluster's folder. No data is at risk.

**Test.** `VerifyElsewhereTest`, which is expected to fail.
