# What moves and index builds cost

## The problem

[On 96 machines](two-billion.md), moves and index builds took a node from 1,041 to 1,477 µs a traversal, and the blob service from 46 to 223. The nodes took 2,650 MB a second from the bucket
for 62 moves. A build took 73 s on average and 132 at most, where half the machines and rows had taken [17](half-cause.md). In the wide shape, builds had gone
[from 11 s to 20](wide-switches.md) between two commits, and nobody knew why.

## Where it went

These are four nodes' profiles from that run, in ms of CPU a second.

| Thread | Without moves and builds | With | Mostly |
|---|---|---|---|
| The blob loop | 5 | 64 | 18 looked for room in the disk cache, by walking all its blocks whenever an object was dropped. The rest is requests |
| The store's worker | 9 | 42 | Loading arriving windows 12, flushes 11, merges 7, telling successors of hot lists 5, the tiers' round 4 |
| The disk cache's | 2 | 22 | Writing what was fetched |
| The core loop | 172 | 186 | Agendas were 7 and 9 |
| The compiler | 2 | 31 | |

**No index job was in them.** Nineteen in twenty of a build's jobs ended within about 20 s. Then two or three nodes, with idle cores, ended none for up to 40 s at a time, and then ten or twelve at once.

## Builds that stood still

A job waits until its index file is in the disk cache. The file is written through, but it counted as kept only when the fill's queue came to it. That queue first serves the blocks that another
node has [said are being read](warmth-by-reads.md), up to 1,024 of them, and they are told again each second while any partition arrives. One read was enough for a block to be named. So a node that
was behind with its fill had all twelve slots waiting for files that it already had.

This is from the nodes' counters and the code, and a unit test reproduces the wait. It fits the wide shape too, where told blocks came between the two commits. **No run on many machines has confirmed it.**
The guess had been that admission by heat makes builds read from the bucket. In the model below, served partitions stayed whole on disk.

An object now counts as kept when its last block is written. A told block goes first only if it was read at least twice, and twice as often as the mean. The rest are left to the fill, which asks for four in a request.
The fill also takes turns with jobs in the scheduler, where it had queued ahead of them. In a unit test that saves a job's read the time of one block in five, so it is a small gain.

## Bytes

One node's real disk cache was driven on the simulated clock, as in the half shape: 12 GiB, and 341 partitions of 22 MB in each of the three roles. It had 1.73 arrivals and departures a second, and
two index files for each partition every 17 s. [The program](cheap-background-work.patch) has no reads, no hand-overs and no told blocks. It fetched more than the real nodes' 33 MB a second, whose builds and moves it only resembles.
Each row adds to the one before, and is one run.

| | Fetched, MB/s | For each move, MB | Share of the successor's copies held | The cache's loop and writes, ms/s |
|---|---|---|---|---|
| Before | 56.6 | 31.6 | 19% | 67 |
| Each rank leaves room for the ranks above, and small objects have files apart | 15.2 | 8.5 | 19% | 119 |
| A large object has files of its own, and a file's ranks are counted when they change | 24.8 | 13.9 | 58% | 11 |
| Standbys wait with index files | 21.1 | 11.8 | 58% | 11 |

- **All ranks stopped at the same mark.** An arriving partition evicted a standby's blocks, and the next departure had them fetched again.
- **Files were left half dead,** by index files and by partitions that had gone. Dead pages took two thirds of the successor's room, and evicting such a file fetched its live blocks again.
- The second row looks best, but only because the dead pages left the successor no room to fetch into. The last is near the floor, which is 12.5 for what is served and 7.5 for 58% of what is next.

With the wide shape's sizes, the first and last rows were 10.6 and 6.7 MB a second.

## Requests and manifests

| Before | Now |
|---|---|
| Each job confirmed its own files: a marker, a barrier and the objects, at each endpoint that their names led to | A node's index files go to one endpoint for two seconds, and those of a second share a confirmation. The last job waits for nobody, and flushes never do |
| `DROP INDEX` ran a job and logged a manifest in every partition, all within a tick or two. That was half of `churn`'s jobs | They take turns over ten seconds, and any other index job takes the files along |
| Every new term that ran a job listed its partition's two folders at every endpoint, through the SDK | Only if the earlier primary's process has gone. A live one deletes its own garbage, and the sweep after 15 minutes remains |
| A change of indexes planned every kind of job again in every partition | Only index jobs |
| Each write had ten agendas look at its partition | Four. The others go by placements and manifests |

`churn` makes its index again at once, so it gains more from the second row than a user who only drops one. That user gets the same work, spread out.

## On one machine

`churn --size 7 --nodes 4 --partitions 640 --up=--disk-cache=1600m --rate 500` has the large shape's copies on each node, and one endpoint. Everything ran on three cores, which were full in both runs,
so latencies and the total CPU say nothing. It is one run each, before the cure for builds that stood still, and without the change to agendas.

| | Before | After |
|---|---|---|
| A build's mean and longest time, s | 16.0, 20.9 | 10.8, 16.5 |
| GETs, and KB, for each traversal | 2.35, 99 | 1.00, 44 |
| PUTs a second | 137 | 138 |
| A node's CPU apart from the compiler, ms a second | 342 | 247 |

Some of the GETs before were hedges of an overloaded machine.

## The deep shape

`churn --size 12 --nodes 4 --partitions 4 --up=--disk-cache=4g --rate 12000 --warmup 25 --seconds 60 --seed 48611` ran on a whole machine of 32 cores, in turns. That is twice the earlier rate.
Before is c75791d6, and after is 7c6d3883, which has other changes too. The host withheld the most time in the first run, and less in each later pair.

| | Verdict | p99 of traversals, writes, ms | Builds: mean, longest, s | Refused | CPU a traversal, µs |
|---|---|---|---|---|---|
| Before | Stalled | Refusals, 483 | 25, 58 | 10,897 | 720 |
| After | Held | 27, 45 | 13, 16 | None, but 1,796 while warming up | 573 |
| Before | Stalled | 28, 38 | 19, 36 | None | 557 |
| After | **No result** | | | | |
| Before | Held | 23, 35 | 13, 18 | None | 472 |
| After | Held | 32, 39 | 12, 15 | 2,068 | 536 |

The run with no result was ended at a limit of 330 s, where the others took 286 to 317 with their loading. Its output was lost, so it may have stalled. **Three of three is therefore not shown,** and neither is a gain in CPU.
Both builds refused traversals in bursts, with "No replica can answer in time", and that was not traced. The guess is a hand-over, since memory holds only [one window](deep-partitions.md) here.

## Not built

| Idea | Why not |
|---|---|
| One object for all of a job's index files | A merge of one segment could not then erase its rows, since the other's file keeps the object |
| Deleting many objects in a request | Not every store has it |
| Slower moves | `churn` would then make fewer, and look cheaper, with no move being so |
| A round of the tiers that follows changes | It was 4 ms a second on the large nodes, and on the worker |

The change to agendas was not timed. All ten took 4% of a core loop before it.

## Ingestion, which is unchanged

Four clients made vertices with three indexes and two unique constraints, on three nodes with 1 GiB and 1,024 partitions. After two minutes that ran at about 12,000 rows a second on 2.5 cores.
A flush took 230 rows and made four uploads, of 1.7 KB a row in all, and the other replicas fetched them. There were no merges. Instead, half of the worker's time went to flushes that rewrote the segment
below them, with its index files. Proxy and blob service took a fifth of the CPU, and the nodes' core loops as much again, so cheaper flushes alone would not double the rate.
