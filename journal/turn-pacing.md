# Holding busy loops back: no gain

Longer periods did gain later: see [pacing.md](pacing.md).

## The problem

A profile of `fraud` at 9,000 traversals a second showed the event loops mostly in the kernel. Sending, `epoll_wait`, receiving and
wake-ups were 50% of the proxy's loops, 54% of the storage nodes' core loops and 15% of their read loops. The proxy's three loops
switched context 17,500 times a second.

## What was tried

A loop that had carried over 15,000 messages a second slept at the end of each turn, until a least gap had passed since it last woke. The
estimate was that batches would grow enough to save 14% of the cluster's CPU, for about 2 ms of latency.

Measured at 12,000 traversals a second on seven cores of a virtual machine, 15 s each after 27 s of warm-up, one run of each in this order:

| Least gap | CPU a traversal, µs | Traversals' p50, ms | p99 |
|---|---|---|---|
| None | 389 | 6.3 | 23.3 |
| 500 µs | 387 | 6.5 | 29.8 |
| 1,000 µs | 382 | 7.0 | 23.6 |
| 250 µs | 338 | 4.8 | 18.2 |

The last row is most likely the machine: the shortest gap cannot save more than the longer ones. The estimate was wrong, probably because
queries already leave in waves, one for each tick, so a turn's batch is set by the tick and not by the loop. The twenty lines were
dropped and not kept runnable.

Thread counts and collectors were tried too, offering 24,000 a second to 8 cores, and none held it. Alone on the machine, the defaults
(two read loops a node, four proxy loops) served 18,238 a second, and one and three loops served 17,254. The other runs shared the
machine in pairs, and ranged from 10,715 to 17,413 with no pattern that stood out of the noise, except that two proxy loops are too few.

## What is left

The rest of the profile is flat. About 40% of a read loop is waiting for memory, even with prefetching. The gains that remain are in
doing less: fewer messages for each commit, and fewer hops back to the proxy.
