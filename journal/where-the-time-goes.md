# Where the time goes at full size

With 18 storage machines, refusals began while the machines were 40% busy. The guess is a loop: a late node is benched, its reads go to cold copies, and those ask a bucket that moves and
builds have filled. No earlier run offered 96 machines more than 38,400 traversals a second. One machine can neither hold this graph nor show hosts that stall by themselves.

## The questions

The shape is [that of two billion vertices](two-billion.md#the-same-test-with-todays-code), on release 0.4.0, unchanged.

1. How far are a start, the load, an index build, a round of moves and single requests from the hardware's limit? How long is each one's tail, and why are the last machines last?
2. Does `churn` hold 50 ms at 38,400 a second? At which rate does it first refuse, and what is full then?
3. Do the refusals follow benchings and cold reads? Do they remain at the same rate without moves and builds?
4. Do all of the audit's lookups agree with its scan?

## The run

One cluster ran 14f4b3d9 with the seed 71993: 96 storage machines, 48 proxies and 3 members of 4 cores, 42 blob machines of 2, and 6 generators of 8. The graph had 22.6 billion edges in 743 GB and 16,384
partitions. After the load, each blob endpoint had a latency of 25 ms and a cap of 100 MiB/s, which is 4.4 GB/s in all. The cluster was held for 37 minutes, and cost 435 core-hours. No fault was injected.
**Every figure is from a single run. No answer was wrong in 22.9 million,** and the audit found nothing wrong, in all ten of its lookups too.

The machines are shared virtual ones that tunnel their packets, and their processors differed by a factor of two. Each second, every machine recorded `/proc` and its server's `/metrics`, for about 1% of its cores at most.

| The floor at 38,400 a second | The median sender's p50, p99, ms | Stolen from storage machines: mean, worst |
|---|---|---|
| Before the load | 11, 38 | 7%, 40% |
| At the end | 20, 127 | 12%, 69% |

We go by the first, so the limits are 50 ms for traversals and 61 for writes. **50 ms did not hold, and nor did 61:** at 38,400 a second the p99s were 73 and 152 ms. By the last floor both would pass.

## The table

The shares are percent of the storage machines' cores, up to the 90% mark. *Computing* is Keystone's processes, with their system calls. *Sending* is all else that was busy, which is mostly the tunnel.
*Disk* is the kernel's wait for it, *stolen* is what the hosts withheld, and *idle* is waiting. In a start, the launcher and the sampler took the missing 10%.

| Phase | Took | The limit | Half, 90%, last machine | Computing | Sending | Disk | Stolen | Idle | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| A start | 10.8 s | 1.4 s | 10.6, 10.7, 10.8 s | 13 | 3 | 0 | 4 | 70 | The last node to register |
| The load | 174 s | 81 s | 132, 148, 166 s | 47 | 5 | 0 | 4 | 44 | Each other for 16 s, and then uploads |
| Filling the caches | 319 s | 128 s | 277, 298, 319 s | 13 | 9 | 1 | 4 | 73 | The bucket |
| An index build, the median of five | 15.6 s | 1.6 s | 11.8, 13.5, 14.6 s | 18 | 24 | 2 | 10 | 46 | Its own pace |
| The slowest of the five | 23.9 s | 1.6 s | 12.2, 13.7, 22.9 s | 18 | 24 | 2 | 10 | 46 | The same |
| A round of 329 moves | 8.8 s | 1.3 s | 2.8, 4.8, 6.8 s | 14 | 24 | 2 | 14 | 45 | The bucket, and the hand-over |
| The audit's scan | 288 s | 172 s | 264, 269, 274 s | 12 | 7 | 0 | 8 | 71 | The bucket's cap, after 50 s of preparing |
| `churn`, 38,400 a second for 100 s | All served | 181,000 a second | See the requests below | 17 | 24 | 2 | 10 | 47 | Trips between machines |

Builds and moves ran beside 38,400 traversals a second, whose work is in their shares. The round ran in `recent`, by `admin churn 2` and, 2 s later, `admin churn 0`. The shares are measured. What a *phase*
waits for is inferred from the evidence below, while a *request's* waits have timers.

| Phase | How the limit was counted | Why the last were last |
|---|---|---|
| A start | A node's 5.6 s of CPU, on 4 cores | **Waiting for others.** Nine nodes in ten had registered by 4.2 s and the last at 7.5, and all were ready 3 s after it. That one's host was not crowded, and we do not know what held it. The proxy that makes the first user ended at 17 s, since the temporary proxy for that takes 7 s to stop |
| The load | The blob machines' 6,800 busy core-seconds, on 84 cores. The loaders' 30,800 on 384 give 80 s | **More work, and slower machines.** The last used 342 s of CPU on a fast processor, where the median was 281. It may hold the hub. Ends follow stolen time loosely (r = 0.4). Every loader uploads to every endpoint, and three of those were 94% busy or stolen |
| Filling | The blob machines' 10,800 core-seconds. The bucket had no cap yet, and its best 10 s would give 120 s | **Waiting for slow endpoints.** Each node read 13 GB, and the last ones no more. In the slowest stretch three blob machines on crowded hosts were 2 to 9% idle, and the average one 28% |
| A build | 7.2 GB of uploads at the bucket's cap. Its 160 s of CPU would take each node's one worker 1.7 s | `JobPace` explains about 11 of the usual 12 s. The tail is **benching.** In the slowest build the last node had lost 39% to its host, and was benched for the first 9 s. In two other builds the last had up to 29% more to upload, while their peers were benched |
| Moves | 5.8 GB at the bucket's cap | Not traced. The last two had neither more bytes nor unusual hosts. **In `churn` the tail is far longer: one move took about 137 s,** where 120 are allowed. The benchmark missed it, since it looks only at a run's end |
| The audit | 757 GB at the bucket's cap, which it reached | Hardly a tail. The lookups then took 2 to 8 s each, since an index on `risk` had been left. `churn` drops its own, which is probably why earlier lookups took minutes |
| `churn` | At 115,200 a second a traversal and its writes cost the proxies 1,000 µs, sending included, and 180 of their cores were not stolen. Storage, at 1,710 µs, gives 207,000 | See below |

These limits take today's work as given, and ask only that it fill the hardware. Less work would lower them.

### Single requests at 38,400 a second

| | The limit, ms | Typical | The slowest 1% | The slowest 0.1% |
|---|---|---|---|---|
| A traversal | 11 typical and 38 at p99: the floor | 22 | 73 | 135 |
| A write | 14: four round trips, to the primary, its backups, the leader and its followers, at a third of the floor each | 43 | 152 | 272 |
| A cold traversal | 36: the floor and one read of the bucket | 42 | 207 | 459 |

| Percent of the time inside the proxies | All requests | Reads over 50 ms | Writes over 50 ms |
|---|---|---|---|
| Computing, and reading the disk cache | 1 | 3 | 1 |
| Trips, with the batches that gather for 3 ms | 38 | 40 | 15 |
| The commit | 21 | | 21 |
| The first backup, and the slower one | 8, 13 | | 11, 31 |
| The primary's sync | 6 | | 10 |
| A stalled thread, in a node or a proxy | 8 | 22 | 8 |
| Hedges | 2 | 12 | 2 |
| A node's queue | 1 | 7 | 0 |
| The bucket | 0.5 | 14 | 0 |

The slowest requests mostly meet **a slower machine.** A node's stalls follow its stolen time (r = 0.8). The median core loop stalled for 4% of the time, and one in ten for 24% or more. The disks are not the
cause: a write and a flush took 0.3 ms on the device, where a request waited 4.1 ms for the primary's sync.

## Steps until it refuses

In the order in which they ran. All have `--least-busy`, and each generator had 6,144 connections, or 8,192 from 96,000 a second on.

| Offered a second | 38,400 | 76,800 | 115,200 | 115,200, `recent` | 96,000 |
|---|---|---|---|---|---|
| Seconds | 100 | 40 | 35 | 35 | 35 |
| Traversals' p50, p99, ms | 22, 73 | 42, 144 | 102, 4,620 | 76, a miss | 69, a miss |
| Writes' p50, p99 | 43, 152 | 64, 195 | 106, 4,588 | 91, a miss | 88, a miss |
| **Refused by the servers** | 0 | 0 | **10,680** | 0 | 0 |
| Not sent by a generator | 0 | 0 | 0 | 165,842 | 210,902 |
| Storage: computing, sending, stolen, idle, % | 17, 24, 10, 47 | 20, 29, 9, 40 | 22, 30, 8, 38 | 18, 29, 10, 41 | 20, 29, 10, 38 |
| Proxies: the same | 12, 26, 6, 56 | 20, 32, 4, 44 | 28, 33, 6, 33 | 24, 32, 7, 37 | 23, 30, 10, 36 |
| The median node's core loop: ran, waited for a core | 0.33, 0.10 | 0.43, 0.17 | 0.50, 0.19 | 0.50, 0.16 | 0.47, 0.18 |
| Core loops that were full, at a time | 4 | 12 | **22** | 18 | 17 |
| The leader's loop ran | 0.49 | 0.49 | 0.52 | 0.51 | 0.54 |
| Slow reads' time in a node's queue, % | 7 | 22 | **41** | 31 | 28 |
| In the bucket | 14 | 2 | Under 2 | Under 2 | Under 2 |
| The bucket, GB/s of 4.4 | 2.1 | 2.1 | 2.2 | 0.6 | 2.0 |
| Its hedges, for each request | 0.06 | 0.13 | 0.21 | 0.25 | 0.16 |
| Cold KB for a traversal | 5.0 | 6.0 | 5.6 | 4.5 | 4.9 |
| Reads hedged, for each traversal | 0.09 | 0.21 | 0.30 | 0.17 | 0.20 |
| Benchings | 14 | 11 | 5 | 15 | 7 |
| CPU a traversal, all servers, µs | 2,560 | 1,620 | 1,280 | 1,040 | 1,380 |
| The longest index build, s | 24 | 20 | 19 | | 25 |

A loop counts as *full* if, for 2 s, it ran, waited for a core or was stolen from for 90% of the time. The kernel counts the first two for each thread. The third is an estimate, from the machine's stolen time
for each busy second. It overstates a little, since the sum reaches 1.2 at times.

**76,800 a second were served whole, which is 2.4 times under the limit. The servers first refused at 115,200.** The refusals came in two bursts of different kinds:

| Seconds | Refused | Where | What was seen |
|---|---|---|---|
| 16 to 19 | 5,200 | 46 proxies alike | Nodes turned away 17,000 reads. Thirty core loops were full, and requests spent 10,000 s a second in nodes' queues, against under 100 on the bucket. It began as a node on a crowded host **came back** from 5 s on the bench |
| 27 to 34 | 5,480 | One proxy | Its host withheld 57%, and its threads stalled. Nodes had turned away only 6 of its reads, so its own admission must have refused the rest. It was out of the routing table for most of that time and still got requests, perhaps because the generators had no other connection free |

The benchmark prints one example for each error code, so it showed both as "No replica can answer in time".

## What this changes

The plan from 18 machines was to break the loop of benching, cold copies and a full bucket first. It is right that the machines mostly wait, that they are a third idle when refusals begin, and that an
overload is answered late before it is refused. Answered requests had a p99 of 0.7 s from their sending, and refusals one of 1.6 s. In the rest, this size disagrees:

| From 18 machines | On 96 |
|---|---|
| No loop is full | That counted only the time that a loop ran. With its waits for a core and its host, nearly a quarter of the core loops are full when refusals begin, and the median one is at 0.78 |
| Cold copies ask a full bucket | The bucket was half full, and two thirds in the burst. No node's queue for it refused a single read, and cold bytes did not grow with the rate. This bucket has twice the bandwidth for each node, so the loop may still be real in the smaller shape |
| Bursts follow benchings | The refusing run had the fewest. `recent` had three times as many, and refused nothing. One burst followed a return, and the other was a proxy's |
| Nodes with no fault are benched | Their hosts are the fault: in 50 of these 52 benchings, the node had just lost 35% or more |
| Background work takes the bucket and the loop | It takes a third of the bucket, and adds a quarter to the nodes' CPU, nearly all on other threads. The core loop ran 0.50 with it and without. The run without it did refuse nothing, but it also sent 2% less, and still queued |
| Late syncs hold up writes | The sync is a tenth of slow writes' time. The backups are 42%, and the commit 21% |

**The first change is to stop a node's reads from queueing on its one core loop.** That queue grows from 7% of slow reads' time to 41%, more than any other wait. The read loops meanwhile ran for under 2% as long
as the core loop. `CoreLoad` turns to them only when the core loop's *CPU time* passes 85%, and no node's average passed 67%. Once reads are deferred, `TeamTurns` runs only 0.5 ms of them in a turn. So judge
a loop by how long reads wait for it, and then use the other cores, or another copy, or refuse at once. This is read from the table and the code, and was not tried. `CoreLoad` leaves out waits for a core on
purpose, and the read loops that did run waited for one as long as they ran, or longer. So more threads may not help on the worst hosts.

Then, in this order:

1. Find why a proxy that lags still gets requests. That was half of the refusals, and may be the benchmark's doing.
2. Let a benched node take its reads back gradually.
3. Send fewer packets. Sending costs more than computing in both roles, at 34 packets for a traversal and its writes at 38,400 a second.

None of these brings writes under 50 ms at 38,400. They wait for trips, the slower backup and the commit, on a network whose bare p99 is 38 to 127 ms.

## What was not measured, and what went wrong

- **The highest rate without a refusal.** In the last two steps, one generator's host withheld 26 and 45% of its time, and it resent about 50,000 packets in each. It is the likely source of the 2 and 4% that were
  not sent. So those steps are weak evidence, and the seconds in the p99 at 115,200 are mostly waits for a connection. Use twice the generators. Nothing above 115,200 was offered.
- Which nodes turned reads away, and for which rule. No metric says. Nor does any say when a node has finished its part of a build, so that is taken as 95% of its uploads, and the end of a fill as 99% of its reads.
  A node's moves end when `storage_joins` is back at 0, sampled each second. The hand-over comes after that.
- The network's own limit in bytes, and any floor above 38,400 a second.
- A first floor lost 3 of its 48 senders to a mistake in our script, and was repeated. Its p99 was 39 ms. The generators and all proxies but one were given up as the audit began, which probably cost it 35 s.
- `--sweep` is of no use for such steps, since it stops once 2% of the requests are over 50 ms. Each step was a run of its own, with 6 to 9 s of warm-up.

## After the changes

Since that run, a node hands over the reads for which its core loop has no time, reads that are turned away wait in line, and the proxies' admission is new. [On 18 machines](peak.md) the results were mixed.

1. Where does the time go now, in the same shape with twice the generators?
2. Is a node's queue gone from the slow reads, and at which rate do refusals begin?

One cluster ran d3c65f5c with the seed 52817 and 12 generators, for 31 minutes and 391 core-hours. No fault was injected, and **the audit was left out** for lack of time. Every figure is from a single run, on other hosts than
0.4.0's, so the latencies cannot be compared directly. No answer was wrong in 16.2 million.

The floor at 38,400 had a p50 of 17 ms and a p99 of 70 before the load, and 19 and 69 at the end. Both times 8% of the storage machines' time was stolen, and nearly 60% on the worst. So the limits are 90 ms for traversals and 111 for writes.
**Neither held, and nor did 50 ms:** the p99s were 103 and 164.

The columns and the limits are counted as above.

| Phase | Took | The limit | Half, 90%, last machine | Computing | Sending | Disk | Stolen | Idle | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| A start | 10.8 s | 1.3 s | 10.5, 10.5, 10.8 s | 13 | 12 | 0 | 3 | 72 | The last node to register | **Waiting for others.** Nine in ten had registered by 3.4 s, and the last at 7.7 |
| The load | 209 s | 94 s | 138, 154, 193 s | 45 | 6 | 0 | 5 | 45 | Each other, and uploads | **Slower machines.** The last three lost 34 to 43% to their hosts (r = 0.7) |
| Filling the caches | 268 s | 119 s | 218, 240, 264 s | 16 | 13 | 1 | 6 | 64 | The bucket | **Slower machines.** The last two lost 34 and 54%, and read less than the others (r = 0.5) |
| An index build, the quickest of four | 16.2 s | 1.6 s | 11.5, 12.5, 15.0 s | 19 | 26 | 1 | 8 | 45 | Its own pace | **More work.** The last had 44% more to upload, while three peers were benched |
| The slowest of the four | 23.6 s | 1.6 s | 11.9, 14.4, 23.1 s | 19 | 26 | 2 | 8 | 45 | The same | **A slower machine.** The last lost 34%, and was benched |
| A round of about 330 moves, with no load | About 10 s | About 1 s | 2.4, 3.4, 7.4 s | 6 | 7 | 1 | 6 | 80 | The bucket, and the hand-over | Not traced. The last had neither more bytes nor a crowded host. A few earlier moves were still ending |
| `churn`, 38,400 a second for 100 s | All served | 193,000 a second | See below | 19 | 26 | 1 | 8 | 45 | Trips between machines | Crowded hosts. A core loop's stalls follow its stolen time (r = 0.6) |

In a start, *sending* includes the launcher and the sampler. The limit of `churn` is the nodes' 1,850 µs for a traversal at 115,200 a second, sending included, on their 357 cores that were not stolen. The proxies' 890 µs give 201,000.
**One move again took far too long, at least 160 s,** while 8,900 others completed in the run's 100 s. The benchmark now reports it. Its cause was not traced.

| At 38,400 a second | The limit, ms | Typical | The slowest 1% | The slowest 0.1% |
|---|---|---|---|---|
| A traversal | 17 typical and 70 at p99 | 27 | 103 | 220 |
| A write | 23 | 49 | 164 | 277 |
| A cold traversal | 42 | 44 | 237 | 406 |

| Percent of the time inside the proxies | All requests | Reads over 50 ms | Writes over 50 ms |
|---|---|---|---|
| Computing, and reading the disk cache | 1 | 1 | 1 |
| Trips, with the batches that gather | 40 | 53 | 15 |
| The commit | 23 | | 29 |
| The first backup, and the slower one | 7, 9 | | 11, 20 |
| The primary's sync | 5 | | 8 |
| A stalled thread, in a node or a proxy | 13 | 31 | 15 |
| Hedges | 2 | 7 | 1 |
| A node's queue | 0.1 | 0.4 | 0 |
| The bucket | 0.4 | 4 | 0 |

Each generator had 4,096 connections.

| Offered a second | 38,400 | 76,800 | 115,200 | 150,000 |
|---|---|---|---|---|
| Seconds | 100 | 40 | 35 | 25 |
| Served | All | All | 114,938 | 137,413 |
| Traversals' p50, p99, ms | 27, 103 | 50, 195 | 69, 1,180 | 639, a miss |
| Writes' p50, p99 | 49, 164 | 82, 277 | 105, 1,221 | 717, a miss |
| **Refused by the servers** | 0 | 0 | **861** | **125,762** |
| Not sent by a generator | 0 | 0 | 0 | 1,205 |
| Storage: computing, sending, stolen, idle, % | 19, 26, 8, 45 | 23, 30, 9, 36 | 25, 31, 7, 35 | 30, 32, 8, 29 |
| Proxies: the same | 13, 25, 9, 53 | 20, 28, 7, 46 | 26, 28, 7, 39 | 38, 27, 11, 24 |
| The median node's core loop: ran, waited for a core | 0.32, 0.11 | 0.33, 0.23 | 0.36, 0.25 | 0.34, 0.31 |
| Its read loops: the same | 0.02, 0.04 | 0.20, 0.36 | 0.26, 0.45 | 0.38, 0.64 |
| Slow reads' time in a node's queue, % | 0.4 | 2 | 2 | 8 |
| In a proxy's stalls | 22 | 19 | 30 | 39 |
| The bucket, GB/s of 4.4 | 2.1 | 2.5 | 2.5 | 3.3 |
| Reads hedged, for each traversal | 0.10 | 0.15 | 0.10 | 0.16 |
| Benchings | 24 | 23 | 28 | 66 |
| CPU a traversal, all servers, µs | 2,830 | 1,820 | 1,360 | 1,470 |
| The longest index build, s | 24 | 22 | 21 | 23 |

### The answers

1. **The machines still mostly wait, now for trips and for stalled threads.** The most that was served, 137,000 a second, is 1.4 times under the limit. The most with no refusal, 76,800, is 2.5 times under it, as before.
   A traversal costs 6 to 12% more CPU, and nodes are benched two to six times as often.
2. **A node's queue is gone:** at 115,200 it fell from 41% of slow reads' time to 2%, and refusals from 10,680 to 861. No read was refused for want of a copy, at any rate. This bucket has twice the bandwidth for each node, and
   the loop of benchings and cold copies that [18 machines showed](peak.md#what-stands-in-the-way) did not begin.

**What stands in the way now is a proxy on a crowded host.** Every refusal was a proxy's `queue_wait`. At 115,200 they came from two proxies, in the seconds in which their hosts withheld about half of their time. At 150,000, three
proxies made three quarters of them, and 39 made none. An overload is still answered late: half of the requests ended within 0.66 s of being due, and 99% within 5 s.

The p99 at 115,200 is probably the generators' doing. It passed 1 s only in the ten seconds in which one or two of them lost half of their time, and the cold stream, which has threads of its own, had a p99 of 479 ms.
Nothing between 76,800 and 115,200 was offered. The lead passed once, outside the measured seconds.
