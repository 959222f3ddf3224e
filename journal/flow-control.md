# One flow control

The windows, the budget of syncs and the gaps between ticks have since been replaced by [pacing](pacing.md).

Figures are measured unless marked.

## The problem

Release 0.1.0 held messages back in `WritePacer`, by a count of connections and a budget of packets. Three other classes then corrected for that delay:
`ReadLink` tripled its hedge time, `HopTimer` subtracted the delay, and `Distance` added it back. All of it sat below `Network`, so the simulator never ran it.
`Places` lowered the number of running statements only while a hop took under 0.5 ms, which is never on a real network.

## What was built

A sender keeps one batch in flight to each peer, and whatever comes meanwhile leaves together when a reply shows that the batch was taken up. No rate or
count of nodes is chosen: if packets are dear, round trips lengthen, and batches grow. A batch stops counting after two usual round trips, because TCP repairs
a loss quickly only if another packet follows. Primaries use the same `Window` towards their backups.

The number of running statements is found by feedback (`ConcurrencyLimit`). It falls only while statements are both slow and being refused. A stall alone
must not lower it, since the queue that a stall leaves has to be worked off.

## How many batches

My first version let a quiet sender have four batches to a peer, until 32 were in flight altogether. I expected strictly one to cost half a round trip on each
hop. On 12 storage machines of 4 cores with round trips of 2 to 3 ms, `churn` at 14,000 a second, one run of 25 s each:

| Batches in flight | Traversals' p50, p99, ms | Writes' p50, p99 | CPU a traversal, µs |
|---|---|---|---|
| Release 0.1.0 | 28, 52 | 42, 75 | 1,094 |
| No limit | 23, 51 | 32, 61 | 1,266 |
| Up to 32, and four to a peer; two runs | 23, 56 and 23, 66 | 31, 65 and 32, 77 | 1,116 and 1,146 |
| One to each peer | 18, 43 | 24, 50 | 1,224 |
| **The same, with one I/O thread for eight loops in place of four** | **17, 37** | **24, 45** | 1,152 |

So the guess was wrong twice. The limit of 32 limited nothing on 12 nodes, and holding messages back made them arrive *sooner*: on those machines a round trip
lengthens with the number of packets. The release's row differs in much else besides.

On one machine, with 12 nodes and two proxies on 28 cores at 12,000 a second, the variants were switched in a running cluster for 6 s each, in three runs.
Medians were the same for all limits, at 3.5 to 4.7 ms for traversals and 12.4 to 14.2 for writes, and so was CPU, at 17.0 to 18.1 cores. Packets are cheap over
loopback, so the strict rule costs nothing there either. Giving each loop its own connections, with one batch each, had medians of 3.0 to 3.8 and 13.9 to 16.5 ms, and took 17.9
to 19.2 cores. The tails in those runs were set by stalls that came with every variant, and say nothing about batching.

[flow-variants.patch](flow-variants.patch), against 9357c51, has the losers and the switch.

## A line that stuck

With one batch in flight, "no room" became common, and exposed a bug that had been there from the start. After a reply, a line tried to send and ignored the
answer, so it could be left marked as waiting but on no list. If the batch in flight then drew no reply, as a lone `CancelRead` does not, that proxy never sent to that node
again. Hedges hid it until all three replicas of a partition were stuck. The independent check found it, as reads that waited 20 s with no fault in force. The simulator
could not, since it then gave each event a turn of its own. [It can now](broken-rules.md#several-events-in-a-turn). The table above was measured with the bug present.

## Stalls with no fault

After this change a few seconds in each run were slow, with benching on or off. Flow control was not the cause: see [long-turns.md](long-turns.md).

## One fair queue

Admission, a read loop, the disk cache and the blob scheduler each had a queue, with three ideas of fairness. The blob store's was a trick: a heavy team's fetches were given a deadline 30 s too late.

Plain fair queueing would not do for cold reads. With 900 teams it shares the disk among all queries, so that none finishes, where the earliest deadline finishes the oldest. So `FairQueue` goes in rounds. Flows that have some
of their quantum left are served by deadline, as if they were one, and the others wait and are shed first. Admission takes the latest deadline from the same set in an overload, which replaced its list of newcomers.

The quantum matters in one way that I had not foreseen. A flow whose queue runs empty loses the rest of it. With 2 ms, a team that should have had 1,000 of 3,000 statements in `AdmissionTest` got 1,150, so admission's is 1 ms.

`bench cold-teams` with 100 teams at 3,000 a second, on 8 cores, one run of 25 s each: beside the flood, the others' p99 was 660 ms for traversals and 803 for writes before, and 47 and 74 after. Without the flood
a traversal took 1,824 µs of CPU before, and 1,718 after. The two builds differ in much else besides.

## Credit in bytes

Credit is granted where bytes stay: every answer to an append reports the node's room for unflushed writes, and a large transaction [reserves its part](large-writes.md) and sends one bounded round at a time.
Reads have no such credit, and it was not built. A read is nearly always answered in the turn in which it arrives, and those that wait are bounded in bytes and shed from the heaviest team. One that carries a large transaction's own changes
is still a single message of up to 32 MiB.

## The concurrency limit collapsed

It fell while over 1% of statements took 36 ms and any was refused. On a busy or distant cluster that many do at any load, so after one stall the limit stayed at its floor. 18% of requests were then refused for over 10 s, with a median of 15 ms and
half of the proxy's cores idle. It now takes a tenth. A cluster on which a tenth of all statements take over 36 ms when idle would still do this.

## The surge

The reference cluster, with a peak taken as 20,000 traversals a second, was offered 60,000 by 900 teams for 30 s, over 8,000 connections. These are single runs, and other commits lie between the two.

| A limit falls | Served a second | Within 50 ms | The same, from the eighth second | p50, p99 in ms | Refused a second |
|---|---|---|---|---|---|
| **Only while its loop refuses** | 24,300 | 16,900 | 18,100 | 48, 202 | 23,600 |
| Whenever statements are slow, and it rises by addition (eee024f5) | 17,500 | 12,100 | 11,900 | 47, 354 | 25,500 |

In the first run one proxy served 3,600 a second and the other 17,000. The first refused exactly 15,000, which is the cap on six loops, and the second 10,000. I inferred that two loops had limits above their number of connections, never refused and so never fell,
and that their delay drove the others down. Making them give way only lost their throughput, so I undid it. The weaker proxy stayed slow at its floor, with its machine half idle: its delay does not come from the number of statements that it runs.

The likely cause is the refusals themselves. In the second before they began, the cluster served over 40,000 traversals. A refusal sends about 3.5 packets where an answer sends one, and packets are dear on those machines. That is from counts, and not proved.
So the aim of 90% within 50 ms is missed, at 84%, and the excess is not refused at once: a refusal took about 260 ms, most likely because the cap holds back the answer to the previous one's RESET. Two things are worth trying. One is a cap that follows the rate served. The other is a limit
that stops falling when falling does not shorten the delay.

## What each heuristic is worth

Each row took one out, and ran the 24 tests of admission and pacing on their simulated clock. They model places and one shared core, and not the cost of a refusal or of a cold read.

| Without | Result | |
|---|---|---|
| Refusing before a version is fetched | All pass | Deleted |
| The ceiling's second, bolder rate of rise | All pass | Deleted, for one rate of 7% |
| Newest first while the queue grows | A stall's oldest statements wait over 280 ms, against under 250 | Kept |
| Newest first unless the queue drains | With a bounded pool of connections, 817 answers within 80 ms, against over 1,100 | Kept |
| Both | With 900 teams, 2,878 answers over 50 ms, against under 100 | |
| Newest first throughout an overload | 127 of the others' answers over 50 ms beside a flood, against under 100 | Kept |
| Each team's own overload | A quiet team is refused beside a flood | Kept |
| The overload of all teams | With 900 teams, answers take 1.5 s | Kept |
| Spare places | A quiet team is refused beside a flood | Kept |
| The bound of two statements in debt | A flood finishes 3 statements, against over 83 | Kept |
| What a team has proven | An honest busy team is refused after a failover | Kept |
| The ceiling | 4,493 of the others' answers over 50 ms, against under 200 | Kept |
| Refusing at once while a team's debt stands | All pass | Kept: everything that the team is served would first wait 1.5 s |
| The deposit for a cold read | All pass | Kept: on real processes, `cold-teams` had a p99 of 77 and 113 ms without it, against 47 and 74 |

## The heuristics that remain

These are those of overload and batching. [peer-health.md](peer-health.md) lists those of health and routing.

| | Heuristic | Why it stays |
|---|---|---|
| 1 | `FairQueue`, with a quantum for each resource | The queue itself |
| 2 | `OverloadDetector`: a queue that stands for 1.5 s, for a team, for all, or for a debt | A failover's burst must not be refused |
| 3 | `QueueTrend`: which end to serve | Above |
| 4 | `ConcurrencyLimit` | Nobody knows the capacity |
| 5 | Two spare places for each team | Above |
| 6 | `RefusalBackoff` | [A refusal costs 45 µs](overload.md#what-is-still-missed), and served throughput fell to a sixth without it |
| 7 | `Ceiling`, with what a team has proven | Collectors, cores and compilers have no queue of ours |
| 8 | Advances and instalments, with two statements in debt at most | A flood is all inside before it has reported any cost |
| 9 | The deposit for a cold read | The same, for costs that come later still |
| 10 | A team takes a part of what others leave: memory, and write room | Space cannot be taken back by waiting |
| 11 | 32 MiB of cold reads for a team on a loop | The same, for fetched bytes |
| 12 | Rounds of prepares, and slices of reads and statements | A queue cannot pre-empt |
| 13 | `Window`: one batch in flight | Above |
| 14 | `SyncBudget` | A sync costs as much as a write |
| 15 | The gap between ticks | A tick costs the same however full it is |
| 16 | `ActiveLoops` | [A busy loop is cheaper](active-loops.md) |
| 17 | The blob scheduler's windows, with their openings and headroom | The store's queue is out of reach, and its bandwidth unknown. Not reworked |
| 18 | Its lanes' weights under a fixed budget | They share bandwidth among priorities, and not teams |
| 19 | Hedged and tied blob reads | The store's tail |
| 20 | Flushing by pressure, and past old snapshots when writes are refused | One idle transaction must not stop all writes |
| 21 | `BackfillPace`, and the spreading of joins | Background work has no team |

Counted in this way there are 21 here and 14 there, so the aim of 15 in all is missed by more than twice. Numbers 13 to 16 and 19 are about cost and tails, and no queue would replace them.

## What went

| When | Deleted |
|---|---|
| With one batch in flight | `WritePacer`, `Trunk` with its lines and branches, `HopTimer`, `Distance`, `Places`, the log's `Pacer`, the commit `Backlog`, `StallWatch`, `SlowReplicas`' lag and shunning, and the read router's probe, leniency, easing in and recall |
| With the fair queue | The newcomers' list, an end chosen for each team's queue, the early refusal, the bold rise, the count of each team's waiting reads, the half of the room kept for light teams, the false deadline with its threshold of 128 KiB, and the disk queue's hysteresis |
| With credit | The guess at a transaction's size, and the search for one that fills a node |
