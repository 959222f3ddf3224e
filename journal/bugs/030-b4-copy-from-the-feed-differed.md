# A copy that was built from the change feed differed from the graph

**Found by** the testers of connectors and of applications (models). Each showed on real processes of 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| A transaction changed a key and moved an edge. A copy by keys kept the old edge and lacked the new | An end was archived in one state, the opposite of the one that a copy has at that place | Both states are archived. A new edge names its ends as before, any other event as after |
| A selector missed the update that gave a vertex its key | It tested only the keys before | It tests both sides, of ends and of edges' keys too |
| After a new key constraint, earlier vertices had the key, and the same vertices as ends did not | The first went by today's catalog, the second by that of the archiving | A capture carries its commit's key constraints, for both. So a drop no longer takes keys from earlier events either |
| A vertex lost a denied label, and the copy never got its edges | Nothing told of them | [They have events](030-b4-edges-that-come-into-sight.md) |
| An import's event lacked second labels and unlabelled vertices | It listed the fence's identifying labels | It adds their second labels as of the commit, and `unlabelled` |
| A cutoff of 1700000000.25 was told as 1700000001 | The event had two cutoffs for six kinds of time | It has all six |
| An edge that was renewed after its expiry came as an update, under `DIFF` without its properties. A purged one had an empty `before`. A late edge started at a vertex that never was | Rows were shown without the cutoffs of their commit | Rule D8: headers carry cutoffs, and an expired row counts as absent |
| A vertex was deleted before the expiry that had left it bare | An expiry came last in its version, and an outage's were thinned out by the catalog | It comes first, and the directory keeps every move since the frontier |

**What lost.** None of these was built.

- Today's keys for ends, which needs the whole rows of both ends for each edge.
- Keeping every move of a cutoff in the catalog, which goes to every process at each move.

**Most of it works before `admin finalize`,** but for [leaving expired edges' events out](030-found-feed-moved-in-an-upgrade.md), since the new fields follow those that 0.3.0 reads. The order of expiries goes by the epoch's level, not
the proxy's: a consumer that moved from an old proxy to a new one within a version would otherwise skip an expiry. On real processes, 25,005 events
that were written under 0.3.0, the new build, a rollback and the new level read the same at each later step.

**Cost.** A transaction's share grows by about 7 bytes and its keys, and a header by each expiring type's cutoffs. The time was not measured.

**Limits.** Past 16,384 moves of one type's cutoff in one stall, the later ones are told as one. No order of events suits a copy that knows only keys
when two vertices swap theirs, so the manual has it go by ids within a transaction.

**Tests.** `FeedCopiesTest` compares strict copies, by ids and by keys, with their user's graph after each random transaction. All four of its seeds
failed before, as did five new cases in `ChangeFeedTest`. Its imports are commits behind a fence, not files. It also found a bug in the first fix, in
4 of 40 seeds: of two moves in one version the catalog's sample may keep only the first, which then overwrote the second.
