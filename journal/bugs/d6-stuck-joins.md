# D6: a join was judged by silence, and could not give way

**Found by** independent testing of replication (a model).

**How it showed.** A node with a stalled disk filled its heap in four minutes. Two restarted backups could not rejoin while a move was
warming, although writes waited for them. A joiner that took over 3 s to replay a log was sent it again and again.

**Cause.** The primary starts a join again after 3 s of silence. Each attempt put another image into the stalled log's buffer, and a replay
was silent. A partition has one join at a time, and only a benched node's gave way.

**Fix.** A joiner answers a repeated offer only once its log is durable, so a stalled disk takes one image. It reports every 100 ms while it
replays. A move that is not yet awaited gives way at once if writes wait, and after 3 s if the partition only lacks a copy. If writes wait
and no other node can come, the newcomer itself joins cold. The 3 s keep a short benching from restarting long moves (P14).

**Cost.** A repeated offer waits for one sync. A displaced move starts its wait for warmth again.

**Tests.** `StuckJoinTest`. The report during a replay has no test in the repository, since a replay takes no simulated time.
