# Where a commit's time goes

## The problem

On 48 machines the commit took 14 ms even in quick writes, and 22 to 33% of slow writes' time. The aim was 1.5 times two bare round trips. The least round trip there was 3 ms.

All figures from real processes are from three cores of a virtual machine that other work loaded heavily, often past its 32 cores. They are single runs unless two are given. **Nothing here was measured on many machines.**

## The account

`bench directory` now times the whole wait for a commit. At first its stand-ins hid the largest hold: each prepare took exactly 2 ms after a tick's reply, so commits came in step with the ticks.
With 24 proxies, and a private patch that delayed every write by 2 ms, the old code's median was 14.1 ms, as on the machines. The parts are by arithmetic, and the last is what remains.

| Part | ms | |
|---|---|---|
| Two round trips | 8.1 | |
| Waiting for the proxy's next tick, every 6 ms | 3.0 | Now 1.5 |
| Waiting for the leader's next entry, every 1.5 ms | 0.75 | All proxies already shared each entry |
| The proxy sleeps, deaf to the reply | 0.5 | A real proxy adds 0.5 each way for a write on another loop than its first |
| A sync, and nine wake-ups in the members | 1.7 | Now seven wake-ups. JRaft already overlapped the leader's sync with its followers' |

So the same arithmetic now gives 12.2 ms, which is just the aim. I could not measure that: while I tried, the machine's load rose from 30 to 130, and the same build gave 14.6 and 19.1 ms.

## Hand-offs

JRaft's `apply` wakes a thread that batches entries, which wakes one for each follower, which wakes the loop to send. `Proposer` runs all of that on the loop. It calls one private method of JRaft's, which
[an earlier try](directory-cost.md) had not done, and that try gained 3%. With one unpaced proxy and 300 commits a second, in turns:

| | A commit's tick, p50, ms | The leader's cores |
|---|---|---|
| Before | 1.37, 1.27 | 0.35, 0.31 |
| `Proposer` | 1.06, 0.88 | 0.28, 0.24 |

A follower woke its applying thread before it acknowledged each entry. It now applies eight at a time, or at a heartbeat. Three builds ran side by side, twice, with one paced proxy and 3,600 commits a second.
They starved each other, so only the CPU means anything.

| | Cores of all three members |
|---|---|
| Before | 0.89, 0.90 |
| `Proposer` | 0.83, 0.92 |
| And followers apply only at heartbeats | 0.74, 0.71 |

Among 24 proxies a heartbeat's entries would take about 1.5 ms together, and hold up the answers of T4. Hence the eight, which was not measured apart. The sync is now the largest part of a follower.

Up to three entries could be in flight. An [earlier wide run](half-cause.md) logged 327 a second at best, where one in 1.5 ms is 667, so I infer that this limit held commits back. It is now 16. With a round trip of 3.6 ms it did not bind, and made no difference.

## The gap between ticks

Both lanes had one gap, which grows with the proxies and the round trip. But reads that start early hide most of a version's wait, and nothing hides a commit's. Commits now leave in every period, up to 8,000 ticks a second
from all proxies together. From about 70 proxies on, nothing changes. This is `simulate --packets 48 192 24 N`:

| µs a packet | Gap | The leader's packets a second | Traversals' p50, p99 | Writes' |
|---|---|---|---|---|
| 110 | Shared | 11,080 | 9.3, 18.8 | 18.5, 23.9 |
| 110 | **Their own** | 13,112 | 9.3, 18.8 | 17.8, 22.8 |
| 220, which fills the leader's network | Shared | 9,122 | 25.3, 54.4 | 45.9, 67.6 |
| 220 | **Their own** | 9,134 | 25.3, 55.2 | 45.6, 67.5 |

My first version took the earlier of two times, each on a grid of its own, and so ticked on both grids. On real processes a halved gap was *slower* in both of two runs, by about 2.5 ms. The stand-ins and the members shared three full cores, and the machine's load
was rising, so that says only that more ticks need spare cores.

## Not built

| Idea | Why not |
|---|---|
| Followers answer the proxy | It saves one leg of four, about 2 ms. But the leader must then give no version that lacks an entry which a follower may have acknowledged (T2). Among many proxies one is always in flight, so every version would wait up to a round trip and a sync longer, and share the commits' tail. The outcome also depends on the fence version as of that entry, which a follower has yet to apply. This was reasoned, and not tried |
| Versions only from the replies to commits | It more than halves the packets, and also puts the disks' tail into every read |
| The loop applies an entry as soon as it sees the quorum | It saves two wake-ups more. But the loop would run ahead of JRaft's applied index, by which that names its snapshots |
| Only the first compiler for members | The compiler is 15 to 28% of a member's samples even after a minute. But side by side the three took 0.44 cores without the second, and 0.33 with it |
| A lone proxy commits in every period again | 1.5 ms for twice the entries, which are most of the directory's cost there |

## The leader's collector

Members used the serial collector. The log keeps 10 to 20 s of entries in memory, so they reach the old generation and die there, at 0.4 to 0.6 MB a second among 24 proxies. That fills a heap of 1 GB within the hour.
With a small heap to bring it on, the full collection stopped the leader for 77 ms, with only 41 MB live. That is longer than its followers wait on quiet machines. I do not know that it caused any election that we have seen.

Members now use G1. Young pauses were alike within the noise: a median of 3.3 and 6.3 ms, against 4.0 and 5.6.

## Ticks first, and bounded queues

`TicksFirst` gives the nodes' messages a slice of each turn (T12). It changes nothing until a burst has taken 250 µs. Its gain on real processes was not measured. Applying a benching still comes before later commits, since they are in one log.

`Relay` now drops what arrives while 16 MiB wait. A run of `bench directory` with 1,000 nodes and 200 proxies, on 11 busy cores, collapsed: the stand-ins' own collector stood still for 22 s. No member ran out of its 1 GB.
It showed that each confirmation of an expired session searched a list of them, which was 77% of the loop, so that more sessions expired. That is now a lookup, and was not measured again. The confirmations are still one for each session and partition.
**The aim of 0.25 cores for that shape was not measured.**

## The balancer

A plan read each of 16,384 placements about five times, and missed the cache for each. `Layout` keeps their targets, as lists that partitions share, and reads only the placements that have changed. The plans are the same.
With 48 nodes that lapse and are benched, its thread took 0.15 cores before and 0.045 after, scaled from the samples of one profile each.

A node's return is still one `AddCopy` for each partition, for [the earlier reason](leader-loop.md#what-was-not-built).
