# Index builds and moves beside large partitions

All runs here were on a machine with a load of 40 to 110 on 32 cores, and a shared disk. Counts and large ratios mean something. Latencies and peaks do not.

## The problem

`churn --size 7 --nodes 4 --partitions 4 --up=--disk-cache=2300m` has partitions of 0.93 GB. At 1,500 traversals a second, with
[merges in steps](merges-in-steps.md), nothing failed, but an index build took up to 51 s where its pace allowed 7. On
[96 machines](first-paced-wide-run.md) a build had taken 76 s, and a move 37.

## Causes

They were found by reading the code, and cured together, so their shares are not known.

| Cause | Cure |
|---|---|
| A job waits for its index file to be in the disk cache. The file was there already, but counted as such only when the queue reached it, behind any partition that was arriving | The cache fills the smallest object first |
| An index job ended after one large segment, and each job costs a confirmation and a manifest | It goes on until it has done 500,000 rows, or the next segment could take it past 256 MiB of reads |
| At 250,000 rows a second, a build's time grows with the node's data | After its first million rows it speeds up, to a million a second at four million. Starting that fast was not tried, since [first builds stall](indexes.md) in code that is not compiled |
| A move waited for the whole partition to reach the disk | Old edges get six seconds, and their key pages go first. A partition without a window still waits, since every query needs its segments |

| One run each, of 60 s | Before | After |
|---|---|---|
| Builds, their average and the longest | 3, 31 s, 51 s | 10, 10 s, 15 s |

A second run afterwards, on a busier machine, had 13 and 22 s, and so failed the verdict's 20.

Purges and large merges had no pace. Each kind now has a million rows a second on a busy node. A crowded disk cache dropped every standby in the same round,
and now drops only what it must. Neither was timed.

## What the deep shape still does

**Its peak was not measured against 64 partitions.** The one attempt missed 6,000 a second, but had also missed 900 while warming up.

Each node's metrics, second by second at 1,500, showed two things.

- **Filling never ends.** `churn` starts a move when the last one ends, so quicker moves are more moves. The nodes together fetched at the blob store's cap of
  100 MiB/s in most seconds. It had averaged 88 MB/s before the change too. The price of not waiting is that deletes and cold traversals of a partition that has just
  moved read the blob store: the median cold traversal went from 12 to 23 ms.
- **Memory for 15% holds one window of four partitions, and a hand-over needs two.** An arriving partition's 23 MB of footers also came ahead of the window that was being
  read. It now ranks behind what is read. That was not measured by itself.

## Where the background's CPU goes

`churn --size 4 --nodes 4`, offered 3,000 a second and overloaded, with a move a second and a build every 7 s. These are shares of 5,300 samples.

| Threads | Share | Mostly |
|---|---|---|
| The stores' | 33% | Index builds, 62%. Nearly half of that scans windows and flushes, which are too small for column copies. Flushes are 10% |
| The blob clients' | 29% | Requests and copying. A sixth is the SDK's threads, which make the listings that follow each new term |
| The blob service's | 27% | Sending, and making a scratch file for each PUT and DELETE |
| The disk caches' | 11% | Writing what moves fetch |

So it is a cost for each second, not for each traversal, and nearly all of it is work that `churn` repeats as fast as it completes. These were changed, and
not timed: a fill asks for up to four blocks in a request (at most 32 GETs for 64 blocks in `DiskCacheTest`), a DELETE makes no file, and a vertex index does not walk a record's lists.

**PUTs for each write** had risen from 0.0048 to 0.0071, which is ten a second. By arithmetic, upload barriers are up to 3.3 of those, and quicker builds, at 128 files each, 1.7.
The rest was not traced. I guessed that waiting for the index pins a version, but it does not. In an overload slow queries do, and a flush writes a segment for
each pin that it passes: that run made 0.034 PUTs a write, and one job numbered its objects up to 25.

## Against Neo4j

`bench indexes --vertices 1000000`, with 1,024 partitions, three builds in new processes. **Keystone took 92, 32 and 21 s of CPU, and Neo4j 13, 7.5 and 5.0.** With a thousand rows
a partition, the cost is likely to be a job, an object, a confirmation and a manifest for each, and compiling those paths in every process. No profile of it was caught. One object for many
partitions would cure it, and would end the rule that one primary owns each object. With 100 million rows Keystone [took half of Neo4j's CPU](indexes.md#measurements-of-release-010).
