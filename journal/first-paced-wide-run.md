# Pacing did not cure the wide cluster

The first run of 11f2db04 on many machines, made to answer [these questions](many-machines.md#what-only-96-machines-can-answer). **No rate held**, and no
answer was wrong in over 4 million.

## The set-up

`bench machines` with its default shape and the seed 80231: 96 storage machines of 2 cores, 12 proxies of 4, 3 members of 4, 12 blob services of 2 and
4 generators of 8, with 2,048 connections each. They are virtual machines that tunnel their packets, with round trips of at least 2 ms, and their processors
differ. Their hosts withheld 5 to 12% of the storage machines' time, and about half of it on the worst. Loading 512 million vertices and 5.8 billion edges
(187 GB) took 113 s, and settling 110 s. Every step worked at the first attempt, and the whole took 20 minutes.

Each row is one run of 20 or 30 s, in the order given. The rows of 22c4b910 are from an earlier day's machines, so only large differences mean anything.

| Run | Offered | Traversals' p50, p99, ms | Writes' p99 | Refused | µs: storage, proxy, directory | Syncs a write |
|---|---|---|---|---|---|---|
| `churn` | 9,600 | 15, 65 | 96 | 0 | 3,386, 879, 135 | 4.7 |
| `recent` | 9,600 | 16, 69 | 81 | 0 | 2,481, 805, 141 | 4.5 |
| `recent` | 19,200 | 32, 112 | 123 | 0 | 1,505, 530, 68 | 2.5 |
| `churn` | 19,200 | 27, 192 | 187 | 0.6% | 1,533, 494, 55 | 2.3 |
| `recent` | 28,800 | 46, miss | miss | 1.3% | 1,106, 432, 45 | 1.9 |
| `recent`, disturbed by `top` and by commands on every machine | 19,200 | 32, miss | miss | 1.1% | 1,457, 529, 76 | 2.5 |
| `recent`, with the proxies' period forced to 3 ms | 19,200 | 33, 140 | 149 | 0 | 1,162, 459, 58 | 1.7 |
| The same | 28,800 | 46, miss | miss | 3.7% | 910, 376, 39 | 1.2 |
| 22c4b910, `churn` | 4,800 | 15, 82 | 89 | | 10,691, 1,385 | |
| 22c4b910, `recent` | 9,600 | 13, 48 | 61 | | 2,243, 823, 127 | 4.7 |
| 22c4b910, `recent` | 19,200 | 32, 122 | 121 | | 1,668, 569, 66 | |
| 22c4b910, `recent` | 28,800 | Not served | | | | |

| The floor, the median sender of 12 | Held for | Socket writes each | p50, p99, ms |
|---|---|---|---|
| 9,600 | | 8.7 | 11, 34 |
| 19,200 | | 8.4 | 14, 42 |
| 19,200 | 4 ms | 6.4 | 19, 46 |
| 38,400 | 4 ms | 4.4 | 29, 58 |

## What it showed

1. **The pacer hardly engages.** At 19,200 a second the twelve proxies' periods were 0 to 1.25 ms, where the simulator settles on about 3. So `recent` costs
   what it did, and a write still takes 4.5 syncs at 9,600. The likely cause is in the rule: a proxy gets 2,800 requests a second, so it deducts 2.1 ms for
   its first six, and a pool that reuses its warmest connections shows it little idle time. That was reasoned, not measured.
2. **A longer period is not the cure by itself.** I expected it to be. Forced to 3 ms, by a patched jar on restarted proxies, it saved a fifth of the CPU and a
   third of the syncs, and left the latency no better.
3. **Healthy nodes are benched all the time:** 414 times in 16 minutes with no fault injected, 348 of them for answering late, on 83 nodes. Two nodes account
   for 98. 22c4b910 had 79 in ten minutes. [Judging lapses by share](wide-directory.md) no longer suspends benching in a wide cluster, and probably made this
   worse. Even in `recent`, 1 to 3 moves completed a second.
4. **`recent` was never quiet.** Nodes made 1,500 to 3,400 blob requests a second with almost no flushes. The disk cache holds 3 GB of a node's 5.7, so this
   may be the warming that follows each benching and move. It was not traced, and is the first thing to look at: the tail may be cold reads.
5. **The leader changed seven times in the first four minutes,** while the graph loaded and settled. Each time a member found it 24 to 46 ms slow against a margin
   of about 18. It did not change under the workloads.
6. **`churn` is no longer ruined by expiry.** It served 19,100 a second, where 4,800 had cost seven times the storage CPU for each. But an index build took 76 s,
   and moves were up to 37 s old, so the verdict's 20 s fails it.
7. **No machine was full.** Proxies were 42 to 55% busy and storage machines 36 to 49%, with the tunnel's own processes taking more than Keystone's loops on the
   storage machines that were sampled. At 28,800 the proxies refuse as overloaded all the same.
8. Relays carried 3 to 15% of the reads under `auto`. They were not compared with `never`.

## A mistake in the method

`sum` counts the kernel's TCP segments, and on these machines the tunnel's own connections are among them. The generators sent 6.2 to 6.8 for each traversal,
for 1.76 requests. So its 170 for a traversal at 9,600 (proxies, nodes and members) cannot be compared with the 42 that were counted before. Count the packets
of the one interface that the cluster uses.
