# `--insecure` let a stranger become the administrator

**Found by** independent testing of the operator's tools (a model).

**How it showed.** A proxy that listened beyond loopback with `--insecure`, on a cluster without users, let the first client in with every
right. The documents said that such a proxy lets nobody in.

**Cause.** The proxy and its status page counted as exposed only if they also had a certificate.

**Fix.** Both go by their address alone.

**Cost.** A cluster that ran that way needs a first user before it is upgraded.

**Tests.** `ExposedProxyTest`, for Bolt and for the page. Both failed before the fix.
