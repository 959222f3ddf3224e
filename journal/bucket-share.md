# Sharing the bucket, and the work after an outage

At the peak on 18 machines, moves and builds took three quarters of the bucket, and up to 39 requests in 100 were hedges. On 8 cores, the bucket's return from an outage gave
seconds of up to 1.6 s. Real runs here are single ones, on a machine whose disk and other cores were busy.

**Half of this was [taken back](#the-windows-were-taken-back).**

## A node gave way only to itself

Background work narrowed its window only beside the same node's lookups. But the node that fills a copy has none yet, so it filled the store's queue for everyone else. In the deep
shape, a query's read of the bucket took 50 to 60 ms on average, where an idle one takes 31.

`SharedBucket` models 12 or 18 nodes on one endpoint of the local service, on the simulated clock. It showed a second fault. Each lookup is sent three times, and only a node's own
count in flight limited that. So lookups that needed 40% of a link asked for 120%, and stayed there.

| Change | What it does |
|---|---|
| `StoreQueue` | Takes the quickest of each eight small reads, and compares that with the best that it has seen. A node that has only large reads sends a read of one byte beside them, at most 40 a second |
| `Share` | Rises by a step while that queue is short, and is cut by a quarter while it is not. Nodes settle at parts in the ratio of their steps |
| Background work | On a node that serves reads, its window follows a share, with a queue of 7 ms as the limit. That replaces the narrow window beside lookups, and the wide one without them |
| Spare copies | A fifth priority, with a quarter of the step and a floor of 1 MB a second. A copy that queries are missing is not spare |
| Hedges | Both kinds follow a share whose limit is 40 ms |

| In the model: lookups' p50 and p99 in ms, and the fills' MiB/s | Before | After | Which change |
|---|---|---|---|
| 100 MiB/s, and no fill | 14, 42 | 14, 42 | |
| Six other nodes fill | 38, 67; 92 | 20, 49; 84 | The window |
| The same, ten minutes later | 38, 67; 92 | 23, 50; 89 | The window |
| Eighteen fill | 101, 132; 90 | 39, 69; 90 | The window |
| Lookups need 40% of 20 MiB/s | 790, 915 | 23, 83 | Hedges |
| They need 70% | 651, 950 | 39, 142 | Hedges |
| **The cost:** one other node fills | 15, 43; 44 | 15, 42; 28 | The window |
| **The cost:** the store has just become 20 ms slower | 35, 64; 32 | 35, 62; 7 | The window. It was back at 26 after 30 s |

The limit is the first row, with 100 MiB/s. That table's steps were 1/100, and three times that on a node with misses. With 1/32 for all, the second row was 23, 54; 89, and the lone fill got 43. The step is now 1/48.

On real processes, `churn --size 4 --nodes 4 --partitions 4 --up=--disk-cache=1200m --rate 2500 --cold 0.03 --blob-mib 50` ran for 130 s on four cores. Spare copies then had half of today's step.

| | Before | After |
|---|---|---|
| A lookup's mean time in the bucket, and another query's, ms | 47, 59 | 26, 43 |
| Such reads a second | 454 | 431 |
| A flush's or refill's wait in the scheduler, ms | 109 | 32 |
| The median cold traversal, ms | 73 | 50 |
| A build's mean time, s | 9.3 | 7.3 |
| Background work and spare copies, MB/s | 40 | 24 and 5 |
| **Traversals' p99 and writes', ms** | **64, 84** | **553, 668** |

The last row is worse. Its longest stretch of bad seconds was a slow disk, for which a node was benched, and the run began with a backlog from its warm-up. The median second's p99 of writes was 40 ms before and 44 after.
**So the bucket answers sooner, but no gain in the main job's p99 is shown.** Two earlier pairs on crowded cores had two and three times the misses with unfinished versions of the change.
Moves are random, so that may be chance. It led to the priority for spare copies, and to letting a fill go on through a burst of misses.

### What failed

| Tried | Result in the model |
|---|---|
| No hedges once the queue passes 15 ms, or 25 | Beside six fills, lookups' p99 went from 66 to 141 ms. Copies of 4 KiB cost such a bucket nothing, and still escape its tail. **Hedges are still 40% of the requests to a bucket that has room.** That is the price of writes under 50 ms |
| All hedges or none | Every node turned them on together. At 70%, p50 was 106 ms, against 50 with a share |
| Judging by the large reads themselves, each size apart | Dropped, since a size that a window first reaches in a full store takes that for its best. The test that seemed to show this had the next row's fault too |
| Keeping the window's term for recent deliveries | A block that had just arrived made room for two, so no node ever narrowed. I blamed the estimate for two rounds |
| Forgetting the best time after a minute or two | The queue was back at its old length after ten minutes. It is now forgotten only if the queue has been long for two thirds of 10 s |

Where the nodes' floors alone fill the store, that rule still lets the queue creep: with eighteen fills, p50 was 52 ms after five minutes.

## The bucket's return

It is a burst of CPU. Storage went from 2.4 to 5.0 cores of the 8, and the proxy lost a third of its own. Each node logged its jobs and its scheduler's lanes every second.

| What the logs showed | Cure |
|---|---|
| About ten flushes a node had begun in the outage's first seconds, and hung. Once such a flush ended, its partition no longer counted as held back. So all were flushed again at once, with 15 s of writes each | The turns belong to the node, and speed up until no flush waits. That replaces each partition's own count |
| Every held fill and a dozen index jobs went on together | Background requests start one at a time, and double every 2 s (`SlowStart`) |
| The hung flushes ended together. Each cut a second from a log of 15, and all three replicas copied the rest on their core loops | Such a flush is thrown away, and the next takes it all |

`churn --size 3 --nodes 4 --up=--disk-cache=4g --rate 12000` ran on 8 cores, with `throttle:100` for 15 s, three times in a run.

| The worst second's p99 after each return, ms | Traversals | Seconds over 100 ms | Refused |
|---|---|---|---|
| 0.4.0, which had one outage | 1,376 | 7 | 77 |
| With the first two cures | 696, 502, 178 | 3, 4, 3 | 0 |
| With all three | 287, under 60, 78 | 3, 0, 0 | 0 |
| The same with the changes to reads and routing, on another seed | 112, under 60, 88 | 2, 0, 0 | 0 |

The first cure alone had only a run at 9,000 a second on crowded cores: 210 and 881 ms, against 1,028 and 187 without. So its own gain is not shown.

**What is left is a process's first return.** Its code for failures and long logs is compiled then, on up to 0.7 cores, and the proxy's threads wait for one. The archive also catches up in one step, with
a file of 12 MB that one node's core loop builds. A build that an outage of 15 s interrupts still misses `churn`'s 20 s, by 1 to 4 s.

**Scans are not the bucket's doing.** In their first two seconds the nodes made 110,000 to 160,000 reads a second of their disk caches, and no more than usual of the bucket. Two runs since refused
nothing beside four scans, but their worst seconds were 549 and 807 ms, so that target is missed.

## What moves and builds wait for

| Wait | Evidence |
|---|---|
| A build, for its own pace | `JobPace` held index jobs for 36 to 48% of their time in the two runs of the deep shape. It was left, since the nodes' cores are what queries lack |
| A build, for a new primary | A job ends with its term. Those runs threw away 13 and 10 jobs that had run for over 1.5 s, beside about 150 in all. Moves and benchings both do that |
| A build, for the bucket | A job's request waited behind each block of a fill. The window's floor now has room for both |
| A move, for its destination to be trusted | One was warm in 3 s and took over after 15, while its node was benched three times. The balancer hands over only to a steady node. This is inferred from the logs |

**The move of 137 s was not reproduced.** By reading, there are two candidates. Its destination may have been benched again and again. Or it never counted as warm, since `WarmthWait` gives up after 6 s and one more for each
MiB that is arriving, which is 137 s for three of that run's partitions.

## The deep shape

The [bursts of refusals](hand-over-refusals.md) did not show before the change, at half the size and 6,000 a second, or at two thirds and 12,000. Nothing here was aimed at them. On the small shape, the same
refusal proved to be a stand-in's queue for its disk, which has since been given more slots, and the proxy now lets such reads wait.

With all of that, `churn --size 12 --nodes 4 --partitions 4 --up=--disk-cache=4g --rate 12000 --warmup 25 --seconds 60 --seed 64217` ran three times on 32 cores. The old servers were not run beside it.

| Verdict | Refused | p99 of traversals, writes, ms | Cold p50, p99 | Builds: mean, longest, s | The host withheld, s |
|---|---|---|---|---|---|
| Stopped by our limit of 270 s, before its result | None in the warm-up | | | | 308 |
| Held | None | 22, 36 | 49, 301 | 12, 16 | 2 |
| Held | None | 22, 38 | 70, 272 | 12, 16 | 25 |

So it is two runs of three, and the one on a crowded host, where refusals used to come, is unknown.

## The windows were taken back

Only the hedges' share and the three cures for an outage remain. The windows that yield, the fifth priority and the reads of one byte are [a patch](fills-that-yield.patch).

On [18 machines](peak.md) with crowded hosts, two of four runs at 43,200 a second refused 13,414 and 97,263 requests, where 0.4.0 refused 0 and 695 on the same machines. Benchings had made copies cold, and they stayed so:
those whole on disk fell from 288 to 133, and were 194 a minute later. In 0.4.0 they were back within 10 s. Our reading is a loop. Cold copies make queries read the bucket, the queue that those make holds back the fills, and so the copies
stay cold. A host's stalls may also pass for a queue. The model had neither: its lookups did not depend on its fills.

The windows had shown no gain in the main job, so they went before that cause was proven. It is at most a part of it: without them those machines refused 6,375, and their copies still stayed cold. `SharedBucketTest.aFillKeepsItsPaceWhenTheStoreBecomesSlower` fails with them. A next attempt should let a fill yield only to
queries that it would not end.
