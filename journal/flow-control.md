# One flow control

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

## Not built

- **Relays for groups of nodes** came later: see [relays.md](relays.md).
- **Credit in bytes, granted by the receiver.** Nodes bound what waits in bytes and refuse the rest, and a sender holds at most 4 MiB unsent for each peer.
- **One fair queue for every resource.** Admission, a node's read queue and the blob scheduler still have one each.

## What went

`WritePacer`, `Trunk` with its lines and branches, `HopTimer`, `Distance`, `Places`, the log's `Pacer`, the commit `Backlog`, `StallWatch`, `SlowReplicas`' lag and
shunning, and the read router's probe, leniency, easing in and recall. The design counts 45 heuristics without listing them, and aims at 15. This removes about
14 and adds about seven: `Window`, `ConcurrencyLimit`, `HealthMonitor` with its `Hold`, `HedgeBudget`, `StandbyLimit`, the log's budget of syncs and `ActiveLoops`. That aim is missed.
The proxy's admission, the pacing of ticks and the blob scheduler's windows were not reworked.
