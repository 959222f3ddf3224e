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

## Measurements of release 0.1.0

| Cluster | Machine | `up` returns after |
|---|---|---|
| New and empty, 16,384 partitions. It then idles at 6% of a core a storage node | 8 cores | 3.2 s |
| 10,000 vertices in 1,024 partitions, after `kill -9` of every process | 2 cores | 5.9 to 7.5 s in three runs; 6.6 to 8.2 s on a slower machine |
| The same, without the start-up cache | 2 cores | 9.4 to 10.7 s; 12.5 to 14.2 s |
