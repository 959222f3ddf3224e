# `--dir` reached whoever held the saved port

**Found by** independent testing of the operators' tools (a model).

**How it showed.** Two local clusters had been made with the default port, and one was down. `query --dir STOPPED 'MATCH (n) DETACH DELETE n'`
exited with 0 and emptied the other. `shell`, `user` and `team` connect in the same way, and the other commands trusted the directory's and
the blob service's ports likewise.

**Cause.** `ClusterTarget` read the ports from `cluster.json`, and nothing asked who was listening there.

**Fix.** `up` already starts each process with a name made of the member's and a digest of the folder's real path, by which `down` knows it.

- Statements go only to proxies whose process of that name runs (`ProxyTarget`). This is checked again before each transaction, since an
  open shell's driver dials again by itself, and the port's next holder may be Neo4j.
- A running process may not hold its port, while it starts or stops. So each connection also names its proxy in the user agent, and any other
  proxy refuses the `HELLO` (`LocalName`).
- For the directory and the blob service, a command refuses a port that answers while its own member is not running. `status` reports that
  as not serving.

**What was wrongly guessed.** The first plan was to compare cluster ids. A copy of a folder has the same id and the same ports, so that would
have missed the likeliest case for the inner ports. The pid file alone was not enough either: a supervisor may run a member's command line
again, so a process with the right name counts whatever its id.

**What is left.** The inner ports are checked when a command begins, and not at each later connection.

**Cost.** One read of `/proc` for each transaction of the shell; not measured. `--dir` no longer reaches a process that was started by hand
with other arguments: use `--address` or `--directory`. The build's rehearsal runs its members as threads, and now uses those flags.

**Tests.** `OwnClusterTest`.
