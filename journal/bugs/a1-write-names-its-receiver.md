# A1: a write went to another cluster's node

**Found by** independent testing of the core and of the operators' tools (models), with three scripts.

**How it showed.** A cluster's storage nodes were dead, and another cluster's had taken their addresses. The first cluster's proxy
acknowledged writes, which turned up in the other's graph. The same happened with no reused address when a copy of a running cluster's disks
was started: for up to 750 ms, or for as long as one of its nodes was late, the copy wrote into the original.

**Cause.** Reads and appends named the process that they were for, but prepares and outcomes named only a partition. Naming the process is
not enough for a copy, since the copy's directory knows the original's cluster id, incarnations and nonces, and a new leader took its log's
word that those processes were alive. Proxies and primaries also went on sending to processes that were down.

**Fix** (rule W15).

- `Prepare` and `Outcome` carry the primary's process, stamped at each transmission and ahead of the bytes that become the log's record.
  `Writes` refuses any other before it touches anything, so a relay needs no check.
- A proxy sends nothing to a primary that is down, and a primary sends no record to a member that is.
- `HeardNodes` remembers which processes have sent a heartbeat to this member's process. A leader answers no tick, registration or
  administrative request until every process that its log calls alive has been heard or suspected. Followers hear one heartbeat in twenty,
  so an ordinary failover waits for nothing.
- Raft's requests and the roll call name the cluster, and a stranger's get no answer. JRaft checks its group only in the request processors
  that Keystone does not use. The id travels in each request and not in the connection's greeting, because a member learns it after it has
  connected.

**What was not in the proposed fix.** Holding back only proxies leaves a way in. A node of the copy that recovers a partition keeps the
original's process in the set as a dead placeholder, and would have sent it appends of a higher epoch, which that process would have obeyed.
Hence the rule for primaries, and the wait for registrations.

The polls of erasure and of backups named only the cluster, and asked nodes that were down. That became dangerous once an erasure's request
carried cutoffs, by which the original would have dropped live edges. They now ask only live nodes, and an erasure names the process.

**Cost.** Eight bytes a message. A start of the whole cluster waits up to 750 ms longer, until the old processes are suspected. A node that
is cut off from the directory alone no longer keeps a two-member partition writable. Not measured.

**Tests.** `ReceiverTest`, `DownPrimaryTest` and `CopiedDirectoryTest`, with the broken variants W15a to W15f. `ForeignRequestTest` and W15h
cover Raft's requests.

**On the way.** The cluster's id first went at the start of `RaftCall`. `DirectoryServerTest` then hung, because its `SnapshotGate` reads
that message's first fields, so the id goes last.
