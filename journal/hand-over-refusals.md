# Why the deep shape refused traversals in bursts

## The problem

With four partitions on four nodes, `churn` at 12,000 a second [refused thousands of traversals](cheap-background-work.md#the-deep-shape) with
"No replica can answer in time". That message stands for three refusals of a node, and nothing said which.

It was reproduced at half the size, with servers on nine cores of a busy machine:

```sh
./keystone bench churn --size 6 --nodes 4 --partitions 4 --up=--disk-cache=1700m --rate 12000 --warmup 25 --seconds 70 --blob-mib 50 --timeline
```

Half the bucket's cap makes a partition take as long to arrive as at full size. At 6,000 a second and the usual cap, nothing was refused.
[A patch](hand-over-refusals.patch) had each node log, every second, its refusals by their reason, its misses by partition, age and source, and
where each partition's objects were. One run with it showed four of the five causes.

## Causes

| Refusal | What the log showed | Cause | Cure |
|---|---|---|---|
| The disk's queue was full | A new primary read 16,000 to 19,000 pages a second of a window that was not in memory | The plan put the key pages of a served partition, 13 MB of 90, ahead of an arriving window. With no room planned, that copy counted as warm. After the hand-over the plan put both windows first, and loaded it two seconds late | Arriving windows go before key pages. So does the window of a successor that leads for a benched node |
| The same | A node evicted the window that it had served for two seconds | A partition that it had handed over came back as a target with its old heat, 25,000 against 3,000. Beside that, the one being read looked unread | Heat is forgotten at a hand-over |
| The room for fetches was full | 11,353 refusals in a second, of reads that needed one page from the disk | Each read that waited for a partition's footers was charged all of them, though they share one request. Footers are megabytes here, so a few reads took all the room | A footer is charged once |
| The bucket's queue was full | A successor made 2,000 to 2,700 lookups a second in the bucket. After 100 s it still had 2 MB of 726 on disk | Its key pages waited until everything that the node serves was on disk, which under `churn` is never | They have a queue of their own |
| A standby's disk queue was full | A primary was late for a moment, and its successor got 27,000 page reads in a second | The proxy took any cold node's refusal to mean that the others are colder. But the primary had it all in memory | Such a read goes back to the primary |

Each has a test that fails without its cure: in `ResidencyPlanTest`, `FetchedBytesTest`, `DiskCopiesTest` and `ReadRouterTest`.

My first guesses were that merges or builds evicted the window, and that old edges in the bucket held warm traversals up. The logs showed
neither. Old edges in the bucket got only cold traversals refused, and only at the halved cap.

## Runs at half the size

They ran in this order on one database. So the flushed changes of a partition grew from 3 MB to over 30, beside a window of 42, and each run
was harder than the last. After the second, memory was raised from 109 to 124 MB to make up for some of that. **They show causes, and are no
fair comparison.** The cures were not measured apart.

| Code | Cap, MiB/s | Refused in 70 s | p99 of traversals, writes, ms | Verdict |
|---|---|---|---|---|
| Before | 50 | 12,058, and 355 cold | 557, 227 | A build stalled for 25 s |
| The first four cures | 50 | 875 | 39, 48 | A build stalled for 24 s |
| All five | 100 | None | 32, 42 | Held |
| Before | 100 | 370 | 51, 62 | Not held |
| All five | 100 | 646 | 68, 61 | Not held |

Every one of them also refused requests in its first seconds after the restart.

## At full size

`churn --size 12 --nodes 4 --partitions 4 --up=--disk-cache=4g --rate 12000 --warmup 25 --seconds 60 --seed 70421` ran on a whole machine of 32
cores, in turns. Before is eee33e70, and after is that with the five cures. No answer was wrong.

| | Verdict | Refused | p99 of traversals, writes, ms | Builds: mean, longest, s | CPU a traversal, µs | The host withheld, s |
|---|---|---|---|---|---|---|
| Before | Held | None, but 4 while warming up | 23, 43 | 12, 16 | 478 | 8 |
| After | Held | None, but 432 while warming up | 22, 44 | 14, 17 | 476 | 2 |
| Before | Not held | 7,332 | Refusals, 212 | 12, 15 | 594 | 713 |
| After | Not held | 1,058 | 41, 54 | 13, 17 | 455 | 38 |

**So the target of three runs in three is missed, and no gain is shown at this size.** The third run's host was too crowded to compare with.
These runs had no such log, so which refusal the last one met is not known. Builds were 1 to 2 s slower in both pairs.

## What failed

Leaving footers out of a team's share of cold reads seemed to be the same cure. But a flood of reads that all wait for one footer then counts
as nothing, and takes every place in the queue. `ColdFloodTest` caught it. So a team with rivals is still charged for footers in each read.

## What is left

- **Two windows may not fit at all.** `churn` moves a primary to a node that has one, and the balancer then hands that one on. In between,
  the node serves half of the graph. In the last run that needed 113 MB of 98, so the new partition was read from the disk, whose queue
  overflowed in the first second. The bucket's queue gives a burst 0.3 s to clear, and the disk's could too. That was not tried, nor was
  swapping both primaries in one step.
- Nodes that fill standby copies still take the bucket's bandwidth from one that fills what it serves. Those filled at 4 to 6 MB/s each while
  the cap of 50 was reached.

## The run that did not end

It was not reproduced: all ten runs here ended. It had been stopped at 330 s, when the others took up to 317, and its output was lost. Loading
includes a wait until the bucket is quiet, which has no limit, and took 52 to 68 s at full size. The import itself took 39 to 71 s. So a
slow load is the likeliest explanation.
