# What stalled the main job on 8 cores

[No rate was known to hold for 60 s](main-job-on-8-cores.md), though cores were idle. **Now 15,000 traversals a second has held, in one run, and 18,000 has
not. The aim of 24,000 is missed.**

The search was on a 32-core Intel Xeon virtual machine, with the servers on 8 cores. As builds filled its other cores, a traversal at 14,000 a second went
from 299 µs to 470, though the build changed too. So runs in turn said little. What worked was giving each of the four nodes other flags in one run, and
switching rules every 2 or 3 s in a running cluster ([the switches](stall-switches.patch), against a34b537b). **No change has a gain in the peak rate of
its own**, only the figures below. One table lined up every request's latency with each thread's CPU and wait for a core, the disk, safepoints and
deoptimizations, down to 100 ms.

## The chain

While that machine was still quiet, 18ada371 held 14,000 for 60 s. At 22,000 its calm seconds had a p99 of 21 to 25 ms on about 5.5 cores, and the whole
run had 287. The stalls that I traced went like this:

1. One node stands still for 30 to 80 ms.
2. It is benched, after as little as 27 ms of lateness.
3. That code has never run, so 80 to 120 compiled methods are thrown away, and compilers take up to 3.8 cores for a moment.
4. Its stand-ins are cold. Disk reads go from 8,000 a second to 60,000.
5. The other nodes' core loops look full, and send their reads to the read loops. The nodes' loops go from 1.9 cores to 3.2.
6. No core is left, so pauses lengthen, and the next node is late.

Others began with a burst of compiling alone. Compilers took 5 of the 8 cores for the first 18 s, and still 0.5 to 1 a minute later, mostly for the nodes.

## Each change

| Cause | Change | Before | After |
|---|---|---|---|
| G1 looks for classes to unload at the end of each marking | It does not | Median 30 ms, longest 44 | 3.7, 5.6 |
| The first touch of a huge page takes up to 30 ms here. `HeapToucher` left out the survivors' regions, and G1's bitmap and tables | It touches them | Starting to mark took up to 79 ms | 23 |
| It counted the young generation as if it lay at the bottom | It follows the old one | About 3 s of CPU a node in the warm-up | 2.1 to 2.8, and up to 5 once the machine was busier |
| A core loop was full by the clock, which counts waits for a core, or with 256 reads queued, which one pause brings | By its CPU time alone | With a backlog, read loops took 0.4 to 2 cores | Mostly under 0.05 |
| C2 competes with the loops | Its threads run at `SCHED_IDLE` | Writes' p99 in six slices at 20,000: 38 to 81 ms, median 54 | 30 to 86, median 43 |
| Nodes optimized whatever had run 750 times | 10,000 times | C2 took 33 s on a node, with 232 deoptimizations in 90 s | 19 s and 123, measured at 15,000 times |
| Inlining | `FreqInlineSize` of 100 in place of 325 | C2 took 24 to 25 s on a node in the warm-up, and 37 to 42 in the proxy | 13 to 15, and 20 to 23 |

That page faults in the tables were the cause is an inference: the slow pauses had as much system time as length, outside the copying. The row for
`SCHED_IDLE` is within the noise. It showed more in the first 9 s after a start, at about 3,000 a second, where three runs with it had medians of 0.1 to
0.75 s and two without had 2.5 and 5.2. Those runs differed in other flags too.

Less inlining cost the nodes nothing: with each node taking it in turn, their loops took 20.1 s against 20.0. The proxy's cost was not measured again, and
[was 3 to 6%](collector.md#the-flags-a-third-time). The directory and the blob service have a limit of 50, which took a further third off a node's C2. They
were not measured by themselves.

## What failed

| Idea | Result |
|---|---|
| Touch the whole heap at the start, with three collector threads and early promotion | Still collapsed, with a p99 of 1 s. I had thought that page faults were all of it. It takes 12 to 18 s of CPU a process here |
| Optimize later in every role | The proxy's four loops share their profiling counters, and took 74 s in the warm-up against 55. The directory took 0.55 cores against 0.4 |
| The proxy's C2 at the usual priority | Medians of 2.9 and 4.1 s after a start, on a busier machine |
| C2 at nice 10 | Writes' p99 of 51 to 117 ms in four slices, against 42 to 55 |
| A period of 4.8 ms in place of 3 | 0.2 cores less, and writes' median went from 18 ms to 26 |
| A period of 2 ms, or two turns in a period | No better at p99 |
| Each loop pinned to its own core; short time slices; flushes at `SCHED_IDLE`; three proxy loops; hedges 30 ms later | Nothing that stood out at p99 |
| All processes in one scheduling group | No shorter waits, and that run collapsed |
| Two, four or eight collector threads on a node | Median pauses of 10.5, 8.8 and 8.8 ms |
| A node's young generation of 96 MB, all promoted | Pauses of 6.3 ms, and 2.5 times as many |
| The proxy's of 768 MB | A third as many pauses, as long as before. Not kept, for 512 MB more in each proxy and no gain shown at p99 |
| The parallel collector in the proxy | Pauses of 50 ms |
| Fewer loop optimizations; the JVM's trap limits | A tenth of C2's time, or less |
| Trap limits of 0 on a node | 30 deoptimizations in place of about 130, for about a tenth more in its loops |

## The result

Old and new took turns on a 32-core AMD EPYC virtual machine that ran nothing else, with a freshly loaded cluster and one run for each row. "New" is e901a06a
with the proxy's inlining limit. The last two rows are from another such machine, without that limit. No request failed in a measured run, and no answer was wrong.

```sh
# servers is a script that clears KEYSTONE_JAVA_OPTIONS and runs that build's keystone. 22c4b910 also had --no-expiry.
KEYSTONE_JAVA_OPTIONS=-Xmx16g ./keystone bench churn --keystone=servers --size 4 --nodes 4 --up=--disk-cache=4g \
    --server-cores 0-7 --load-cores 8-11 --warmup 25 --seed 5309 --seconds 60 --timeline --rate 15000
```

| In order | Withheld, s | Rate | Result | Traversals' p50, p99, ms | Writes' p99 | CPU, µs | Cores: proxy, storage, directory, blob | First 9 s: p50, p99 |
|---|---|---|---|---|---|---|---|---|
| 22c4b910 | 1 | 11,000 | Missed | 5.0, 36.1 | 50.4 | 645 | 2.49, 3.82, 0.59, 0.20 | 8, miss |
| New | 1 | 21,000 | Missed | 21.6, 516 | 528 | 336 | 2.93, 3.36, 0.51, 0.26 | 21, 1,270 |
| 22c4b910 | 0 | 9,500 | Missed | 4.6, 71.2 | 77.8 | 731 | 2.35, 3.80, 0.59, 0.21 | 7, miss |
| New | 1 | 18,000 | Missed | 11.5, 49.7 | 70.1 | 352 | 2.56, 3.06, 0.50, 0.24 | 81, 1,483 |
| 22c4b910 | 0 | 8,000 | **Held** | 2.9, 16.4 | 28.4 | 833 | 2.23, 3.61, 0.63, 0.20 | 4, miss |
| New | 1 | 15,000 | **Held** | 10.0, 28.5 | 41.0 | 378 | 2.25, 2.70, 0.50, 0.22 | 14, 684 |
| 4fcae5af | 28 | 18,000 | Missed | 25.2, 664 | 676 | 399 | 2.91, 3.53, 0.49, 0.26 | 590, 1,745 |
| 4fcae5af | 10 | 16,500 | Missed | 13.0, 256 | 266 | 405 | 2.64, 3.28, 0.49, 0.28 | 38, 1,303 |

The first 9 s are at 15% of the rate.

## What is left

- **CPU.** Each further traversal takes 230 µs there, so 24,000 would need 7.8 cores. Tails pass 50 ms from about 6. The skeleton takes [82 µs in all](pacing.md#the-roofline).
- **Seconds with a p99 of 55 to 120 ms for writes**, a dozen in the quiet run at 18,000, with no node benched. They were not traced on that machine, whose nodes
  had been benched for slow syncs in the warm-up. On the busier one, healthy nodes were still benched.
- **A start into an overload.** An idle compiler gets little while the loops fill the cores, and they fill them for want of it. Offered 7,000 a second from its first
  moment, a cluster served 2,800 over 30 s. 18ada371 had served 4,400 of 8,000 when the machine was faster, so this may have got worse.
- **Foreign work in the same scheduling group** can starve a compiler that a safepoint waits for. Beside four busy processes on two cores, the longest of 55 such
  waits was 15 ms. In the collapsed run with one group it was 93.
- **A restart of everything on one slow core** took 43 s, against 53 for 18ada371 beside it. C2 took 8 s in place of 18, main threads 15 and C1 10.
- **Not built:** holding traffic back until a process is warm, since only traffic warms it, and the start-up cache's method profiles, which need a cache for each role and a rehearsal under load.
