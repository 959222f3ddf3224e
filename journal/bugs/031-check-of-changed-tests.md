# A check of changed tests, and of the system's batches

The checker, a model, wrote none of the changes below.

## The restart in an outage

`FullRoomTest.aNodeThatRestartsWithSwappedWritesGetsNoneRefused` failed at seed 2 after [the node's tick](../node-tick.md) changed, and was given 10 s of idling
before its outage. I ran its first timing at more seeds, and counted the rows both in the outage and after it.

| Code | Idling | Seeds | Seeds with a write refused | Seeds whose count failed in the outage | Wrong counts afterwards |
|---|---|---|---|---|---|
| 0.3.1 | None | 30 | None | 13, 16 | None |
| Today's | None | 30 | None | 2, 21, 23 | None |
| Today's, without the fix that the test is for | None | 8 | 1 (10 writes) | 2 | None |
| The same | 10 s | 8 | 3, 7 (8 writes each) | None | None |

**The test was wrong.** No write was refused. What failed was its closing count, as retryable, while the bucket was still down. The manual promises that writes are
taken and that cached data answers, and says that a read of other data fails. 0.3.1 fails so too, and two of 30 against three shows no effect of the tick. A backup
starts to load a segment when it hears that the manifest is replicated, not at a tick, and that has not changed.

**But the idling dropped a case:** writes beside a flush that the outage cuts short. So there are now two tests. One has the first timing and seeds, demands every
write, and counts once the bucket is back. The other idles, and counts in the outage. Each workload loses writes without the original fix, at one of its three seeds.

**Seen, and not fixed.** At seed 13 of 0.3.1 and seed 21 of today's code, the count failed only after 20 s, though `failures.md` says "at once". At seed 21, every replica
refused it again and again, as unavailable or overloaded, and the next count failed the usual way. Probably it had run long enough to be pinned, and a pinned read waits
refusals out (`ReadView.waitsOut`). I did not confirm that.

## Batches that pass a fence (C5)

I found nothing unsafe. A batch now commits by the very check that a client's write does, so the question is whether it relies on anything that it does not write.

| Batch | Relies on | Why a change of that aborts it |
|---|---|---|
| A staged delete | Its lock and ticket | The rise names the vertex's digest, or its label, and every batch writes at that vertex |
| | The constraints on its edges and its vertex | The rise names the type, or the label and all that carry it. A new mark names its carrier |
| A constraint's build, drop or check | The constraint's state | A rise that changes a constraint names its entries' label, which is what the batch writes |
| The expiry of records | The records alone | They conflict as rows do. A restore's fence names their labels or ends the history |

A rise for an index or a stricter time property names its label or type. Changes that raise no fence aborted nothing before either. Unlisting a finished delete relies on a
lock that it does not write to, and still passes nothing.

`SystemBatchTest` holds a batch across constraints on its label, a second label and its type, a retention, and unrelated constraints. It catches the new variants C5g, C5h and C5i.
Its batch is made for the test. Indexes, new marks and a change of ticket were only read.

## Other tests

These were read and not run.

| Test | Verdict |
|---|---|
| `OwnedPrepareTest`, `ChangedRightsTest`, `LimitedUserTest` | Only stricter. A third of the feed's seeds in the last now also hide two keys, so those no longer cover the same rights with keys in sight |
| `MergeStepsTest` | Stricter: an assumption became an assertion for each job, with restarts between and a count of rows. It now runs only index jobs, and a new test covers a merge beside one |
| `LastLabelsTest` | Sound. Equal halves of hashes were the leak, and equal partitions are what is needed. It compares how many fall in each of 7, not each pair, and no longer covers other counts |
| `ErasureDeadlineTest`, `RepeatedRestoresTest` | Sound. The deleted test only recorded a known issue. Its successor shows that the records name no vertex, not that they go in time |
| `SignInTest` | Same assertions. Its second proxy now leaves in order, since the manual says that a silent one fails `SHOW TRANSACTIONS` for 20 s |
| `DiskCopiesTest` | Follows a signature |

## The remaining tests

A second model, which wrote none of these changes either, read their diffs against 0.3.1 and ran nothing. The checks of [operations](031-check-of-operations.md) and
[transactions](031-check-of-transactions.md) have the others. No test needs restoring, and none of these had a seed, a time limit or its faults eased.

| Test | Verdict |
|---|---|
| `ErasureTest` | Stricter. The id must now be absent even before the erasure. The sealed record takes its place as the proof that the search can find something, and must be gone afterwards |
| `ProxyClockTest` | Sound. A proxy that is 1 or 48 hours slow is now refused, so the test demands that, that no edge goes, and the old result through another proxy. The case that kills a slow proxy has one of 50 s, since a slower one can no longer set a retention |
| `HistoryTimeTest` | Sound for the new rule, and **weaker in one respect**. A step of the members alone had to date nothing late. It now gives two times, which must enclose both sides' clocks and meet again, and `RestoreTimeTest` has the refusal between them. The two cases of a sleep bound only the earlier time from above |
| `RebuildHistoryTest` | Rightly deleted. Both cases tested the command's own dropping of checkpoints at level 1, at which this build never runs. Their sibling at today's level stays, and so does the case of a checkpoint that level 1 left |
| `DoubtedEntriesTest` | Rightly deleted with its class. No unchecked entry is read now, which covers every case that it doubted. Its four cases in which unchecked entries had to serve are the bug |
| `RebuildTest` | One known issue is now asserted, with a second use of each key. The other needed a witness that 0.3.0 never logged, so no build could pass it. A new case took its place |
| `ServiceCheck` in `verify`, and the simulator's `Client`, `History` and `Write` | **Looser, as far as the new refusal needs.** Each excuses it only for a lease or a tip below a cutoff that had been sent. The simulator counts such a write as denied, so it must not show, and its other expiring type still drops late edges. Neither of the two checks demands a refusal. `LateWriteTest` does, for every route |
| The simulator's `Run`, `Observer` and `SimCluster`, and `RandomFaultsTest` | Stricter. Nodes restart with flags that would delete the history, no partition with work may sleep, and the leader's index of placements is checked. The time for purges is the same |
| `ActivityTest`, `CatalogCommitTest`, `UniqueRaceTest`, `RetentionFitTest` | Cases that were expected to fail now assert, or have successors in `SharedAddressTest` and `KeyedBuildTest`, of which only the names were read. `ActivityTest` runs at both levels |
| `FirstLineTest`, `QuotingTest`, `HiddenDataTest`, `OpenDifferencesTest` | What went asked for an answer that the manual now rules out. The first three assert the documented one. The last has no successor there |
| `FeedAcrossUpgradeTest`, `ChangeFeedTest` | Sound. They start at level 1, which they are about. The archive lacks the edges that one wished for, so it demands a refusal, in both directions |
| `LateWriteTest` | Stricter. Its annotation only moved, and every route now runs under a cutoff too |
| `ExpiryTest`, `ExpiredWriteTest`, `MovedUpdateTest`, `JudgedAtCommitTest` | Given `dropLateEdges`, with the same assertions. The last has a new case for the refusal |
| `SharedBucketsTest`, `HandOverTest`, `ClosedVertexTest`, `SteppedClocksTest`, `RetainedImportTest`, `JobPaceTest`, `UploadTimeoutTest`, `CompilerOptionsTest`, `ChartTest` | The old assertions, and more |
| `InstalledChartTest`, `InheritedDeleteTest`, `LongReplayTest`, `RaceTest`, `ReadRouterTest`, `LifelineTest`, `NoProxyTest`, `PacedIoHandlerTest` | They follow signatures, or report more on a failure |

## Broken rules

The text of all 482 applies, W9n and K13b included, and each altered class compiles. Only the three new ones were run.

## What a reading of the product's changes would mend

None of these costs was measured.

| Where | What |
|---|---|
| `IdempotencyKey` | A signed-in user's keyed write reads two records in turn and writes both, usually in one more partition |
| `Round.add` | It calls `DiskCache.hasCopy` on cold reads only to label a timer |
| `Tombstones.mayHide` | It streams over the tombstones' ids for each group of a counted list |
| `Primaries.tick` | Any node's change wakes every held partition |
| `ArchiveReader.levelOf` | A read with an empty name lists the bucket for one byte. `Checkpoint` should hold the level |
| `InheritedSchema.isFinalized`, `Epochs.unconfirmed`, `Origin` | Gates of level 1 that cannot be reached |
| `RoutingUpdates.held` and `Holdings.partitionsOf`; `HeldSegments` and `NewestRanking` | Nearly the same index twice |
| `Tiers` | A round locks several times for each object, and patches its totals by differences |
| `EndpointList.move` | Moving one object reads it four times |
| `UniqueBuilds.reasonFoundElsewhere` | It swallows every `KeystoneException`, and retries until the statement ends |
