# The peak of a wide cluster

With 18 storage machines, release 0.4.0 began to refuse at between 21,600 and 28,000 traversals a second, while its machines were 40% busy. In overload it served 49,000.
One machine has neither hosts that stall by themselves nor dear packets, so it cannot say why.

## The questions

The shape is 18 storage machines in three zones, 14 proxies and 3 members of 4 cores, 4 blob machines capped at 100 MiB/s each, and 6 generators of 8 cores, with `--size=60`.

1. Which rule refuses, on which node, and after what? Is it the guessed loop of benching, cold copies and a full bucket?
2. What do the changes gain, in turns with 0.4.0 on one cluster: the highest rate with no refusal for 60 s, 28,000 through faults, and an overload?

## The answers in short

**All three targets were missed.** On the quieter hosts 43,200 a second were served with no refusal, but not within the limits on latency. The last code, d3c65f5c, ran only [at full size](where-the-time-goes.md#after-the-changes). *The variant* below is the nearest to it.

| | Target | 0.4.0 | The new code |
|---|---|---|---|
| 43,200 a second for 60 s | No refusal | 695, 4,220 and 1,036 refused | None on the quieter machines, twice. On the more crowded, 97,263, and 6,375 with the variant |
| 28,000 through three faults | No refusal | 42,726 on quiet hosts, and 136,530 on crowded ones | 80,783, and with the variant 184,695 and 276,445 |
| 125,000, on the same machines | 95% of the peak is served, and 99% of requests end within 250 ms | 64,729 served, and half end within 1.6 s | 71,927 served, half end within 1.0 s, and 99% within 5.7 s |

A node's queue is gone from the usual slow read, and on the quieter machines the p99 at 43,200 fell from 424 ms to 92 and 135. But the nodes use 5 to 40% more CPU at that rate, and **on crowded hosts the new code falls into
the loop of benchings and cold copies more deeply than 0.4.0.** The hosts matter more than the release: on quiet ones, the old design served 60,000 a second with no refusal.

## The method

Three clusters cost 395 core-hours. Their machines are shared virtual ones that tunnel their packets, and their processors differ. 0.4.0 made and loaded each graph, so every build ran at format level 3. Builds took turns
by killing all nodes, proxies and members and starting the other build, with 24 or 30 s of warm-up. Runs had `--least-busy`, and each generator had 4,096 connections, or 8,192 at 125,000 a second. Each second, every machine
recorded `/proc` and its server's `/metrics`. *Refused* includes the cold stream. A run's graph holds all earlier runs' writes, so later runs have a larger window.

The faults were a cut of one node's power for 10 or 15 s, a leader paused for 5 s, and six nodes and a member cut off for 25 s.

## The first cluster: which rule refuses

It ran 3f12b71f, which is the old design with counters, with the seed 30117. The hosts were quiet. The floor's p99 at 21,600 was 20 ms first and 19 last, and 2 to 5% of the nodes' time was stolen. No answer was wrong.

| Offered | Seconds | Served | Traversals' p50, p99, ms | Writes' p99 | Refused | Benchings | Slow reads' time in a node's queue, % | Nodes' cores |
|---|---|---|---|---|---|---|---|---|
| 21,600 | 35 | All | 18, 44 | 73 | 0 | 7 | 15 | 10.6 |
| 32,000 | 40 | All | 21, 87 | 70 | 0 | 0 | 67 | 11.3 |
| 43,200 | 40 | All | 25, 115 | 81 | 0 | 0 | 58 | 12.5 |
| 60,000 | 35 | All | 33, 303 | 135 | 0 | 3 | 59 | 15.2 |
| 80,000 | 30 | 78,023 | 47, a miss | 393 | 64,092 | 3 | 60 | 17.1 |
| 28,000, with the faults | 130 | 27,674 | 20, a miss | 151 | 42,726 | 10 | 37 | 11.1 |
| 32,000, with nodes made to stall | 50 | 31,989 | 22, 377 | 177 | 605 | 4 | 55 | 12.1 |
| 100,000 | 30 | 71,546 | 4,112, a miss | A miss | 367,057, and 311,751 unsent | 26 | 48 | 25.3 |

In the run with stalls, each node stood still for half of the time, 15 ms at once, in 15% of the spans of 5 s.

| Burst | The rule | Where | What came before |
|---|---|---|---|
| 80,000: 42,907 reads | `waiting_room` on a node, and then `replica_cold` | 90% on one warm node | Its core loop ran 0.75 and waited 0.2 for a core, for 5 s, while its read loops stood idle. They began at 0.85. It was not benched, and the bucket played no part |
| 80,000: 21,185 requests | The proxies' `queue_full` and `queue_wait` | Several proxies | Nearly all came in the first 4 s of the step. The same proxies then served the same rate |
| Stalls: 605 | The same | 65% on one proxy | Reads had waited for one slow node, and filled the limit on concurrency |
| The lost zone: 42,726 in 7 s | `team_cold_share` on the nodes, and then `replica_cold` | The nodes that took over | A third of the primaries went to cold copies. Requests to the bucket rose from 460 to 19,000 a second, half of them hedges, and it stayed at its cap |
| 100,000 | All of these | Everywhere | One node's full room, then benchings, then cold copies. Nodes used half as much CPU again to serve less, and 0.55 reads were hedged for each traversal |

So **the guessed loop is real, but it is not how refusals begin on quiet hosts.** There one full core loop comes first. The node's loss and the paused leader refused nothing.

## The second cluster: the changes on their way

It had the same seed. The floor's p99 at 43,200 was 55 ms first and 26 last, and 6 to 11% was stolen. These are single short runs, in this order. No answer was wrong.

| Build | Offered | Seconds | Served | Traversals' p50, p99, ms | Refused | Benchings | Nodes' cores |
|---|---|---|---|---|---|---|---|
| baeb4ab7: [read loops](read-loops.md), and the first changes for [stand-ins](stand-ins.md) | 28,000, with faults | 85 | 27,617 | 27, a miss | 55,605 | 11 | 13.1 |
| The same | 100,000 | 25 | 92,479 | 113, a miss | 35,307, and 11,426 unsent | 13 | 22.6 |
| 0.4.0 | 43,200 | 25 | All | 38, 155 | 0 | 4 | 13.8 |
| The same | 100,000 | 25 | 90,826 | 807, a miss | 146,563, and 373 unsent | 1 | 20.2 |
| 04b74af4: also [fills that yield](bucket-share.md), and fewer hedges | 43,200 | 25 | 42,464 | 42, a miss | 13,414 | 15 | 19.0 |
| bc1b8532: also [the new admission](refusing-the-excess.md) | 43,200 | 25 | All | 38, 154 | 0 | 7 | 15.2 |
| The same | 120,000 | 20 | 104,233 | 279, a miss | 0, and 288,072 unsent | 3 | 23.8 |

**With baeb4ab7 the lost node and the lost zone refused nothing,** and the zone's worst second had a p99 of 130 ms. All 55,605 refusals followed a mistake in our script, which paused the new leader as well as the old, so that
there was no quorum for 5 s. No later build repeated that result, but none met such quiet hosts or so young a graph. At 120,000 the generators ran out of connections, so that run says only that 104,000 can be served.

## The third cluster: in turns with 0.4.0

It held two such shapes, A and B, with 8 generators each and the new seed 64811. The floor's p99 at 43,200 was 92 ms first and 63 last on A, and 33 and 60 on B. By the first floors, the limits for traversals and writes are 120 and 147 ms
on A, and 50 and 53 on B. By B's last they are 79 and 97. **No run was within them, and none held 50 ms.**

*New* is 660d56d3, whose fills yield. *The variant* is that with background work and fills at their old pace, as in d3c65f5c, but with its probes of the bucket left in. The rows are in each shape's order.

| | Build | Offered | Seconds | Stolen from nodes, % | Traversals' p50, p99, ms | Writes' p99 | Refused | Benchings | Nodes' cores | Fewest warm copies, of 288 | Stalled, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| A | 0.4.0 | 43,200 | 60 | 18 | 36, 408 | 285 | 695 | 19 | 14.2 | 264 | A move, 32 |
| A | 0.4.0 | 28,000, with faults | 80 | 12 | 33, a miss | A miss | 136,530 | 46 | 12.3 | 188 | Builds, 26; a move, 31 |
| A | New | 43,200 | 60 | 15 | 51, a miss | 696 | 97,263 | 28 | 19.9 | 133 | Builds, 39; a move, 32 |
| A | 0.4.0 | 43,200 | 60 | 17 | 55, 934 | 954 | 4,220 | 16 | 14.8 | 272 | |
| A | The variant | 43,200 | 60 | 18 | 44, 317 | 301 | 6,375 | 26 | 18.2 | 187 | Builds, 34; a move, 24 |
| A | The variant | 28,000, with faults | 80 | 15 | 88, a miss | A miss | 276,445 | 88 | 19.0 | 67 | Builds, 43; a move, 21 |
| B | New | 43,200 | 60 | 11 | 29, 92 | 135 | 0 | 15 | 16.0 | 258 | |
| B | New | 28,000, with faults | 80 | 11 | 29, a miss | 483 | 80,783 | 42 | 14.3 | 182 | Builds, 32; a move, 32 |
| B | New | 125,000 | 20 | 14 | 1,876, a miss | A miss | 1,419,317, and 28,832 unsent | 18 | 25.0 | 203 | Builds, 29 |
| B | 0.4.0 | 43,200 | 60 | 13 | 47, 424 | 250 | 1,036 | 5 | 15.2 | 278 | A move, 32 |
| B | 0.4.0 | 125,000 | 20 | 9 | 2,982, a miss | A miss | 1,547,654, and 93,911 unsent | 7 | 18.1 | 288 | |
| B | The variant | 43,200 | 60 | 10 | 35, 135 | 189 | 0 | 15 | 18.4 | 282 | Builds, 21 |
| B | The variant | 28,000, with faults | 80 | 10 | 39, a miss | 1,499 | 184,695 | 36 | 17.0 | 180 | Builds, 36; a move, 37 |

A *warm* copy is one in the disk tier, counted every 10 s. A paused leader refused nothing in any run. The node's loss refused none with the new code, about 550 with 0.4.0, and 280 and 16,650 with the variant. The rest followed the lost zone.

No answer was wrong on B, or in A's first two runs. **A's later answers could not be checked.** A time limit of ours killed its generators during a run of 0.4.0 at 125,000, before they had recorded that run's writes. The next two runs then
called 885,121 and 939,503 answers wrong, with the new code and with 0.4.0 alike, and the last two ran with `--no-check`.

## What stands in the way

1. **A benching makes copies cold, and that gets more nodes benched.** As B lost its zone, eight of the twelve other nodes were benched within 3 s. The nodes that took over asked a bucket that was at its cap, and turned reads away as
   `team_cold_share`. After 1.5 s in line, the proxies refused them as `replica_cold`. The bucket gives each node 23 MB a second, so a zone's windows cannot be fetched in that time. Only a second warm copy would avoid the fetch.
2. **The new code has more benchings, and its copies warm again more slowly.** We blamed the fills that yield, and they were taken out. But the variant's copies stayed cold on A too, and it did no better through faults, so that is
   at most a part of the cause. Three other suspects were not tested. Read loops take CPU from the core loop on 4 cores, whose waits for a core rose from 0.14 to 0.19 and more. A stand-in now loads its window at every benching.
   And `Complaints` benches a stalling node sooner, and keeps it benched (P10i), which was tuned on one machine with one such node.
3. **In an overload the proxies' own cores are full.** At 125,000 they were 8% idle, and stalls of their threads were 36% of slow reads' time and 50% of slow writes'. A request waits in its socket before admission sees it, so
   its refusal comes late. With 65,000 busy connections both builds served far less than the 91,000 to 104,000 that they had served with 25,000 on other machines.
4. **Writes wait for the network.** At 43,200 on quiet hosts, the commit was 23% of the slow ones' time, the backups 28%, trips 22% and the primary's sync 9%. Sending cost more than computing in both roles.

## What was not measured, and what went wrong

- The highest rate without a refusal. Nothing between 43,200 and 100,000 was offered to the new code. Each comparison has one to three runs, on hosts that changed within minutes.
- Format level 4, which none of these changes needs.
- A script started the generators before the proxies were ready, and ten minutes of the second cluster were lost.
- After a restart of everything, the warm-ups of both builds often refused thousands of requests, and once 68,100.
