# Without TLS, the inner ports trusted every account on the machine

**Found by** the audit of the journal and docs (a model). The manual admitted it.

**How it showed.** Whatever users a cluster had, any account on its machine could run `export`, `backup` or `admin` against the directory's
address, read the blob service, or inject faults there.

**Cause.** Listening on loopback counted as authentication.

**Fix.** Both ends of a connection on loopback ask the kernel who owns the other end (`SocketOwners`, by `sock_diag`), and close it before a
byte passes unless that is their own account or root (`AccountCheck`). This covers the ports between processes, and the blob service when it
has no credentials. `--tls` and `--insecure` each turn it off. Monitoring ports stay open to a scraper's account.

**What was tried.** The plan was a secret in the account's home folder, which both ends would prove. That adds a round trip to every
connection, needs a writable home, and would have broken the documented `curl` of `/_stats` and `/_faults`, and any S3 tool. The kernel
already knows the answer. Reading `/proc/net/tcp` for it walks every socket of the machine and can skip lines, so it asks by netlink. Two traps:
a socket that has been closed, or not yet accepted, can be reported as root's, so only an end with an inode counts, and a dialler asks about
the listener then. And a dialler's first write comes before its channel is active.

**Where the kernel cannot tell.** Outside Linux, and where netlink is forbidden, a process at first warned and trusted loopback. Now it refuses to
start without `--tls` or `--insecure`. That broke a plain `keystone up` there, so `up` makes certificates in its folder, whose key only the owner can
read, unless some of its processes already run. This was tried under a seccomp filter that forbids netlink sockets, with `query`, `status` and
`backup`, and never on another system. The blob service's `/_stats` and `/_faults` then need the certificates.

**What is left.** Listings and
deletes, which go through the AWS SDK, do not check the blob service's account; the service checks theirs.

**Cost.** Two system calls for each new connection, and linking them at start-up; not measured. Roles that run under different accounts on one
machine, a command run by `sudo` against another account's cluster, and loopback addresses that are translated by NAT now need `--tls` or
`--insecure`.

**Tests.** `AccountCheckTest` and `UnknownAccountsTest`.
