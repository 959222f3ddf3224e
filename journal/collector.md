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

## The flags, a third time

The trap limit went from 0 to 1, inlining grew, loops are no longer unrolled, and code is compiled sooner. G1 stays. This reverses the review above.

These figures are from a 32-core Intel Xeon virtual machine whose load average was 40 to 150. Proxies with different flags took
[waves of `recent`](request-path.md#the-measure) in turn, so compare only within a table. CPU is the loop's, in µs for a traversal and its writes.

| After 100,000 traversals | CPU | The compilers' seconds so far |
|---|---|---|
| The old flags | 227 | 7.5 |
| Trap limits of 1 | 203 | 8.8 |
| That, and the JVM's inlining sizes | 190 | 14.9 |
| Trap limits of 1, and the parallel collector | 197 | 8.4 |

With no compiler flags at all, another trial had 195 against 234. The next two tables have the changes of [request-path.md](request-path.md) too.

| Limits of 1, the JVM's inlining, and thresholds scaled by 0.3 | CPU | The compilers' seconds |
|---|---|---|
| Nothing else | 156 | 8.9 |
| No unrolling, vectors or strip mining | 152 | 7.0 |
| That, five rounds of loop optimisations, no unswitching, peeling or range-check elimination, and no AVX-512 | 153 | 8.1 |
| `InlineSmallCode=1000` | 155 | 7.3 |

So it is `FreqInlineSize` that matters, and the other limit can stay low.

| | The first 30,000 traversals: loop, compilers | After 110,000 | A node's core loop over the whole trial, s | Its read loops | Its C2 |
|---|---|---|---|---|---|
| Trap limits of 1 | 383, 193 | 175 | 24.2 | 18.3 | 11.2 |
| And `FreqInlineSize=325`, without unrolling | 374, 245 | 170 | 24.0 | 19.3 | 10.7 |
| And the importer's thresholds for C2 | 342, 282 | 169 | 23.2 | 17.3 | 9.6 |
| **Or all thresholds scaled by 0.15** | 250, 193 | 165 | 20.9 | 17.5 | 10.7 |

I had lowered the thresholds only to make my trials converge sooner. With the old ones, a proxy was still getting faster after 120,000 traversals: what runs once in
a turn, or for one statement in fifty, stays in profiled code for minutes. Each of the four nodes had one row's flags. The directory takes the same flags, and was
not measured by itself.

**What it costs.**

- A limit of 1 protects less than 0. In one run of `churn`, a node with the old flags met 10 traps while it warmed up and 6 later. Three with the new met about 580
  and then 66 to 93: at most 5 at a first scan, 23 at a first pause of a node, and 3 at the leader's death.
- Whether that shows in the worst second is **not known**. Three runs of `churn` with those faults, at 8,000 to 10,000 a second on 8 cores, were all overloaded, with
  the old flags and with the new, and all refused requests as they warmed up. The old flags took 912 µs and lost 65,144 requests, and limits of 1 with the JVM's inlining
  took 782 and lost 9,367. But the first was refusing for 18 s after its start, and the second for 27. The third had the final flags and no start-up cache. It
  too refused for 27 s, by when its compilers had taken over a third of all its CPU.
- A restart of everything on two crowded cores took 72 and 63 s of CPU with the old flags, 102 and 68 with the new, and 83 and 62 with a scale of 0.3. [Quiet machines](start-up.md)
  took 6 to 7 s in all, so this only says that it may be somewhat slower.

**The collector.** The parallel one saved the proxy's loop 3%. In the overloaded run, the nodes' young pauses were:

| Collector | Median, ms | Longest |
|---|---|---|
| G1, on two nodes | 23, 23 | 62, 66 |
| G1 with two threads, promoting after one collection | 31 | 58 |
| Parallel, for which `HeapToucher` does nothing | 47 | 260 |

**Not tried:** the start-up cache's method profiles. They would be those of the rehearsal, which runs each statement once, and a rehearsal under load would lengthen every build.
