# Restarting everything under load

All runs were on a 32-core virtual machine with a load average of 30 to 60, whose speed changed by up to half within minutes. They are single runs, with the start-up cache.

**The falling thresholds and the proxy's later yielding are [a patch](restart-compilers.patch), and not in the product.** The first writes HotSpot's private variables and assumes their width, so another
JVM could end the process or have a neighbouring flag changed. That is too much risk for a gain which is near the noise and still misses the aim. The second breaks what `CompilerPriorityTest` holds every server to, and was only measured
together with the first. It is the one to try again. Every "after" and "as built" below includes both, and what remains was not measured without them.

## The problem

After every process was killed under load, service took 22 to 41 s to return, against an aim of 10. [Earlier](start-up.md) [looks](bugs/030-d8-slow-after-a-restart.md) had found no
flag that helped both an idle start and the load after it.

## Where the seconds went

`churn` at size 1 with four nodes, on eight cores, with the CPU of every thread sampled:

| Seconds after `up` | What ran |
|---|---|
| 0 to 4 | The JVMs. Each takes 0.4 s to load the cache's 16,000 classes and open 130 jars, and 0.25 s in picocli. Compilers took as much again |
| About 1 of those | Comparing logs, the election, suspecting the old nodes and registering the new: 0.6 s in all. No lease or fixed wait showed |
| 4 to 11 | Windows and footers load, which alone takes about 1 s. But all 1,024 connections' statements ran beside that, in the interpreter, and about 100 a second ended |
| 11 to 35 | The optimizing compilers: 1.5 cores on the nodes, 0.6 on the members, and 0.2 on the proxy, whose loops were the bottleneck |

**The concurrency limit had a leak.** A statement gives up its place when a node sets its read aside, since it then waits for a disk. But a node sent the same notice for a read that
waited for its core. So a slow node's queue had no bound but the number of connections. On three cores reads waited there for up to 11 s, and each that was overdue was sent to the other replicas,
which were as slow. The notice now says which wait it is. A team that waits behind its rivals still gives up its place.

**The compilers' priorities were upside down.** Each server has a session of its own, which Linux schedules as a group. `SCHED_IDLE` therefore yields only to the same process. The busier a
process was, the less it compiled, and an idle member's compiler competed with the proxy's loops as an equal.

**Thresholds cannot suit both a start and a load.** But HotSpot reads them each time that a counter overflows, so they can be changed while it runs. It has no call for that, and
`JvmFlags` finds them by the tables that it exports for debuggers. If that fails, they stay as they are. They start high, and halve once the server is ready.

## What each change gave

Statements answered a second, of 14,000 offered, in five restarts of one cluster under one unbroken load. The machine was at its busiest, so none caught up.

| | `up`, s | At 12 s | At 16 s | At 20 s | At 30 s |
|---|---|---|---|---|---|
| Before | 9.3 | 250 | 830 | 1,350 | 2,700 |
| Falling thresholds, and the cheaper waits below | 8.1 | 400 | None | 1,050 | 3,100 |
| And the leak closed | 6.7 | 1,480 | 2,940 | 2,240 | 2,440 |
| The same, with thresholds that halve each second, not each three | 6.2 | 1,090 | 1,380 | 2,110 | 4,490 |
| **The leak closed, and compilers at the usual priority for 21 s** | 7.1 | 50 | 2,860 | 4,310 | 9,410 |

In the last row the proxy's compiler got 0.6 of a core, and the others no more than before. So only the proxy's keeps its priority, until it has caught up. Members' thresholds fall half as fast.

The final build then met 10,500 statements a second on seven cores, with a restart of the earlier one between its two:

| | `up`, s | At 12 s | At 16 s | At 20 s | At 24 s | The whole load at, s |
|---|---|---|---|---|---|---|
| Before | 6.5 | 1,740 | 4,170 | 5,390 | 6,210 | 30 |
| After | 5.0; 5.3 | 3,880; 3,570 | 5,840; 6,580 | 8,960; 7,050 | 11,350; 7,090 | 24; 28 |

**So the aim of 10 s is missed.** Four nodes' compilers take about 40 s of a core before the load fits, and the proxy's 12. No order of that work fits it into 10 s of eight cores beside the
load. It would take compiled code in the cache, which JDK 25 cannot keep, or much less code on a request's path. Once the queue at the proxy has drained, the limit also follows the slow
waits upwards, so that with 1,024 connections the excess waits in the clients and is no longer refused.

## An idle start

Nine processes on one core, as in `StarvedStartTest`:

| | `up`, s | Main threads | C1 | C2 | Loops and the rest |
|---|---|---|---|---|---|
| Before | 27.5 | 8.9 | 6.4 | 5.1 | 5.8 |
| High thresholds from the launch, for good | 21.0 | 9.6 | 2.3 | 0.3 | 7.6 |
| **As built** | 21.9 | 8.8 | 3.8 | 1.5 | 6.1 |

That includes three smaller savings, which a profile showed and which were not measured apart. A node spent 0.26 s looking for a frame behind the end of its log. Members spent half of their loops' time
answering ticks and probes, which now back off until the first answer. Preloading listed jars through a file system.

Two later runs of the final build took 22.8 and 25.3 s, so the gain is not much above this machine's noise. The test allows 15 s, so **it stays a known issue.** These are left, and even all of them would only just reach that:

| Option | Would save, of 22 s | Why not |
|---|---|---|
| Launch with the high thresholds, since the JVM compiles 400 methods before `main` | About 2 | The usual ones would no longer be JVM flags, and a JVM whose tables cannot be read would stay slow for good |
| A cache for each role | About 2, by counting classes | Each build would rehearse with real processes, and make five caches |
| Rewrite picocli's Java 5 classes, which the cache will not take | 1.3, measured as 0.14 s a process | We would ship an altered library |
| Start Raft with the long timeout, since a starved first leader steps down at once | 1.5 | Every other start would wait that long for its first election |
| Map the cache at a fixed address | 0.7 | It gives up address randomization |

The outside checker's `failover`, seed 752862, ran on three cores where it asks for four. It had no refusal and 3 late answers of 1,897, which took up to 5.3 s and had been sent 10 to 12 s after a
start of everything. So it still failed. On four cores of another machine it had had 267 refusals and 60 late answers.

`verify --seed 9101 --cold --copies --imports --rate 400 --seconds 240` also failed `AVAILABLE`, in 14 of 7,353, and passed its other 27 checks. It had three cores, under a load average of up to 140.
The five violations that it printed followed a start of all eleven processes, when the slow statements' time went mostly to stalls of the proxies and nodes.

## Wrong guesses

- That `up` ended with a fixed wait of 3 s. It was work: on three cores the same stretch took 0.9 s.
- That excluding methods by a compiler directive would do for the thresholds. By HotSpot's design an excluded method is never compiled again, so that was not tried.
- That a node should answer no reads until its window is loaded. That was not built, since the leak explained the same seconds.

## A returning node sent reads to cold standbys

A node of four, in a cluster with memory for 15%, returned after 30 s with its disk. Uniform traversals then had a median of 138 ms for 10 s in one run, and 14 in another, against 4. I expected
a hand-over to a cold copy. But the misses were on the *other* nodes, and ended just when the returned one had filled its disk. It had taken over, by moves, the partitions that its disk still held,
while it told proxies to pass the whole node over (P8a). So their reads went to standbys, and one cold partition of 128 slows over half of all traversals. Offers to lead already waited for that
state to end, and now moves do too (`WarmingNodeTest`). The worst median was then 8 ms, against 6 before the return, in one run.

## After an outage of the bucket, and beyond its cap

A read that a node shed asked again for 0.7 s, if it was among a thread's first 32 in that time. So in a lasting overload 45 a second were refused late. Now all that are shed count, and beyond 32 none waits.

A job that the bucket fails halves its kind's slots, and they come back one a second (`JobSlots`). The refusals that this is meant to prevent were never reproduced, so its gain is not measured.
