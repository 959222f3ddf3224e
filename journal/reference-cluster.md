# The main job on twelve storage machines

One machine hides what a network costs, so the changes since release 0.1.0 were measured on the reference cluster that
[the performance page](../docs/performance.md#the-main-job-on-twelve-machines) describes. Every figure here was measured, and no answer was wrong.
Latencies are in milliseconds.

## The machines, and what they allowed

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

## Against the release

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

## Faults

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

### The zone's collapse

The first pass, which was shorter and lighter, did not show it. With a zone cut off for 30 s at 11,000 a second, the eight survivors' reads asked for 9 GB a second of cold data in place
of 25 MB, about 250 KB at a time. Up to 40% of traversals were refused, and it went on for a minute after the zone was back. No thread was busy.

My first guess, a recent change to the cold read path, was wrong: the first pass already had it. Only a footer is that large. With the windows of 24 partitions in memory in place of 16, a new
segment's footer was not kept, so every read asked for it again. 55ceaf9f keeps it.

With that fix (94a8f516), a paused blob service and then the zone were tried once on each set. On A the cut's first second had a p99 of 87 and the next 29 were under 39, but from a second after the zone came back, 649 requests
were refused over 8 s, and ten seconds were over 100. On B, which had collapsed twice, nothing was refused, and four seconds were over 100: the first, two in mid-cut, and one of 412 just after the
return. Why the return costs so much was not found. Reads may go back to nodes that have yet to load what was flushed meanwhile.

## Other loads

On B, with 94a8f516, for 20 s each, just after the zone's return:

| Traversals a second | Their p50, p99 | Writes' p50, p99 | CPU a traversal, µs |
|---|---|---|---|
| 13,000 | 14.1, 44.8 | 25.1, 57.1 | 1,036 |
| 16,000 | 16.0, 39.2 | 24.6, 57.6 | 869 |
| 20,000 | 17.9, 40.2 | 25.6, 50.7 | 781 |
| 11,000, with uniform starts | 13.7, 39.2 | 22.4, 49.4 | 1,206 |

## Not measured

Anything after af200284. The builds from fddf2cf5 until then, which include 0e048a28 and 94a8f516, had a fault by which a proxy's messages to a node could stop for good, and hedged reads hid it.
How much of their tails and refusals it caused is not known.

The 1,024 partitions, the window of 12%, and 48 nodes against 6. The release was not run on B, nor under faults. A surge of 33,000 a second from 900 teams was run on B,
but its report was lost with the machines.
