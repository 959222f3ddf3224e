# Restarting everything under load

All runs were on a 32-core virtual machine with a load average of 30 to 60, whose speed changed by up to half within minutes. They are single runs, with the start-up cache.
[The second look](#profiling-only-what-is-hot) is at the end, with the latest figures.

**The falling thresholds and the proxy's later yielding are [a patch](restart-compilers.patch), and not in the product.** The first writes HotSpot's private variables and assumes their width, so another
JVM could end the process or have a neighbouring flag changed. That is too much risk for a gain which is near the noise and still misses the aim. The second breaks what `CompilerPriorityTest` holds every server to, and was only measured
together with the first. Tried alone later, it gained nothing. Every "after" and "as built" below includes both, and what remains was not measured without them.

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

## Profiling only what is hot

**A restart under load now takes about 29 s in place of 37, in a shape that leaves little to spare. The aim of 10 s is still missed.**

This look had six cores of a 32-core Xeon virtual machine with a load average of 100 to 150, so it is scaled down. The servers had five cores and the load one. A warm cluster kept 3.7 to 4.3 of
the five busy. One cluster was killed again and again under one unbroken load, and each `up` took other flags. The same flags differed by up to 8 s from one restart to the next.

```sh
./keystone bench churn --size 0.5 --nodes 4 --up=--disk-cache=1g --server-cores 3-7 --load-cores 8 --warmup 20 --seed 6505 \
    --rate 2000 --seconds 171 --at 3:kill:all --at 4:up --at 45:kill:all --at 46:up --at 87:kill:all --at 88:up --at 129:kill:all --at 130:up
```

Do not use `--at 3-4:kill:all` for this. It runs `up` once for each process, and the eight needless ones took 2 s each, on the servers' cores.

### The account, before

| Seconds after `up` began | What happened | Seconds of CPU |
|---|---|---|
| 0 to 6 | Nine JVMs start. A node's replay of its log is 0.3 s of that | Main threads 8, C1 5, C2 4 |
| 6 to 7 | Comparing logs, the election and registering take 1.2 s | |
| 7 to 12 | Caches refill, and held flushes run. The first statements take up to 7 s | Blob clients, disk caches and flushes 5, loops 9, C1 8, C2 4 |
| 12 to 25 | Service rises from a third of the load to all of it | Loops 26, C2 18, C1 9 |
| 25 to 37 | The clients' backlog drains. The benchmark keeps a request for 5 s | C2 still takes 1.5 cores |

The cores are full throughout. In 36 s the compilers took 67 s, and **the members' C2 alone took 18, for loops that used 6.**

A restart with C1 alone served the whole load from about the 10th second, and was normal in the 15th. So the trouble is not that optimized code comes late. It is the code that runs meanwhile, which
counts every branch and call, and the optimizing of thousands of methods that hardly matter.

### The change

HotSpot has a tier of C1 code without profiling, but uses it only while C2's queue is long, which at a start it is not. JDK 25 has one more way in. A method that the start-up cache has seen compiled starts in
that tier, and is profiled only at `Tier2ProfileDelayFactor` times the usual count, and only while C2's queue is short.

We had turned that off, since the rehearsal's profiles set off compiling. So the rehearsal now compiles every method at its first call, and takes no profile (`jvm/rehearsal.options`). The cache is then just
a list of 32,000 methods. It covers 85% of what a node compiles in `churn`, whose statements it never runs. Most of the rest are lambdas. Members, nodes and the blob service use it (`jvm/staged.options`).

"Normal" is the second from which the median stays under 200 ms. Failures include those of the outage itself. The rows of one cluster took turns.

| Cluster | Flags | `up`, s | No request that was due fails from, s | Normal from, s | Failed |
|---|---|---|---|---|---|
| 1 | Before | 7.1 | 19 | Over 33 | 37,500 |
| | C1 alone, as a bound | 7.9 | 5 | 15 | 16,029 |
| | C1 alone in members and the blob service | 7.0 | 12 | 31 | 24,511 |
| | The nodes' thresholds in those | 7.6 | 22 | Over 33 | 31,681 |
| 2 | Every role staged, with factors of 250, 40 and 250 | 8.0, 7.8, 7.5 | 8, 9, 7 | 22, 22, 22 | 22,555, 23,393, 19,122 |
| 3 | Every role staged, at 50 | 6.8 | 7 | 28 | 18,818 |
| | All but the proxy | 7.8 | 10 | 27 | 23,786 |
| | The proxy too, optimized after 30,000 calls | 8.8 | 13 | 30 | 26,217 |
| 4 | **Before** | 7.9, 9.4 | 19, 16 | **36, 38** | 36,537, 38,909 |
| | **As built:** all but the proxy, at 50 | 9.3, 7.8 | 14, 22 | **28, 30** | 28,696, 41,129 |
| 5 | As built, and the proxy's C2 at the usual priority | 6.8 | 13 | 29 | 29,760 |
| | As built, and the proxy staged, optimized after 20,000 | 7.8 | 12 | 25 | 25,002 |
| | Both | 7.3, 7.3 | 15, 12 | 26, 29 | 27,600, 27,649 |

The members' C2 now takes 2.5 s. The second restart as built had five bad seconds from the 16th on, which were not traced. Cluster 2 also optimized nodes' methods after 5,000 calls, not 30,000.

### What it costs

A method can now be optimized before one that it calls has been profiled. So processes with and without the flags shared one cluster at 4,000 a second, and their loops' CPU was compared in the last 60 s of 100.

| | Without | Staged |
|---|---|---|
| Nodes' core loops, two runs with the sides swapped, s | 32.0, 34.2 | 32.0, 34.7 |
| A proxy's loops, which are optimized after 3,000 calls | 25.8, 21.4 | 28.5, 22.9 |
| The same after 15,000 | 21.4 | 22.3 |

**So proxies are not staged,** though that would take about 3 s more off a restart. The main job comes first. The members' loops take about 0.1 cores more in all, in their first minute at least. The peak, and a leader of a wide
cluster, were not measured. The cache grows from 106 to 134 MB, and takes 28 s to record on six cores and 38 on one.

### Admitting less

The concurrency limit does run away in a restart. Its first waits are a cold crowd's, it takes them for the least, and so it soon admits every connection. No queue then stands, so it never probes, and the excess waits in the clients.
I expected that to be the largest part. Before building a cure, I measured the most that one could give, with `--max-running 48`. Members were not staged in these runs, by a mistake in the flags' order.

| | No request fails from, s | Normal from, s | Failed |
|---|---|---|---|
| The limit as it is | Over 31, 14 | Over 31, over 31 | 50,959, 32,612 |
| 48 at once on each loop | 30, 26 | 22, 19 | 73,893, 58,902 |

Answers are quick sooner, but only because the backlog is refused. Refusals take the proxy's CPU and batches shrink, so it served about 500 traversals a second where it had served 1,500. About 60% more requests failed,
and they went on failing for longer. **So admission is unchanged.**

### What else failed

| Idea | Result |
|---|---|
| Leave the interpreter after 1,024 calls, not 256 | C1 takes 4.8 s in place of 8.0 in an idle start, but under load 32,125 and 40,057 failed, against 21,583 and 24,708 |
| Less inlining in C1 | A seventh off its time, and no gain that showed |
| Record the cache with `-AOTReplayTraining`, as before | The list is silently left out |
| Record it with the default `TypeProfileLevel` | Servers silently ignore the whole cache. `StartUpCacheTest` now catches both |

### The fault tests

Each ran once, unchanged, as built and with the cache. **They had six cores, where the runs that failed had three or four,** and the earlier flags were not run beside them. So they do not show that this change is what made them pass.

| Run | Result |
|---|---|
| The outside checker's `failover`, seed 707 | Held, with AVL1. It served 7.7 s after everything was killed |
| `power`, seed 310554 | Held. 7.5 s |
| `teams`, seed 310554 | Held. 9.4 s |
| `verify --seed 9101 --cold --copies --imports --rate 400 --seconds 240` | All 29 checks passed, with `AVAILABLE` in 6,756 |
| `StarvedStartTest`, on its one core | **Still late** |
| `access`, `ledger-crash`, `unique` and `unique-hard` | Not run |

A run with 4,000 a second on six cores and three proxies, in which only some processes were staged, was overloaded by its warm-up and lost 49,014 requests. It is the second run of the table of costs, whose last 60 s were calm.

### What is left

Starting nine JVMs takes 7 of the 10 s on five cores, before any request. Its profile is flat: the largest parts of a node's 0.8 s in the main thread are picocli, preloading and the log, at 0.12 to 0.3 s each. Then C1 compiles
9,000 methods on each node, for 4 s. On one core, `up` took 24 s with every role staged, against 27 beside it, where `StarvedStartTest` allows 15. Only compiled code in the cache would remove that, and JDK 25 cannot keep it.
