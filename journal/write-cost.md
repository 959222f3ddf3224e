# What a write costs the storage nodes

## The problem

The design's figures were 378 µs of processor time for a write at 10,000 a second, and 147 µs at 40,000. So most of the cost at a modest rate is not
the write's own. Replication also had a batching rule of its own, `Pacer`, whose gap followed the rate of transactions and the number of peers.

## The count

One transfer has two participants of three replicas each. The first four rows are read from the code. The rest were measured on three nodes at
10,000 transfers a second, on a busy machine, with async-profiler and `perf trace`, which slows the node that it traces.

| | For one transfer |
|---|---|
| Messages | 8 with the proxy: a prepare, an outcome and their replies for each participant. Between nodes, 8 entries of appends and 8 of replies, which share batches |
| Threads | On each replica, from the core loop to the log's thread and back |
| Copies of the record | On a primary 11: two from the socket, two to make the record, the log, two to the disk, and two for each backup. On a backup 5. Each also encodes it into its memory table |
| Syncs | 6 on the way to the answer if it is alone, and 6 later for the outcomes |
| Allocation | 4 KB on each node. A quarter is arrays that grow |
| System calls of the core loops | 0.7 receives, 0.45 sends and 0.2 waits. They are 24% of those loops' time |

The Java part of the profile is flat, and mostly waits for memory: its top entries are the passes that prefetch each partition's state. Array copies are
1%, so we cut none. A sync is what stands out. It costs 80 µs in a C loop on this virtual disk, and 130 to 240 µs in a node, with its wake-ups.
`O_DIRECT` with `O_DSYNC` took 62 to 67 µs in the same loop, too small a gain for aligned writes.

## Batching

We replaced the gap by the proxy's flow control, with one batch in flight to each peer. We expected the round trip to do the batching. On one machine
it is too short for that: a node synced a thousand times a second, where it had synced 370.

Three nodes, all servers on 8 cores of an otherwise idle 32-core machine, `bench fraud --size 0.05 --only add_transfer`. The three variants ran at the
same time, on one disk. Each cell has a figure for each run. One of the old build's three runs failed to start. Its proxy is older too, so only its
storage cores compare exactly.

| | Storage cores at 10,000 a second | p50 there, ms | p99 | All cores at 2,000 | p50 at 2,000 | All cores at 30,000 |
|---|---|---|---|---|---|---|
| `Pacer`, at `bf4054d` | 1.52, 1.55 | 10.2, 10.2 | 18, 17 | 3.7, 3.6 | 4.4, 4.6 | 5.7, 5.5 |
| One batch in flight | 2.25, 2.19, 2.50 | 7.8, 7.8, 8.1 | 18, 18, 26 | 3.3, 3.1, 3.1 | 4.2, 4.6, 5.0 | 6.0, 5.8, 5.6 |
| The same, with syncs 2 ms apart | 1.48, 1.47, 1.49 | 9.8, 9.5, 9.7 | 20, 19, 17 | 2.7, 2.7, 2.7 | 6.1, 6.4, 6.6 | 5.6, 5.5, 5.5 |

So the gap was buying a third of the nodes' time for 2 ms at the median, and nothing at p99. We kept that trade, as one constant in one place:
`SyncBudget`. A peer waits for its answer, so the budget bounds the batches too. It lets four syncs go at once, so that a lone write waits for none;
the table's variant did not, and the budget as built was not measured apart. To run the second row, set its gap to zero.

A write at 10,000 a second therefore costs the nodes about 150 µs, as it did before. The gain is at 2,000 a second, where the old gap had shrunk to
little, and the cluster takes 13 to 18% less than with no limit. What is left is applying two records on six replicas.

## What went, and what was added

| Deleted | In its place |
|---|---|
| The gap between rounds, on the primary and again on each backup, with its rate window and its counts of transactions and peers | One batch in flight, and the sync budget |
| `maxRoundGap` in the node's settings | Nothing |
| The set of primaries that were put off by a congested peer | Each peer's line |
| "Busy" at 3,000 records a second, which spread out joins | Joins are spread out if any client wrote in the last tick. This was not measured |

Outcomes now ride to a backup with the next prepare, and a log remembers where its last term began, which saves reading an old record for each append
(2% of the core loop). Neither stood out of the noise in a run of its own.
