# The feed had no events for edges that came into sight

**Found by** the tester of connectors, a model. On real processes, a vertex with ten edges lost a denied label, and its user's feed created the vertex
and none of the edges. A first fix only marked the event as `revealed`, which no connector of Neo4j's knows. That mark is gone.

**Cause.** The archive held what a transaction wrote, and such edges are not written. Whether one shows also depends on its far end's labels at that
very place, which another partition holds, and may have flushed past.

**Fix.** Rules D9 and D10. The vertex's partition archives its edges. The coordinator reads the far ends at the epoch's end, and goes back by the
feed's own records, so that nothing has to hold a flush up. The vertex's record is stored three times, since it must precede its edges for one user
and follow them for another.

**What lost.** None of these was built.

| Design | Why not |
|---|---|
| The writer rewrites all the edges | The least code. But no supernode could be relabelled, and a busy vertex would conflict with each new edge |
| The reader takes today's graph back by the feed | It needs no format. But each page would read the feed to its end, so a consumer that lags would never catch up |
| The far partition is asked at the commit's version | A flush during an outage would stop the archive for good |
| Edges are kept for every label | A cluster with no such rights would archive a supernode at each `SET v:Flagged` |

**Cost.** Four records for each edge of a relabelled vertex, and its transaction carries every key of the schema. In such an epoch the coordinator reads the
files back, asks the nodes and uploads once more. Writers do not wait for that. On real processes and four shared cores, a vertex with 200,000 edges
gave its first event after 2.5 s, against 0.1 s before, in one run.

**A gap in the fix.** A tester, also a model, found that a vertex which is deleted and created again with other labels was not taken for relabelled,
so its edges' events came on the wrong side of its own. It now is. It also found that a transaction from before a new denial left its edges out, so a commit now goes
by the proxy's latest privileges.

**Limits.** It needs format level 2, since a proxy of 0.3.0 would give the vertex three times. `FeedAcrossUpgradeTest` shows that, as expected to fail. For a label that no privilege named at the time, only
about 1,000 edges for each node and epoch are kept. A cursor that needs others is refused, and never given a wrong copy.

**Tests.** `StrictCopy` no longer reads or drops edges by itself, and `FeedCopy` and `SoundFeed` fail at an edge without its end. Those two read as
an unlimited user. `SightInFeedTest` follows rival writers beside flushes as a limited one, and catches the six broken variants of D9 and D10.
Its first version lost all outcomes under contention, and the writers starved, so pending commits have a case of their own.
