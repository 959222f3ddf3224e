# E5: on busy cores, healthy nodes were benched in turn without end

**Found by** a run of the independent checker of promises (a model), on cores that were 99% busy.

**How it showed.** For two minutes after a heal, some node was benched nearly all the time. With 24 nodes and no fault, there were 88
benchings in about a minute.

**Cause.** The guard against a cluster that is slow everywhere compares a node's complaints with the median node's. One stall draws dozens,
since they are repeated every 8 ms. With many nodes, most have had no stall in the last seconds, so the median is low, and whoever stalls
stands out. In a simulated cluster of 24, in which a random node stands still for 50 to 300 ms twice a second, a node was benched in 59 of 60
turns.

**Fix.** `Lapses` counts the times that any node gave cause. With six in 20 s, and no node behind most of them, a node is benched, or a link
parted, only after 2 s of unbroken complaints (P10c). A failing zone is exempt. In the same simulation no turn has a node benched, and one
that stays late still is.

**On real processes.** The report's load was not recorded, so another was made: 10 nodes with 16,384 partitions, and the client, on 4 cores,
with 8 scanners, an index that is built and dropped in turn, and 40 writes a second. One node was killed, and the next 30 s were counted. With
up to 100 point reads a second, release 0.2.0 and today's code both answered every read, with 46 and 12 benchings. With 600 clients that read
in a closed loop, in one run each:

| Build | Reads answered | Refused | Benchings, in the whole run | Leaders of the directory |
|---|---|---|---|---|
| Release 0.1.0 | 15,054 (50%) | 15,434 | 0 | 5 |
| Release 0.2.0 | 12,418 (60%) | 7,778 | 45 | 11 |
| With P10c | 7,236 (37%) | 12,132 | 20 | 10 |
| Today, with [the second place on the bench](found-second-slow-node-is-not-benched.md) | 5,202 (23%) | 16,898 | 39 | 13 |

Every read that failed was refused by the proxy as overloaded, and none for lack of a replica. That began before the kill in every build. So the
share says how fast refused clients come back, and the report's fall from 99% was not repeated.

**What is left.** The cores are simply short, and the documented answer to that is a retryable refusal. But fewer reads were answered by each
later build, and single runs on a shared machine cannot say whether that is noise. Nodes are still benched under such a load, and the directory
changes its leader often. None of that was fixed, and only the next case has a test.

The checker of promises showed the same once more, on 4 cores that a compiler shared. A node that had just restarted was benched within 4 s of
each return, for 16 s at a time, so 17 partitions were still at two copies two minutes after the heal. P10c does not apply when one node has most
of the lapses. The leader now asks for a second opinion at a first complaint, which may make that likelier. `RepeatedBenchingTest` is expected to fail for it.

**Cost.** In such a cluster, writes wait for a really slow node for 2 s and not for 25 ms. One that does not answer at all is still removed
after 600 ms.

**Tests.** `BusyCoresTest`, with the broken variant P10c.
