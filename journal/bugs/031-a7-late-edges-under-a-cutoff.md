# A cutoff took edges and dropped them

**Found by** the triage of the known issues (a model), on real processes.

**How it showed.** After `expireBefore` in milliseconds, an edge with today's time in seconds was acknowledged and gone, with only a notification.
So was any other edge from before the cutoff, by a statement or an import, and any after `setRetention(..., null)` had ended a retention that refused them.

**Cause.** The rule for late edges was part of the retention. A type with only a cutoff had nowhere to keep one, so it took everything.

| Option | Verdict |
|---|---|
| Refuse only numbers in a coarser unit | It needs no format. But `20270101` under a cutoff in seconds, and a datetime of 1970 made from seconds, would still vanish. Kept for types that drop late edges, and for the time before `admin finalize` |
| Refuse every late edge, with no option | A stream with stragglers could not be loaded as before |
| Keep the rule in a stopped retention | No format either, but `status` and exports would report a retention that nobody set |
| **A flag on the time property** | Chosen. Each `expireBefore` states it, as `setRetention` states its options, and a retention that ends leaves its own |

`TimeProperty.objectionTo` is still the one judge, so statements, short writes and imports needed no change.

A cutoff from an earlier release goes on dropping until its next `expireBefore` after `admin finalize`. Refusing from the first new proxy on would have failed
programs at a time when their option could not yet be stored.

**No fence for an ordinary move.** A retention's explicit cutoff replays the writes in flight, and waits for imports. Doing that here would have put a fence into
`churn` every five seconds. A write that was judged before the move is simply ordered before it, and has then expired (E8). Cutoffs that leap keep their fence.

**Cost.** A program that writes late edges under `expireBefore` must now pass `dropLateEdges`. A write pays for the one comparison that it already made.
`churn` is unchanged: it stamps edges a year after its cutoff. `verify` and the simulator can send a late edge after a long stall, and now take its refusal, but only if a cutoff
above that edge had been asked for. One of the simulator's two types drops late edges instead.

**Tests.** `LateWriteTest`, `JudgedAtCommitTest.andIsRefusedByOneThatDropsNoEdge` and `RetainedImportTest`, with the broken rule E8. The cases that need no new option were run on the old code, and failed.

**Not checked.** `verify`, and an upgrade on real processes.

**Open, by reading.** For a stopped retention, `ExpiryProcedures.describe` shows the retention's own `dropLateEdges`, while `TimeProperty.dropsLateEdges` goes by the type's flag. After an
import the two can differ, so that `false` is shown while late edges are dropped. It has not been reproduced, and has no test or fix yet.
