# The seconds after a zone is lost

## The problem

On 96 machines, at beb79eaf, cutting off a zone gave four bad seconds where two are allowed. In the worst, the p99 was 1.0 s for traversals and 2.2 s for writes. No request was refused.
The simulator's lost zones had cost under 100 ms, but they were lost from quiet clusters. Here about five nodes of the other zones were benched already, for their hosts' noise.

| Seconds after the nodes were cut off | What the logs show |
|---|---|
| 0.1 to 0.4 | All of the zone's nodes that were not benched yet are benched |
| 1.0 | Reads end that had spent exactly 1,000 ms before their hedge, which is the time after which any read is repeated |
| 2.0 | The leader suspects the zone. Slow writes until then had waited 1.3 to 1.4 s for their primaries |
| 1 to 6 | Slow reads wait 0.7 to 1.1 s for the bucket, which gives up to 4.5 GB a second, about its cap |

## What changed

| Fault | Cure | Its test |
|---|---|---|
| A set that has lost one node to a benching cannot spare another, so its writes wait until the lost node is *suspected*. The leader took 2 s for that, as one that is short of cores does (P10d) | A benched node does not get the 2 s. Its peers have found it late, which the leader's shortage does not explain | `LostZoneTest`: suspected within 1 s |
| A read was hedged only if each of its vertices had a healthy replica. But a node counts as slow for up to 16 s after its last lapse | A slow replica that is answering in time will do, once the first is both late and slow (R9) | `ReadRouterTest`: answered within 100 ms |
| Over an eighth of the nodes could count as slow only if *all* were in one zone. Beside one noisy node elsewhere, 21 of the zone's 32 stayed merely late, and their reads' hedges were rationed. Hedges were 4.9% of reads, against a ration of 5 | A zone may be slow beside fewer than an eighth elsewhere | `HealthMonitorTest` |

We first blamed the ration for the reads of 1,000 ms. But it serves the oldest first, and those were the oldest. All three causes were read from logs, counters and code, and **no cure has run on many machines.** The wait for the bucket stays, so the target may still be missed.

## The bad seconds after a machine was lost

The same run had four seconds with a p99 of 0.4 to 1.0 s, from 5 s after a storage machine was killed. They seem unrelated to it, and came before its repair began. The median hardly moved, and reads and writes suffered alike, as when one or two proxies of 48 fall behind.
Two proxies' hosts withheld two of their cores just then, and their loops stood still for 0.8 s in a second. The leader steered clients from them only 4 s later (P17). It already steered from eight others, which is the most that it may. Nothing was changed.
