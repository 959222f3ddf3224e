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
up to 100 point reads a second, release 0.2.0 and the code with P10c both answered every read, with 46 and 12 benchings. With 600 clients that read
in a closed loop, in one run each:

| Build | Reads answered | Refused | Benchings, in the whole run | Leaders of the directory |
|---|---|---|---|---|
| Release 0.1.0 | 15,054 (50%) | 15,434 | 0 | 5 |
| Release 0.2.0 | 12,418 (60%) | 7,778 | 45 | 11 |
| With P10c | 7,236 (37%) | 12,132 | 20 | 10 |
| With [the second place on the bench](found-second-slow-node-is-not-benched.md) | 5,202 (23%) | 16,898 | 39 | 13 |

Every read that failed was refused by the proxy as overloaded, and none for lack of a replica. That began before the kill in every build. So the
share says how fast refused clients come back, and the report's fall from 99% was not repeated.

**Cost.** In such a cluster, writes wait for a really slow node for 2 s and not for 25 ms. One that does not answer at all is still removed
after 600 ms.

**Tests.** `BusyCoresTest`, with the broken variant P10c.

## The second attempt

P10c left the rest: fewer reads answered, a directory that kept changing its leader, and a restarted node that was benched within 4 s of each return, so that 17
partitions had two copies two minutes after a heal.

**Was the drop real?** Not as it was told. One build answered 6,701, 7,439 and 31,857 reads in three runs of that load, as the machine's other work came and went.
The client shared the cores and got a quarter of one, so each refusal also cost it an answer. But three faults were real.

| Cause | Evidence | Fix |
|---|---|---|
| On starved cores, whoever has work to do is late. Benching, removing or deposing it gives everyone more work. P10c's count lives in the leader, so each election forgot it | In one log, 30 s under one leader had no benching, and most new leaders began to bench or part links within 2 s. Leaders fell for answers of 150 to 600 ms | P10d. A process whose own timers fire late waits 2 s before it blames another. It is the same rule in complaints, removals, joins, suspicions and elections, and no election can lose it |
| The proxy's concurrency limit fell for waits that it had no part in, and then rose by 2% a review | It went from 61 to 13 while waits rose from 60 to 400 ms. With the limit forced to 8, 32, 128 and 512 in turn, the same cluster finished 1,100, 1,600, 2,700 and 3,100 statements a second. At 32 the median wait was 2 ms, and the 90th percentile, which it judged by, 28 | A tail counts only up to twice the median. Waits that leap by themselves undo the cuts. Quick statements raise the limit by a quarter, in an overload too |
| A node that really keeps stalling left its partitions at two copies for five minutes | `RepeatedBenchingTest` | Its copies are replaced after one minute. A whole slow zone still gets five |

Admitted work was not thrown away: every read that failed was refused in the proxy's queue, before it had run.

These count 30 s after a node is killed. Runs of two builds went side by side, on different cores. Benchings are lines of the log, so a change of reason counts again, and they and the
elections include the 15 s before the kill. The last two fixes under *What failed* came after these runs.

| Load | Build | Reads answered, in three runs | Share, % | Benchings | Elections |
|---|---|---|---|---|---|
| As above, with the client on the same 4 cores | Release 0.2.0 | 15,587; 13,558; 26,828 | 100, 73, 62 | 21, 12, 20 | 5, 4, 2 |
| | Before | 6,701; 7,439; 31,857 | 65, 44, 85 | 25, 13, 4 | 6, 3, 0 |
| | After | 28,483; 17,445; 29,268 | 96, 93, 94 | 4, 5, 4 | 0, 0, 0 |
| 2,048 partitions on 3 cores, and the client on a fourth | Before | 19,785; 12,701; 8,264 | 24, 18, 15 | 8, 7, 10 | 1, 3, 3 |
| | After | 28,959; 14,547; 17,073 | 35, 21, 24 | 0, 0, 2 | 0, 0, 0 |

Release 0.1.0 answered 6,122 (59%) in one run of the first load. P10d alone, in a first form, answered 20,025 of the first load and 8,136 of the second, in one run each, so it is
the limit that matters in the second. The checker's scenario `outage`, which first showed the bug, held with its seed on 4 cores, in one run.

**What failed.**

- Remembering a shortage for 5 s left three elections in a run. A follower does little, so it is often on time by luck. It is now 15 s.
- Setting Raft's timeout before JRaft had started halted a member, once, in the build's rehearsal. `RaftRun` now waits for the start.
- A leader that was not short of cores stepped down while its followers, which were, waited 2.4 s for it. It now stretches with them.
- Giving the 2 s to nodes that the leader had never heard delayed every restart of a whole cluster by over a second, since all wait for the dead processes to be suspected.
- Judging by the median alone still let the limit fall to 13. Undoing cuts only when waits leapt up was not enough either, since a lucky drop passed for a cut that had helped.
- A new leader on starved cores often steps down before its timeout has been lengthened. Followers now stretch only for one that says it still leads.
- In the checker's `txn`, 13 reads were shed although there were few clients. Five were over a second old and so due a pin, which would have let it wait, but there are only 16. Such a read
  now waits without one. The next run refused nothing, which is weak evidence, since it made a third as many cold reads.

**Cost.** While a process is short of cores, and for 15 s after, a paused or cut-off peer holds things up for about 2 s, and not for tens of milliseconds. That includes the first seconds
of most starts. Deaths are noticed as before. A node that is slow for between one and five minutes now has its copies moved. The limit runs higher in an overload with a long tail; its
latency there was not measured.

**What is left.** Nodes are still benched under the first load, for up to 7 s at a time. The limit no longer collapses, but it does not rise either while waits are long and uneven, so in the
second load most reads are still refused at first. In one longer run, refusals ended 30 s after the kill. The limit is a guess at what serves statements within 50 ms, and a search for the most throughput would be
another design. `SlowRoomyNodesTest` is expected to fail for it.

The other eight shed reads were refused after 0.75 to 1 s, 13 to 16 s after the blob service had restarted. Such a read is still refused. `ReadRouterTest` demands that a lasting overload
sheds a read within a second, so a longer wait needs some way to tell the two apart. Its case `aYoungReadWaitsForABurstOfASecond` is expected to fail.

**Tests.** `ShortOfCoresTest` and a case of `SlowLeaderTest`, with the broken variants P10d and P10d2; `StarvedFollowerTimeoutTest`, `NeedlessRefusalsTest`, `RepeatedBenchingTest`, and
`ReadRouterTest.oneThatIsOldEnoughForAPinWaitsOnWithoutOne`. Each was seen to fail without its fix, but for two cases of `ShortOfCoresTest` that bound the cost.
