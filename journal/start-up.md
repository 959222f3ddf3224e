# Restarting eight JVMs on two cores

## The problem

A small cluster must serve again within 10 s of `kill -9` of every process. On 32 cores it took about 4 s even with 16,384 partitions.
On a two-core machine it took 8.2 to 11.5 s, and the first query took 1.7 s more. The protocol was not the cause: recovery is a few round
trips. Thread CPU after one restart, summed over the eight processes, was 6.1 s in main threads, 5.0 s in the C2 compiler and 3.8 s in C1.

## What was tried

Measured on two-core virtual machines (AMD EPYC): `up` after killing every process of a 1,024-partition cluster with 10,000 vertices.
The machines differ by about 20%, so ranges are over machines.

| Setting | Restart, s | Runs |
|---|---|---|
| Defaults | 8.2 to 11.5 | 7 |
| C1 only | 5.9 | 1 |
| Without compact object headers (to use the JDK's own archive) | 10.5 | 1 |
| The ahead-of-time cache | 6.3 to 8.8 | 9 |
| The cache, without linked classes | 8.6 | 1 |
| The cache, and C2's thresholds raised ten times | 5.3 to 8.1 | 7 |
| The same, ignoring the cache's method profiles | 4.5 to 6.9 | 7 |
| The same, and C1's thresholds raised five times | **4.2 to 5.6** | 7 |

## Wrong guesses

- That class loading was most of it. The cache alone saved only about 2 s. It loads all 10,000 recorded classes in every process,
  whichever role that is, and its method profiles make the compilers start sooner, on code that will not run again.
- That the first measurements could be trusted. They were taken beside a machine-wide load of 190, and showed no gain at all.

## The choice

At first, the cache and all the raised thresholds. C1 alone is as quick to start but gives up the optimised code that the main job needs. Under load,
a method that runs once for each query still reaches C2 within seconds. The build pays about 9 s on two cores to record the cache;
`KEYSTONE_NO_CACHE=1` skips that, and a missing or stale cache is ignored.

Whether the raised thresholds cost throughput was checked at 12,000 traversals a second on seven cores, after 27 s of warm-up: 415 µs of
CPU a traversal with the JVM's own C2 thresholds, and 338 to 389 µs with ours. One run of the first, so this shows only that no loss
stood out of the noise.

## C2's thresholds went back

That check was too noisy to see a real loss. The importer showed it first: its threads all run the same loops, and fight over the profiling
counters for as long as those stay in C1's code. Code that runs a few hundred times a second, such as most of the directory, hardly ever
left it. Alternating runs on one 8-core virtual machine, `fraud` at 18,000 a second on 6 cores, and restarts on two of its cores:

| C2's thresholds | CPU a traversal, µs | The directory's cores | Restart, s |
|---|---|---|---|
| Raised ten times | 242, 240 | 0.49, 0.48 | 3.9, 3.8, 3.9 |
| **The JVM's own** | 214, 231 | 0.27, 0.33 | 5.8, 6.7, 5.8 |

The main job comes first, and the restart is still inside its 10 s. C1's thresholds stay raised.

## Preloading

Proxies and storage nodes [resolve their classes](fair-shares.md#the-first-flood) before they serve. Side by side on two cores each, a
restart took 5.9 to 7.5 s with that and 5.7 to 6.9 s without. With no start-up cache it took 9.4 to 10.7 s, against 8.4 to 10.2. Doing it
in the background would save nothing on two cores, and doing it later would undo compiled code under load.

## Where a start's time goes

After a power loss, [a cluster on four busy cores answers late](bugs/found-healed-cluster-refuses.md#answers-after-over-5-s-open). In the independent check of
c5dd9436 (a model), proxies began to listen 10 to 12.3 s after their launch. Each figure here is from one run of that build, on a 32-core virtual machine with a
load average of 70 to 130. So they are CPU times, and rough.

| Seconds of CPU in the 17 s after a power loss, under the check's clients | In all | Main thread | C1 | C2 | The role's loop |
|---|---|---|---|---|---|
| Each of three directory members | 8.7 to 10.3 | 1.1 to 1.2 | 2.0 to 2.3 | 3.6 to 4.0 | 1.2 to 1.7 |
| Each of three storage nodes | 9.3 to 10.2 | 1.9 to 2.6 | 2.1 to 2.3 | 0.9 to 1.0 | 1.5 to 1.8 |

Those six alone would take 14 s of four cores. Proxies were not sampled.

**A wrong guess** was that C2 starves at `SCHED_IDLE`. It was a directory member's busiest thread. This kernel schedules each session as a group, and the check
starts each server in its own, so there the low priority should yield only to threads of the same process.

| Cost | Evidence |
|---|---|
| Code that runs once is optimized, since proxies and members compile at 0.15 of the JVM's thresholds | In a member's first seconds, C2 took 1.6 s, C1 0.9 and the main thread 0.76. The eight packages that C2 compiled most were the JDK's and picocli |
| picocli reads the annotations of all 18 commands | 0.24 to 0.35 s of each main thread. Its 176 classes also load from outside the start-up cache |
| The kernel | 0.5 to 2.1 s of a node's main thread, against 0.1 of a member's. Nodes have huge pages, whose [first touch is slow here](stalls.md#each-change), but I did not test without them |

Two changes were built, and **only the second is in the product.**

The first raises the compilers' thresholds seven times for the JDK's classes alone, with `-XX:CompileCommand=CompileThresholdScaling,java.*::*,7.0` and the same
for `jdk.*`, `sun.*` and picocli. Both sides ran at the same time on the same cores.
In these runs every JVM had the flags, the blob service and the importer too.

| | As it is | The JDK compiled later |
|---|---|---|
| User CPU until 3 s after `up`: a member, the proxy, a node | 5.7, 6.4, 3.5 s | 3.6, 3.4, 2.4 s |
| `churn` at size 0.5 and 1,500 a second: the p99 of the warm-up's three steps | 774, 179, 80 ms | 1,745, 257, 129 ms |
| Its next 40 s: CPU a traversal; p99 | 1,846 µs; 30 ms | 2,064 µs; 106 ms |

So a start is 30 to 46% cheaper, but the first 80 s of load were worse, and those are what clients notice. One noisy pair does not prove that. It has two plausible causes,
though: our methods are optimized before the JDK's that they inline have profiles, and the JVM matches the patterns whenever a counter overflows, which took 92 ms of a
proxy's main thread. The next try should name only what no request runs, such as `jdk.internal.classfile`, and needs a quiet machine.

The second has `Main` build the parser of only the command that is run. It can save at most the 0.3 s above and the compiling that goes with it, which would not
close the issue. It came with [a later look at restarts](bugs/030-d8-slow-after-a-restart.md), which has more figures.

## Measurements of release 0.1.0

| Cluster | Machine | `up` returns after |
|---|---|---|
| New and empty, 16,384 partitions. It then idles at 6% of a core a storage node | 8 cores | 3.2 s |
| 10,000 vertices in 1,024 partitions, after `kill -9` of every process | 2 cores | 5.9 to 7.5 s in three runs; 6.6 to 8.2 s on a slower machine |
| The same, without the start-up cache | 2 cores | 9.4 to 10.7 s; 12.5 to 14.2 s |
