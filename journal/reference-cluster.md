# The main job on twelve storage machines

One machine hides what a network costs, so the changes since release 0.1.0 were measured on the reference cluster that
[the earlier performance page](earlier-figures.md#the-main-job-on-twelve-machines) describes. Every figure here was measured, and no answer was wrong.
Latencies are in milliseconds. The latest runs, on a set of machines called C, come first. [The earlier ones](#earlier-runs) found most of what was then fixed.

## The machines

They were virtual machines on shared hosts, with tunnels in user space and a least round trip of 2 ms. One blob service had 4 cores in place of 2, and used half of one. Three machines of 4 cores sent the load.
Until the third round of the comparison, the hosts took under 0.1 of a core from any machine in most runs. From then on they took 0.3 to 1.7 cores from some, and every figure rose. Those runs are kept.

Loading took 40 s, and filling the disk caches another 100 s. The stopped cluster was kept, with hard links to its objects and cache files, so that every run began from the same data within 20 s.
Each machine recorded its server's metrics and `/proc` every second, and each fault its time of day. `--histograms` then gives the percentiles of any span.

## Against the release

In this order, with 24 s of warm-up and then 20 s at each rate. The new build is 129b6bbd. Neither expired edges, since the release cannot, and the release had no index on `flagged`, which it cannot use.
Each cell has the traversals' p50 and p99, and then the writes'. Bold ones held. "Stopped" means that a generator gave up, with 2% of its requests late.

| Run | 9,000 a second | Its CPU a traversal, µs: storage, proxy, directory, blobs | 13,000 | 16,000 | 20,000 | 24,000 |
|---|---|---|---|---|---|---|
| Release | **18.0, 34; 31.0, 49** | 918, 374, 80, 116 | 21, 40; 35, 57 | Stopped | Stopped | |
| New | **10.2, 24; 18.7, 32** | 778, 271, 68, 79 | | **13, 34; 22, 40** | **15, 37; 23, 43** | Stopped |
| Release | **17.0, 29; 30.7, 47** | 989, 344, 81, 127 | **18, 31; 31, 47** | 22, 38; 36, 57 | Stopped | |
| New | **10.7, 27; 19.8, 36** | 838, 279, 84, 96 | | **13, 33; 22, 39** | **15, 38; 24, 44** | Stopped |
| Release | 18.4, 36; 31.6, 53 | 991, 368, 76, 137 | 21, 41; 34, 60 | 23, 39; 36, 60 | Stopped | |
| New | **11.8, 27; 22.8, 46** | 885, 277, 118, 107 | | **17, 37; 26, 44** | 21, 50; 30, 57 | Stopped |

The last run's first seconds of warm-up had 34 refusals, while another JVM was starting on every machine. The release's writes sit near 50 ms at any rate, so its peak says more about the network than about its CPU:
on a faster one it held 18,000. The ratio of the peaks, 2.2 by medians and 1.5 by best runs, would shrink there. CPU fell by 16% at 9,000, and by 13% at 16,000.

One more search, with d5843e5d, had expiry and whole runs of 60 s. The release was not run so.

| Traversals a second | Their p50, p99 | Writes' p50, p99 | CPU a traversal, µs |
|---|---|---|---|
| **20,000** | 18.3, 39 | 26.5, 46 | 664 |
| **21,400** | 19.7, 42 | 27.6, 49 | 691 |
| 24,000 | Stopped | | |

In the short steps at 24,000 a generator gave up within 2 to 7 s, while the proxies' own histograms had nearly every traversal under 50 ms. So the delay lay before a transaction began: in the generator, the tunnel or
the proxy's queue. I did not find which.

## What ends a search

It is the writes' p99, and `use_device`, a MERGE, is about 10 ms above the others. No machine is full. At 32,000 a second for 70 s (fc775a43), nothing was refused, and traversals had 23 and 72, and writes 29 and 87:

| Role | CPU a traversal, µs | Busy cores of each machine, with its kernel and tunnel | Packets a second, each way |
|---|---|---|---|
| Storage | 296 | 1.6 of 4 | 6,600 |
| Proxy | 190 | 4.1 and 5.3 of 8 | 46,000, of which 28,000 are requests and answers |
| Directory | 18 | 0.45 of 2 | 1,600 |
| Blob service | 18 | 0.4 of 2 | 1,400 |
| Load | 42 | 1.3 of 4 | 22,000 |

So the proxies' machines are nearest to their limit, and the load machines are not. For the same work, both proxies' CPU rose and fell by a quarter together, and the median followed it from 17 to 25. I take that for neighbours on the host.

By async-profiler, a proxy spent 29% running statements, 17% waiting for and waking loops, 8% writing to clients, and 4.5% in the filter of outliers. In a storage node the core loop was 36%, half of it wake-ups and
socket writes. Reads were 28%, index builds and the disk cache 19%, and the log 8%.

I first read a step at 35,000 as a median of 16. One generator had given up while the others went on, so less was offered. The report now says when a step was stopped.

## Faults on set C

Each cell has the p99 over the fault of traversals and of writes, and then the worst second's p99. No traversal or write was refused in any pass. A power cut also cut the machine's network, so its peers heard nothing.
The zone had four storage nodes and a follower. Faults began 5 to 35 s after the last one ended, except that the leader lost power about 30 s after its predecessor was killed.

The quick pass held each fault for 20 s at 11,000 a second, with c4fba515, and 760f01f9 for the leader. The two whole passes held each for 30 s at 12,000, with d5843e5d, and checked 17 million answers.

| Fault | Quick pass | First | Second |
|---|---|---|---|
| None | 34, 44; 77 | 46, 55; 65 | 28, 38; 48 |
| A storage node is 60 ms late | 28, 39; 47 | 37, 50.2; 62 | 29, 39; 50 |
| Its disk does 150 operations a second | 47, 58; 152 | 37, 152; 1,212 | 27, 37; 50 |
| It loses 2% of its packets | 30, 40; 51 | 37, 53; 83 | 29, 38; 79 |
| It stands still for 60 ms in every 80 | 28, 38; 55 | 31, 44; 68 | 28, 38; 49 |
| It is paused | 31, 42; 70 | 29, 42; 57 | 28, 40; 58 |
| Its power is cut | 29, 39; 58 | 30, 43; 77 | 23, 34; 60 |
| It is killed, and restarts with an empty cache | 35, 43; 50 | 39, 49.9; 63 | 25, 39; 332 |
| The directory's leader is late | 32, 45; 98 | 32, 55; 79 | 28, 38; 67 |
| Its disk is slow | 43, 54; 111 | 43, 58; 66 | 25, 39; 51 |
| It loses packets | 29, 39; 77 | 39, 55; 90 | 27, 38; 57 |
| It stands still | 27, 37; 59 | 37, 51; 99 | 32, 52; 103 |
| It is paused | 35, 44; 70 | 33, 45; 86 | 26, 37; 67 |
| Its power is cut | 25, 36; 86 | 31, 44; 101 | 24, 36; 84 |
| It is killed, and restarts with an empty folder | 34, 48; 116 | 32, 51; 94 | 23, 35; 75 |
| A blob service is paused | 34, 40; 53 | 36, 44; 52 | 27, 46; 68 |
| A proxy is cut off from one node | 28, 40; 70 | 30, 44; 63 | 31, 40; 66 |
| A zone is cut off | 29, 39; 84 | 30, 45; 195 | 24, 39; 96 |
| The zone comes back | 33, 41; 56 | 30, 42; 55 | 26, 38; 58 |

### Dropping an index

The quick pass's seconds over 100 ms looked like the disk faults' doing. They were not: each came 0.2 s after `churn` dropped its index, as did the benching of one to three healthy nodes. A node then installed 16 manifests
at once, each with a pass over its log. [long-turns.md](long-turns.md) has the cure. Before it, 9 of 10 drops under load benched a healthy node. After it, none of the first pass's 8 did.

### One place on the bench

In the first whole pass the slow disk held writes up for 8 s, one of them for 3.1 s. Twelve nodes may bench one, and that place was taken by a node in another zone, which was losing 1.5 cores to its host and was slightly late.
The node with the slow disk was benched 4 ms after the other returned. Meanwhile its primaries removed it 354 times, and it led its own partitions throughout.

This is not fixed. A worse node should displace a benched one, or two should be allowed where they share no partition.

### The other misses

- In the second pass, writes to the killed node's partitions waited for 0.3 s. It was benched 0.28 s after the first complaint, and suspected only later. The zone had returned 26 s before, so the likely cause is P10's 300 ms for a node whose successor is still
  warming. The log does not say.
- A leader that stands still was replaced 0.3 to 0.6 s after the onset. In the second pass the member that took over was losing 0.2 of a core to its host, and the writes' median rose from 23 to 29 until the next election.
- The first pass's other misses are writes' p99s of 50 to 58, beside 55 with no fault.

### A paused blob service

Writes that need a block which no cache holds wait for the service. In the quick pass a few waited for up to 19 s, and two whole-history queries were refused. In the whole passes nothing was refused, and no write took over 6.2 s.

## Variants

These are single runs.

| Variant | Traversals a second | Their p50, p99 | Writes' p50, p99 | CPU a traversal, µs |
|---|---|---|---|---|
| A window of 12% of the edges (2088a5f3; 20 s, then 15 s each) | 9,000 | 11.8, 27 | 20.6, 37 | 1,377 |
| | 13,000 | 14.8, 36 | 22.7, 47 | 1,065 |
| | 17,000 | 18.3, 43 | 25.3, 49.7 | 810 |
| | 21,000 | Stopped | | |
| Uniform starts (d5843e5d; 30 s) | 16,000 | 15.4, 34 | 25.0, 43 | 812 |

[flow-control.md](flow-control.md#the-surge) has three times the peak, from 900 teams.

The default of 1,024 partitions was not measured. Both loads of it failed, as did one other, when a busy blob service left a GET unanswered for 15 s: an import did not repeat its reads of its own messages. It does since e9e88b4a.

## Earlier runs

The builds from fddf2cf5 until af200284, which include 0e048a28 and 94a8f516, had a fault by which a proxy's messages to a node could stop for good, and hedged reads hid it.
How much of these runs' tails and refusals it caused is not known.

### The machines, and what they allowed

There were two sets of virtual machines, A and B, on busy shared hosts. Their traffic passed through tunnels in user space. Under load, a TCP handshake between a
proxy and a node on A took 1.7 to 3.8 ms, and one of A's storage machines at times lost 0.7 of a core to its host. Release 0.1.0 had held 18,000 traversals a second
on machines of this shape, with the older benchmark. On A its writes' median was 32 ms or more at any rate, so it held 4,500 in one run of three and nothing higher.

A search for the peak says little when the idle p99 is near the limit: the release's first search failed seven steps in a row, from 14,000 down to 9,300, with no trend.
The comparison therefore uses fixed rates. Runs are 20 s and not 60, for lack of time.

By mistake, one run on A was made against an empty graph. The checker called 77% of its answers wrong, as it should. It also showed a ceiling: with no graph work at all,
18,000 a second held, 24,000 had a p99 of 54 ms, and 32,000 was not served, while the busiest proxy used under 3 of its 8 cores. On these machines no server could
have held twice 18,000. The likely limit is the two proxy machines' packets, most of which are then the clients'.

Loading took 46 to 58 s, and filling the disk caches and building the index on `flagged` another 160 s. Each build was loaded once. The stopped cluster was then kept, with hard links to its
objects and cache files, so that every run began from the same data within 20 s.

### The first comparison

On A, in this order, at 9,000 traversals a second. The new build is 0e048a28. The release ran without expiry, which it lacks, and without the index on `flagged`, which it cannot use.

| Run | Traversals' p50, p99 | Writes' p50, p99 | CPU a traversal, µs: storage, proxy, directory, blobs | Writes' p99 at other rates |
|---|---|---|---|---|
| New | 18.6, 54.3 | 27.3, 61.2 | 1,019, 432, 92, 106 | 117 at 13,000 |
| Release | 28.7, 72.7 | 44.0, 96.8 | 965, 454, 65, 107 | 61 at 4,500; 91 at 13,000 |
| New | 25.3, 75.3 | 34.0, 82.4 | 975, 517, 91, 106 | 80 at 13,000 |
| Release | 27.3, 47.4 | 43.0, 66.6 | 1,008, 444, 73, 102 | 57 at 4,500; 72 at 13,000 |
| New | 14.0, 30.7 | 24.3, 47.4 | 977, 393, 100, 111 | 50.2 at 13,000; 53 at 16,000; 60 at 20,000 |
| Release | 23.6, 41.5 | 38.7, 63.2 | 1,017, 438, 75, 113 | 47 at 4,500; 56 at 13,000 |

The medians fell by a third, and CPU did not fall. The tail is less steady than the release's: the traversals' p99 is 2.2 to 3.0 times their
median, against 1.7 to 2.5. [flow-control.md](flow-control.md#how-many-batches) has the runs that chose one batch in flight.

A profile of 99840e0 at 14,000 a second, with async-profiler for 12 s, shows why the CPU stayed. In a proxy, waiting for and waking event loops was 26% of the samples, writing to sockets 12%, and
running statements 24%. In a storage node the core loop was 38%, half of it the same two things; the log was 21%, and reads 17%. The machines were under 55% busy, and their
kernels and tunnels took about as much again as Keystone. What ends a search is the writes' p99.

### Faults

Each cell has the p99 over the fault and the worst second's p99, for traversals and then for writes, and any refusals. The first pass was on A, with 9bf673d at 9,000 a second, and held each fault for 15 or 20 s.
The others were on B, with 0e048a28 at 11,000, and held each for 30 s. Faults followed each other within seconds, so one could meet the last one's recovery.
A power cut in those two passes also cut the machine's network, so that its peers heard nothing.

| Fault | First pass | Second | Third |
|---|---|---|---|
| None | 44, 48; 53, 59 | 21, 28; 35, 64 | 40, 103; 55, 90 |
| A node is late | 40, 46; 52, 138 | 22, 26; 35, 51 | 37, 76; 49, 97 |
| Its disk is slow | 34, 37; 44, 57 | 22, 27; 34, 45 | 43, 55; 50, 64 |
| It loses packets | 35, 66; 63, 279 | 25, 38; 38, 66 | 38, 66; 51, 98 |
| It stalls | 36, 40; 48, 57 | 26, 48; 38, 62 | 35, 71; 44, 55 |
| It is paused | 29, 51; 44, 130 | 29, 65; 39, 71 | 130, 313; 52, 67; 58 refused |
| Its power is cut | 32, 51; 43, 65 | 46, 252; 47, 77 | 33, 162; 40, 67 |
| It restarts with an empty cache | 31, 36; 43, 56 | In the zone's collapse: 259,000 failed | 30, 43; 43, 96 |
| The leader is late | 63, 188; 89, 230 | 24, 60; 36, 82 | 44, 228; 51, 130 |
| Its disk is slow | 40, 45; 49, 54 | 22, 32; 38, 71 | In the zone's collapse: 76,000 refused |
| It loses packets | 48, 212; 71, 238 | 36, 210; 68, 227 | At the collapse's end: 438 refused |
| It stalls | 63, 146; 86, 176 | 47, 61; 54, 82 | 35, 80; 46, 90 |
| It is paused | 65, 90; 72, 96 | 43, 93; 55, 121 | 29, 75; 43, 101 |
| Its power is cut | Not run | 40, 64; 47, 85 | 41, 167; 52, 98 |
| It restarts with an empty folder | 53, 74; 61, 101 | 48, 74; 56, 88 | 27, 44; 38, 60 |
| A blob service is paused | 32, 39; 40, 50 | 2,056, refusals; 57, 70; 800 refused | 32, 39; 43, 59 |
| A proxy is cut off from a node | 33, 266; 44, 57 | 61, 975; 64, 185 | 35, 64; 46, 54 |
| A zone is cut off, and comes back | 30, 206; 46, 146; 12 refused | 116,000 refused | 15,000 refused |

In the second pass, the blob service was paused after seven minutes of moves and other faults; in the third it came first. The disk caches were full at the second pass's end, so the likely difference is how
much they still held. That was not confirmed.

#### The zone's collapse

The first pass, which was shorter and lighter, did not show it. With a zone cut off for 30 s at 11,000 a second, the eight survivors' reads asked for 9 GB a second of cold data in place
of 25 MB, about 250 KB at a time. Up to 40% of traversals were refused, and it went on for a minute after the zone was back. No thread was busy.

My first guess, a recent change to the cold read path, was wrong: the first pass already had it. Only a footer is that large. With the windows of 24 partitions in memory in place of 16, a new
segment's footer was not kept, so every read asked for it again. 55ceaf9f keeps it.

With that fix (94a8f516), a paused blob service and then the zone were tried once on each set. On A the cut's first second had a p99 of 87 and the next 29 were under 39, but from a second after the zone came back, 649 requests
were refused over 8 s, and ten seconds were over 100. On B, which had collapsed twice, nothing was refused, and four seconds were over 100: the first, two in mid-cut, and one of 412 just after the
return. Why the return costs so much was not found. Reads may go back to nodes that have yet to load what was flushed meanwhile.

### Higher rates

On B, with 94a8f516, for 20 s each, just after the zone's return:

| Traversals a second | Their p50, p99 | Writes' p50, p99 | CPU a traversal, µs |
|---|---|---|---|
| 13,000 | 14.1, 44.8 | 25.1, 57.1 | 1,036 |
| 16,000 | 16.0, 39.2 | 24.6, 57.6 | 869 |
| 20,000 | 17.9, 40.2 | 25.6, 50.7 | 781 |
| 11,000, with uniform starts | 13.7, 39.2 | 22.4, 49.4 | 1,206 |
