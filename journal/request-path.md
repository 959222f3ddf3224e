# The proxy's request path

The aim was 70 µs of the proxy's CPU for a traversal and its writes, from about 200. **It was missed.** The [compiler's flags](collector.md#the-flags-a-third-time)
gave 15%, and the changes here a few percent more. Figures are measured, on a 32-core Intel Xeon virtual machine whose load average was 20 to 150.

## The measure

Runs in turn differed by a third, and proxies side by side under an open load were overloaded. What worked was *waves*. Each variant was a proxy with one loop and a period
forced to 3 ms, on one cluster of four nodes with `churn`'s graph at size 1. A client sent 300 of `recent`'s requests to one, waited for all, and sent the same reads to the
next. The loops' CPU came from `schedstat`. Ratios then repeated within 2%, but only between proxies of the same age: one that had served 160,000 traversals still spent
11 µs in code that C2 had not compiled, and one that had served twice as many spent 4.

## Where the time goes

`churn` at 9,000 a second on four loops, before any change. A traversal made 2.6 hops and 4.8 requests, and 38 KB were allocated for it.

| | µs |
|---|---|
| System calls: sending, receiving, polling and sleeping | 45 |
| The executor's steps | 43 |
| Starting reads: rights, routing, encoding | 25 |
| Switching fibers | About 20 |
| Prepares, commits and outcomes | About 20 |
| Bolt's decoding and encoding | About 15 |
| Taking replies | 13 |
| Sessions, transactions, Netty, ticks, timers and the collector | About 48 |
| **In all** | **229** |

No method of ours took over 1%. The hottest lines were the first to touch an object after a wait.

**The roofline.** On this machine a load that misses the second-level cache took 60 to 180 ns, reading the clock 42 ns, and allocating 38 KB 9 µs, or 6 into a young
generation that fits that cache. Answering the clients' 1.76 requests took 35 µs in the kernel, which is more than the whole of the skeleton's proxy took where
[it was measured](pacing.md). The skeleton was not run here. So 70 µs would have left about 25 for everything in Java, which took 180.

## What was tried

| Change | Its own gain |
|---|---|
| Wake a statement once for each hop, not for each node's reply, and never for a version that it is not waiting for. Read the clock less | About 4 µs of 160, by the profile |
| New Bolt buffers for each burst, keys encoded once, and receive buffers of at least 4 KB | About 2 µs by the profile, and nothing in waves: 166.6 against 167.4. An idle connection no longer holds two buffers |
| Prepare a pipeline's steps once, leave out the idle ones, and use no streams for a few rows | Not measured. What it removed was about 2% of the profile in `churn`, and 2 to 3% in `bench wide` |
| Write to the client at once, while its connection is in the cache ([the patch](flush-at-once.patch)) | **2% worse**, with 40% more switches of thread. Not kept |
| Run statements of the same text one after another, tried by sorting the client's waves | 2% at most. Not built |

The first two together could not be told from the unchanged proxy in waves, since that one was older.

## What was not built

- **Pooled state for plans.** All allocation costs 9 µs, and pooled objects would be out of the cache when they were taken, where new ones are prefetched.
- **No fiber for a short statement.** It would need a second executor, or every step rewritten to return when it waits, for about 15 µs.
- **Encoding a read's description once.** A hop asks 1.8 nodes, and over half of the cost was the expiry's map.

Halving the proxy's CPU would take halving the code that a statement runs through. That is rights, quotas, memory accounts, replays, speculation and hedging, none
of which stands out in the profile.

## Other workloads

With 16 clients that wait for their answers, nothing is paced. `bench wide`'s three workloads then took 980 to 1,200 µs in the proxy, 1,440 to 2,270 in the nodes and
400 to 640 in the directory, on that crowded machine and without Neo4j beside them. Sockets and wake-ups were 28% of the proxy, and the executor with its reads 32%. Counting
values' memory was 3%. On a node, a quarter went to index lookups that visit all 1,024 partitions, and a tenth to ticks that do the same.

One short run of `payments` with `--clients 16 --managed` took 1.46 of Neo4j's CPU, where the aim is 0.5. It had 4,000 requests, so both systems were still compiling.

## The load generator

Against a stand-in that answered after 10 ms, it held 12,000 traversals a second with a p99 of 10.7 ms. Offered 24,000, it got 20,011 answers on 0.95 of its four cores.
The stand-in's one thread seems to have been full, since its answers then took 28 ms. So the generator has the CPU for 24,000. But its 1,024 connections carry that rate
only while the mean latency of all requests is under 24 ms.
