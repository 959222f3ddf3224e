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

**What is not known.** The report's own runs were not repeated on real processes, so neither is it known how much of the fall from 99% to 60%
of reads answered was owed to benching.

**Cost.** In such a cluster, writes wait for a really slow node for 2 s and not for 25 ms. One that does not answer at all is still removed
after 600 ms.

**Tests.** `BusyCoresTest`, with the broken variant P10c.
