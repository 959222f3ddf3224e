# What makes the bad seconds

Near its peak, `churn` had a *bad second*, with writes' p99 over 50 ms, in about one of six, while two of eight cores were idle.
[They were not collections](pauses.md#what-is-left). There are three causes, and each strikes all nodes at once, since they have equal loads.

1. **Bursts of compiling,** for over a minute after the warm-up. This is the commonest, and it is only reduced.
2. **Healthy nodes swapped** unflushed writes out to their disks.
3. **Needless benchings,** on any machine that is not quiet. One turns a bad second into thirty.

**The three changes below were not compared on a quiet machine, so no gain in the peak is shown.** The aim of 26,000 a second is missed.
The later compiling then [lost on a quiet machine](main-job-against-0.3.1.md#later-compiling-loses), and was taken out.

"Quiet" is a 32-core AMD EPYC virtual machine that ran nothing else. "Shared" is one whose other 24 cores were busy, with the cluster's folders in memory, so that its
disk could be no cause. Both ran the small shape on 8 cores. Figures from the shared one are single runs.

## The method

A sampler read every server thread's `schedstat`, and the disk's counters, 50 times a second. One table lined those up with the benchmark's timeline, the proxy's
counters of slow writes' stages, safepoints and deoptimizations. Averages over a second had hidden everything: a bad second is usually a bad 100 to 300 ms.

## Compiling

On the quiet machine at 18,000 a second, two runs of c75791d6 never built a backlog. In 11 of their 12 worst seconds, the compilers had grown most of all threads in the
worst 100 ms, by 0.35 to 1.5 cores. On the shared one at 15,000, C2 took about 0.1 cores from the 80th second on, and there were then 2 to 3 idle cores and few bad seconds.

A node has thousands of methods that run once for each flush, request to the bucket or move. Those of one path have the same count, so they pass the threshold
together, and on all nodes in the same second. Up to ten C2 threads were then runnable.

**They are at `SCHED_IDLE`, but that holds only within a process.** `up` gives each server a session, and Linux schedules each session as a group. To other processes, a
core that compiles is an ordinary busy one, so a loop that wakes is not placed there. In such a burst, C2 ran on 1 to 2 cores while the loops waited three times as long as usual.

Each node took other flags in one run. A node's C2 is in seconds of CPU, from its start, and in the 45 to 55 s that were measured:

| A node's flags | Run | C2 in all | Measured | Deoptimizations then | The core loop's share in C1's code |
|---|---|---|---|---|---|
| As they were | 1, 3 | 14.9, 12.5 | 5.0, 4.1 | 92, 49 | 6% |
| One C2 thread | 1 | 14.6 | 5.6 | 120 | |
| That, and `Tier4LoadFeedback=1`, which I expected to spread the bursts | 1 | 14.5 | 5.2 | 97 | |
| `MaxInlineLevel=9` | 2 | 14.9 | 3.8 | 80 | |
| Fewer loop optimizations, in three sets | 1, 2, 2 | 11.9, 13.6, 13.5 | 3.1, 3.8, 3.9 | 43, 77, 79 | |
| **Optimized after 30,000 calls, not 10,000** | 3 | 9.1 | 2.4 | 24 | 10% |
| That, and `MaxInlineLevel=6` | 3 | 8.8 | 2.2 | 16 | 8% |
| After 100,000 | 3 | 7.5 | 3.1 | 30 | 20% |

The loop optimizations stay, since long loops need them. With 30,000, C2's worst 200 ms took 0.34 cores in place of 0.67. The price is the last column, which fades as the node runs. By the profile it
is about 2% of the core loop. The loops' own CPU was 11% apart in that run, and within 5% in the other direction in another, since nodes' shares of the load differ.

A proxy optimized a method after 750 calls, which its planner passed, as each change of the catalog has the texts planned again. With 3,000, its C2 took 13.0 s in place of 19.1, in runs at
11,000 and 14,000 a second, and under 1% of its loops' time was in C1's code.

**A slower warm-up is not ruled out.** With the later thresholds, its second step had medians of 13 ms to 1.9 s on the shared machine, against 19 to 524 ms before. The slow ones came when that machine was at its busiest.

They did not make room for the JVM's own inlining. Of two proxies with equal loads, the one with `FreqInlineSize=325` took 27.7 s of C2 against 13.1. Its loops took 15% more in the warm-up,
and 2% less from the 45th second on. The directory's members gained nothing from the proxy's thresholds.

### One scheduling group, which failed

If all servers share a session, `SCHED_IDLE` works as meant. I was sure that this was the cure. On the quiet machine at 18,000 a second, in turns:

| | Writes' p99, ms | CPU a traversal, µs | C2's cores; its threads waiting for one |
|---|---|---|---|
| A session each | 373, 105, 197 | 383, 340, 373 | 0.4; 0.6 to 1.5 |
| One session | A miss, 1,532, 317 | 555, 412, 380 | 0.6 to 0.8; 2.4 to 7.2 |

The compilers starve in the warm-up, so the loops stay slow and leave them nothing. On the shared machine, safepoints also took up to 43 ms to reach, probably waiting for a starved compiler, and
nodes were benched for that.

## Swapping

Flushes aim to keep three eighths of the room for unflushed writes in use, and [swapping](swapping.md) began at half. In the small shape that is 6.8 and 9.1 MB, under a second of writes apart. At 15,000
a second every node reached 8.5 MB in ordinary seconds, and 9.1 to 9.4 in the worst. A swap creates and maps files, and the first sends the memory table's readers back to the interpreter. Five of those 12 seconds had a
burst of the threads that do it, which also sync the log, together with up to 65 deoptimizations. That these were swaps is inferred: the quiet machine's deoptimizations were only counted.

Swapping now begins at five eighths, where flushes count as behind, which doubles the margin. A room of under 4 MiB keeps the half, since it would fill while a round is written.

With five eighths for every room, a write in `UploadBarrierTest` waited 30 s for room where 22 are allowed. Its swap space was full, and the first flush to end was a small early one of a swapped copy, which
brought the rest back to the heap. Nothing rules that out at the old threshold either.

## Benching

On the shared machine every run had nodes benched, mostly for one silence of 27 to 50 ms beyond the margin, where 25 are allowed. Two runs at 13,000 and 14,000 a second went from a p99 of about 50 ms
and 1.5 to 2 idle cores to a backlog of over 2 s, which took 23 and 30 s to clear. The stand-ins are cold, the code for it is not compiled, and the next node is late in its turn.

[Patience](benching.md) counts a benching as a lapse of 2 s at any load. It costs far more when there is little time to spare, so a node now waits before it complains, by its own load (P10i).

| A rule that follows | Judgement |
|---|---|
| The node's own late timers, as a follower's margin does | Not built. On a paced loop they are about a turn late at any load |
| A higher least patience | Not built. A stopped node would hold writes for longer at light load too, where a benching is cheap |
| **The square of the core loop's busy share** | Chosen. About 75 ms near the peak, and 3 to 5 at 400 traversals a second for each node |

In a pair of runs at 13,000 on the shared machine, nodes were benched five times under load without the rule, and 41,466 requests failed. With it and the later swapping, none was and none did.
Neither run held, and the machine's other work differed. Near the peak, a node that really stops holds writes for about 50 ms longer. That is from the simulator, and was not measured with real processes.

## What else was looked at

| Suspect or idea | Finding |
|---|---|
| Planning again after each change of the catalog | Not in the proxy's profile at 0.1% |
| Syncs behind flushes | The disk's flushes took 18 ms of the median 100 ms on the quiet machine, and 20 to 35 in the worst seconds. Bad seconds also came with no disk |
| A proxy that is packed onto one loop when a step begins | All four were at work within 60 ms. The first seconds are bad because compiling is then at its most |
| A node's young generation of 512 MB | Half as many pauses, and 205 to 320 ms of them a run in place of 460 to 615. Each was 1 to 2 ms longer. Not kept: it needs a heap that is known to have room, and every node would touch 288 MB more |
| Letting G1 choose between 256 and 512 | Pauses of 50 to 90 ms whenever it grew into untouched pages |
| `G1MixedGCCountTarget=24` | No shorter pauses |
| Acknowledgements of clients' requests in packets of their own | 3% of the proxy, but only once answers take over 40 ms, when TCP stops delaying them |

A node's pauses are as long as they were, so the aim of 5 ms is still missed. The profiles are as flat as [before](batches.md#the-roofline). Sending answers is a fifth of the proxy's loops, and two fifths of that
is waking the client.
