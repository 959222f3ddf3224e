# A directory member ran out of heap

**The first queue below has since been bounded,** by the first option ([commit-time.md](../commit-time.md#ticks-first-and-bounded-queues)), and `StalledMemberTest` passes. The other four are as they were.
That it filled the heap in that run was never shown. The rest of this entry is as it was written.

**How it showed.** Once, with a heap of 1 GB, in a collapsed `bench directory` run of 1,000 starved nodes and 200 proxies ([leader-loop.md](../leader-loop.md)).
There is no heap dump. A histogram of another run had 220 MB in byte arrays.

**What can grow**, by reading:

| Where | When | Its bound |
|---|---|---|
| `Relay`, inwards: a copy of each message | The member's loop is slower than its sockets' loops, which keep reading. Only with several threads, the default above 100 expected nodes | None |
| `Relay`, outwards | A sockets' loop is starved. The backlog that `Deltas.isStillSending` sees omits this queue, and dates from the peer's last message | None |
| `Rounds`' commands and callbacks, and `Confirmations`' rounds | The log or the quorum stalls, and clients keep repeating | The end of the term |
| A connection's output | Its peer does not read. `NodeService.sendEverything` ignores the backlog. Most of this is direct memory | 128 MB each, and none on the sum |
| A connection's kept buffer | After a large message, until ten small writes | 1 MB each, which 1,200 connections make more than that heap |

`ExpiredSessions` keeps only a bit for each session and partition, but the confirmations pass through the first queue.

**Options.** None was built, since none is both small and sure to cure that run.

| Option | The catch |
|---|---|
| Drop what arrives beyond some number of bytes | Raft's messages share the queue, and a lost heartbeat counts against a healthy node. It needs a new threshold |
| Stop reading while a batch waits for the member's loop | Probably right, since one thread behaves so. `Peer` cannot pause, and a sender breaks a connection that is stuck for 3 s, so it needs a run at scale |
| Keep only each peer's latest heartbeat | Heartbeats carry requests that are sent once |

**Test.** `StalledMemberTest`, a known issue, pauses the member's loop: `Relay` keeps all 64 MB that one connection brings. It calls `Relay` directly, so a fix
that stops reading must give it a connection that can be paused. The other four rows were not measured, and the benchmark was not run again.
