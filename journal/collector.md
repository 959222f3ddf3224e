# The collector, and what limited the peak

All figures are measured, on 8-core virtual machines with the servers on 6 cores, running `fraud` at size 1. Each is a single run.

## The problem

The first search for a peak nearly held 22,500 traversals a second for 8 s, and then failed at 15,000 with cores idle. I had assumed that
reads slowed down as flushes added segments. They do, but that was not it. The timeline showed ordinary seconds with a p99 of 10 ms
between seconds of 200 ms or more, and the collector's log had pauses at those moments. The same copying took 2 ms in one pause and 40 in
another: the collector was the first to touch new pages of the heap, and in a virtual machine that is very slow.

## Options

Pauses are the storage nodes', over a whole run with its import. The longest are mostly from the import, before any load.

| Heap | Traversals a second | Pauses: median, p90 (ms) | Traversals' p99 | Writes' p99 |
|---|---|---|---|---|
| G1 sizing itself for 10 ms pauses, as it was; two machines | 13,000 | 10, 38 and 7, 27 | 15.0 and 9.7 | 33.0 and 23.4 |
| 2.5 GB touched at the start, young generation fixed at 256 MB | 13,000 | 3, 10 and 2, 7 | 8.9 and 5.7 | 17.3 and 13.6 |
| Fixed size, untouched, promoting after one collection | 22,000 | 17, 30 | 256 | 268 |
| **Fixed size, touched just ahead of use** | 24,000 | 4, 9 | 19.8 | 32.6 |
| The same, with each partition's arrays growing by their own factor | 24,000 | 4, 8 | 40.2 | 53.5 |
| That, and promoting after one collection | 24,000 | 4, 7 | 18.2 | 30.3 |

The third row used 4.3 of its 6 cores and still failed, which is what showed that stalls, not CPU, set the peak.

Touching everything at the start is simplest, but a node's heap is 7 GB by default. It would slow each restart and take that memory from
every test cluster. So a thread asks Linux to back the pages just above the old generation (`HeapToucher`), and the heap never gives any back.
I thought of doing it in plain Java, by allocating and dropping large arrays. Those are freed only at the end of the next pause, so that
pause would promote past them into untouched pages.

## A wrong guess

All 1,024 partitions fill at one pace, so their arrays grow in the same second, and I was sure that this made the long pauses. Varying the
factor changed nothing that stood out of the noise: it was worse on both machines in the run above, and as good in the next. I took it out.
Promoting early made no clear difference either.

## Compiling branches that have never run

The servers tell the compiler not to leave out untaken branches, because the first flush or failover otherwise sends the hottest methods
back to the interpreter. It has a price:

| At 24,000 and 18,000 a second, on two machines | CPU a traversal, µs | p99 in the first 10 s after a start, ms |
|---|---|---|
| With the flags | 201 and 265 | 344 and 352 |
| Without | 195 and 253 | 166 and 230 |

The runs with the flags also had a profiler attached for 10 s, so 3 to 5% is an upper bound. They stay, since they halve the worst second when a
node is paused (26 to 29 ms against 48 to 79).

## Threads

On 6 cores, two proxy loops took 183 µs a traversal and three took 196; one read loop for each node took 195 and two took 200. Fewer threads
wake less often. But on 8 slower cores, three loops and one read loop could serve only 17,300 to 18,300 a second, where four and two served
22,700. The proxy's loops were full: a quarter of their time is the kernel delivering replies over loopback. `up` keeps the larger numbers.

## The flags, reviewed

The JVM's default compiler flags had been 5 to 10% cheaper in one run, so the question was whether their stalls could be avoided at a lower price. No way was
found, and the flags and G1 stay.

**What they cost.** On a machine too busy for runs in turn, proxies with different options served one cluster at the same time, with one loop each and the same
`fraud` load. Two such trials, in µs of the loop's CPU for a traversal and its writes:

| Options | At 1,500 a second each | At 1,000 |
|---|---|---|
| The servers' own | 345 | 527 |
| The JVM's trap limits | 330 | 502 |
| Trap limits of 1 | | 503 |
| That, and the JVM's inlining sizes | | 487 |
| Trap limits of 1, and regions of 32 MB | | 500 |
| Trap limits of 1, and the parallel collector | | 472, and 6 more in the collector |
| The servers' own, with the serial collector | 313 | |
| No compiler flags | 315 | |

A trap limit of 0 costs more than the cold branches that it compiles. It also turns off the intrinsics that may trap, so every lambda that captures a value is
allocated by a call into the JVM: 3% of the proxy's profile, against 0.1% without. A limit of 1 keeps the intrinsics. I had hoped that it would keep the protection
too, since a method that has trapped once is compiled with all its branches. But most had never trapped: three pauses of nodes threw away 30 compiled methods on a
storage node with that limit, 31 with the JVM's, and none with ours.

**What they buy.** `fraud` at size 0.5 and 7,500 a second, on 7 cores of a virtual machine that ran three such clusters and nothing else. Each run had a first
pause of a node, a first scan of every edge and a killed leader. There were three runs of each. The first is left out, since the host withheld over 250 s of CPU from it.

| Options | CPU a traversal over the whole run, µs | Worst second's p99 in the scan, ms |
|---|---|---|
| The servers' own | 663, 705 | 124, 104 |
| With the JVM's inlining sizes, and the parallel collector in the proxy | 670, 694 | 90, 134 |
| With the JVM's trap limits | 663, 689 | 217, 191 |
| No compiler flags | 678, 711 | 191, 123 |
| That, and the parallel collector in the proxy | 697, 711 | 319; 3,174 refusals |
| Trap limits of 1, the JVM's inlining and that collector | 687, 721 | 229; 3,299 refusals |

Recompiling after the faults took back whatever had been saved. The parallel collector would save the proxy about 5%, but one client's large transaction would
then stop everybody for a full collection. The larger lesson was that a cheaper loop at a fixed rate mostly takes smaller batches, which led to
[fewer loops](active-loops.md).
