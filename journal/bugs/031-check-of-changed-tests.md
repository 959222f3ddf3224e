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

## Broken rules

The text of all 482 applies, W9n and K13b included, and each altered class compiles. Only the three new ones were run.
