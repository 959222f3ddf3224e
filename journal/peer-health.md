# One measure of a peer's health

## The problem

Release 0.1.0 coped with silence and not with slowness. The figure that showed it came with the design: on 12 storage machines, one node that sent
everything 60 ms late took the median traversal from 14 to 72 ms, for as long as it lasted. Reads were hedged only after a probe had gone unanswered
for 8 ms, and a node that streams late answers is never silent. Replication and the directory each had another idea of "late": 10, 25, 30, 40, 60 or 150 ms.

## What was built

`HealthMonitor` judges a group of peers that do the same work. [slow-peers.md](../docs/protocol/slow-peers.md#late-and-slow) has its rules. The choices behind them:

| Choice | Instead of | Why |
|---|---|---|
| The age of the oldest unanswered request, and the latest round trip | A percentile of round trips | A percentile needs answers, so it sees a pause only when the pause is over. The age sees it within one review, 2 ms for reads |
| Twice the median peer's delay, plus a margin | A fixed time | A busy 2-core machine and a wide network both make every peer slow. Acting on that only adds load |
| One margin for each user | One for all | The margin is the lateness that is not worth acting on. A hedge costs one message, so reads use 6 ms. Benching costs an epoch, so replication uses 25 |
| Two states, late and slow | One | A young collection makes a node late for 10 to 30 ms. That deserves a hedge, but not half a second out of use |
| A clock that stops while the judge's own loop does | The wall clock | After its own pause a process finds every answer overdue, with the answers unread in its sockets |
| Requests are numbered and settled in order | A timer for each request | An answer settles everything before it, so the cost is one ring buffer for each peer |

Ordered settling needs a node to answer every read at once. A read that must wait for a disk or a blob is now answered with `SetAside` first (R9).
That also replaced the probe after silence, and tells admission which statements no longer need a core.

A peer that had never answered once counted in the median with the age of its first request. In a cluster that was slow everywhere, one new peer then made a node with few others accuse
them all, and it was benched for that. The simulated trial found it only when another change moved its seed. Such a peer may now raise the median, but not lower it.

## Where it departs from the design

The design wants a late node to be late for the whole proxy. Each loop has its own monitor instead. A loop finds out for itself within a few
milliseconds, and nothing is shared between threads. The cost is that each loop pays one hedged request at the onset.

## Reads to a cold standby

With 15% in memory, a standby that is given all of a busy node's reads becomes late in its turn. `StandbyLimit` bounds the targets that are out at
standbys, and doubles the bound every 50 ms. Two versions of it were wrong, and the simulated tests of the read router caught both:

- Waiting requests were moved only at the monitor's reviews. A burst then took 32 ms where the test allows 20. They are now moved whenever a standby answers.
- Moving them whenever any request ended made each cancelled hedge start another: 2,161 keys were asked where the test allows 100.

A third mistake showed only on real processes, with one proxy cut off from one node: p99 was over a second for the first two seconds. A read that turns
out cold at a standby is also sent back to its primary, as a last resort that is never hedged. But that split the request, the standby answered the warm
piece first, and so cancelled the request that would have answered the cold one. The piece at the silent primary then waited out its second of patience.
It is now a last resort only while the standby still has the request.

## Writes when one proxy is cut off

If only one proxy cannot reach a node, nobody else finds the node slow, so it is never benched, and that proxy's writes waited for the whole cut. I
considered letting a proxy's word bench a node. That lets one bad link move primaries for everyone, and a proxy that is cut off from a zone could
bench a third of the cluster. Relaying through a backup (R10) changes no shared state, and repeats are safe already (W3). In the simulator, with 24
nodes, the worst second's p99 for writes during such a cut is 29.8 ms, against 29 quiet.

## What it replaced

The probe after silence and its leniency, the easing in of new nodes, the recall of reads, and `SlowReplicas`' lag and shunning. The easing in was
deleted without a measurement of its own; the restart row of [the slow-machine results](../docs/failures.md) is what checks it.

## The heuristics that remain

[Patience](noisy-machines.md) has since replaced number 9. These were all that dealt with slow, absent and returning machines, other than the directory's leader. Queues and admission are in [flow-control.md](flow-control.md).

| | Heuristic | Why it stays |
|---|---|---|
| 1 | `HealthMonitor`: late beside the median, and slow once that adds up | The measure itself |
| 2 | `Hold`: out for longer with each relapse, and only a few at once | Faults that come and go |
| 3 | `HedgeBudget` | Without it, an overload hedges itself deeper |
| 4 | `StandbyLimit` | [A collapse](cold-collapse.md) wherever standbys are cold, as they are without a disk cache |
| 5 | A read that is cold at a standby is also sent to its late primary | The same clusters, and cold queries everywhere |
| 6 | A standby waits 100 ms before it fetches a footer | The same. Warm hops no longer meet it where there is a disk cache |
| 7 | A request's second of patience | Lost requests |
| 8 | Benching on two witnesses, or one after 300 ms or in a failing zone | [Measured without the last](benching.md#what-is-open): 6 of 32 seeds miss |
| 9 | A node must stand out from the cluster's noise | Busy machines |
| 10 | No quick benching onto a warming successor | Restarts |
| 11 | Parting a late link, unless many are late | Loss, and a cut between two nodes |
| 12 | Removal or resignation after 600 ms, and 30 s of distrust after the latter | What benching has no room for |
| 13 | The bounds on waiting for warmth | A copy that never warms |
| 14 | Probing blob endpoints | [silent-endpoint.md](silent-endpoint.md) |

Gone since the first list: three waits before a hand-over (5 s, none after a stall of under a second, and 4 to 30 s by size), the warm-up's rounds, the zones' exception for late links, and the alternation after a refused hedge.
Numbers 4 to 6 could become one, a standby that says what it lacks, but that needs runs without a disk cache, which were not made.
