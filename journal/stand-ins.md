# Where a late node's reads go

Warm traversals were refused in bursts near benchings, on machines that were 40% busy. The refusals are gone from the small shape. **The aim of no second over 100 ms beside a fault is missed.**

The runs are `churn --size 3 --nodes 4` on 8 cores, at 12,000 a second unless stated. The machine's other cores and its disk were very busy (a load average of 40 to 80), and seconds with no fault
reached a p99 of 1.5 s. So settings took turns within a run, through the switches of [stand-ins.patch](stand-ins.patch), and **counts are better evidence here than latencies.**

## How a read was refused

One run with 21 faults, under several of those settings, refused 2,231 requests, in six bursts. Three came as a node with a slow disk was benched, though it could still read.

1. **The successor was not warm in memory.** A node has 45 MB, and its own window takes 26 to 34, with 6 of footers and 4 of key pages. The plan gave a successor's window nothing.
2. **It loaded the window late:** at the next round, once a second, and only if it had been read by then. Meanwhile it fetched up to 30,000 pages a second from its disk.
3. **Its queue for the disk overflowed.** The core loop serves nearly every read, but had a third of the slots, and collects once a millisecond. The bucket refused nothing.
4. **The proxy took 33 such reads for an overload,** and refused them all.

On 18 machines a lost zone refused 42,726 requests, by another first step. A successor's disk had no room for most of its old data. The cold 1% of traversals then waited for footers from the bucket,
which used up their team's share, and warm reads were turned away with them. The node no longer does that. The last step was the same.

## Reads that stay, or a second warm copy

All have the same memory. Cells are thousands of pages that the survivors read in a fault's first second, against about 3 with no fault. Each figure is one fault.

| Design | A slow disk | A pause | What it costs |
|---|---|---|---|
| As it was | 27, 27, 55 | 20, 49 | |
| Reads stay at the benched node | 7 | 57 | A new rule of the protocol |
| The successor's window in memory too | 18 | 18 | About 1,700 pages a second on each node with no fault, in place of 1,000 |
| **The successor's window on disk, loaded as soon as it leads** | 21, 30 | 9, 15 | Nothing until a failover |
| The last two together | 9 | 19 | As the third |

A later run at 13,000 had four pauses of each kind in turn, and counted two seconds. It read 47 to 85 thousand pages as it was, 16 to 49 when loading at once, and 15 to 65 with the window in memory too.

**Reads that stay were built only as a ceiling, which is unsafe:** the proxy asked the benched copy with no check, and one answer in 2.5 million was wrong, as a paused node woke. A safe one needs the
primary's word that the copy has every record up to the read's version. That is a wait for the node that is late, and a new message. It wins for a slow disk, and does nothing for a node that stands still, which
was the cause of [50 of 52 benchings](where-the-time-goes.md#what-this-changes) on real hosts. So it did not go on to the simulator, and no rule that affects answers has changed.

**Two windows do not fit.** Without their rarely read lists, all of a node's own and half of its successor's did. The cost comes in every second, and the gain could not be told from loading at once.

## What each change gave

| Change | Its own gain |
|---|---|
| Reads that are turned away wait in line, and only a line that stands for 1.5 s is refused. This replaces `OverloadWaits`, with its rules for old and for hedged reads | In `ReadRouterTest`, 1,000 reads outlast 0.8 s of shedding, with under 400 repeats. One that is shed once loses 10 ms, not 100. No real run has had a large burst since the next change |
| The core loop has all 128 slots | At most 17 reads turned away in each of 18 faults. With 42 slots, 6 of 21 faults had 500 to 1,000, but three more in the later run had at most 4 |
| A stand-in loads its window at once (P8h) | The table above |
| A slow node gets its reads back 0.3 s after its last lapse, not after 0.5 to 16 s, where data is cold | `simulate --noise 18`, three seeds: 22 to 35% fewer reads at standbys, with the p99 within 0.2 ms. None on 6 nodes |
| Standbys get more only while they answer sooner than the primary. This replaces doubling the bound every 50 ms | Only in `ReadRouterTest`: standbys at 100 ms get under a tenth of the reads of a primary at 20. It is meant for the collapse at 100,000 a second on 18 machines, and its gain there is not measured |
| A hedge is sent only while the node owes a late answer | In one run, 13% of 94,000 hedges were sent when it did not, and 71% of those lost. The simulator has none such |
| A busy node counts short stalls together, and complains of a benched one at once (P10i) | See below |

Other hedges lost 55% of the time in a lapse's first 5 ms, 22% until 20 ms, and 8% after. They stay, since a lapse's start looks like a pause's.

## Why 0.4.0 was slower than 0.3.1 beside a fault

A busy node [waits before it complains](bad-seconds.md#benching) (P10i), which is about 50 ms at this load. It did three things. This was shown by switching the rule off, and 0.3.1 itself was not run.

| Effect | With the wait | Without | Now |
|---|---|---|---|
| A stopped node is benched later. Its silence by then, ms | 56 to 119 | 36 to 50 | As it was |
| One that stalls for 60 ms in every 80 is benched only by luck | After up to 1.4 s | At once | Within five stalls, in the simulator |
| Once benched it draws no complaint, and returns | Within 1.8 s, in each of six faults | It stays out | It stays out |

**Deleting the rule lost.** At 13,000 a second, a pause's first second had a writes' p99 of 99 to 148 ms in the calmer turns without it, against 158 to 176 with it. But a single stall of 80 ms then benched a
node in 10 turns of 12, against none of 4. Backlogs of over 0.5 s came only in turns without it, though the machine's other work may have caused some.

## What failed

- **A gradual return** ([gradual-return.patch](gradual-return.patch)), in which a new process takes its partitions over 8 s. The traversals' worst second, from 2 s after it was ready, was 71 and 139 ms with it, and 36 and 67
  without. The bad seconds of a return come earlier, while the new JVM starts on the same cores and is first waited for. It might pay where each node has its own machine.
- **No bound on standbys.** It showed no gain.
- My first build of reads that stay sent them away all the same, since a benched node says that it is warming.
- I expected the bucket, as the guess was. On one machine it played no part.

## What stands in the way

These are single runs with the four faults, and do not compare well. The first met stalls of the shared disk, and has another seed. The others also have the changes that others made to reads and writes
meanwhile. None refused anything, or gave a wrong answer. Cells are the worst second's p99 in ms, of traversals and of writes.

| | A pause, and its end | Stalls | Late | A kill | The restart |
|---|---|---|---|---|---|
| Before | 135, 161 | 101, 165 | 1,442, 1,507 as it ended | 363, 352 | 247, 262 |
| Without the last rules for hedges and stalls, and with a gradual return | 242, 257 | 148, 274 | 68, 128 | 96, 189 | 132, 230 |
| With all, on a new seed | 99, 200 | 100, 154 | 35, 112 | 78, 140 | 111, 133 |

In the last, only each fault's first second passed 100 ms, and one after the restart.

- **Writes wait for the benching.** The margin, the period and twice the usual delay take about 40 ms, and P10i about 50. The entry, a new term and the write itself take about 35 more. That is the limit
  of this design, 125 ms, against 112 to 200 measured. Without P10i it would be 75, and was 99 at best.
- **A restart shares the cores here.** The new process took 1.4 to 1.9 of them for 8 s, when six of eight were in use. It is also waited for as soon as it has caught up, and was benched again after four of five restarts.
- **A benching still moves reads to colder copies.** On 18 machines at 28,000 a second, one run with the first three changes, and the nodes' own to their core loop, refused nothing through a node's loss and return,
  or a lost zone, whose worst second was 130 ms. That zone did not have the leader, as the earlier one had. At 100,000, seven benchings in 3 s still filled the bucket, and 12,641 requests were refused.

## A variant that is no longer caught

The broken variant P10j, in which a busy node is as slow to complain of a benched one, passes `BusyNodesTest` now that short stalls count together (P10k). So that rule has no test of its own, and may be needless.
