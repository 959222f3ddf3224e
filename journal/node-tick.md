# A node's tick follows changes

## The problem

A storage node's tick, every 100 ms, walked all its partitions in seven places, and every new catalog planned all jobs again. An index build makes a
catalog each second. On 48 machines with 16,384 partitions a tick took 8 ms at the median and 47 at p99, which was a fifth of the core loop and a
tenth of slow traversals' time ([the run](half-cause.md)). Locally, the idle loop cost ten times as much with 16,384 partitions as with 1,024.

The risk of any cure is a forgotten wake-up: a flush, an expiry or a retry that never comes.

## Options

| Option | Verdict |
|---|---|
| Walk a slice on each tick | Not built. The cost still grows with the partitions, and every reaction comes later |
| A timer for each partition and deadline | Not built. Whoever changes a partition must know which timers to set, and nothing can check that |
| Each chore keeps a set, which its callers add to | Not built. Seven sets times a dozen places that change a partition |
| Wake on change, and walk everything now and then to be safe | Not built. The slow walk would hide every forgotten wake-up from the tests |
| **An agenda for each chore, driven by one pure function** | Chosen |

A chore gives a function from a partition to the time when it is next due: now, at some time, or not until it changes. Only that function puts
a partition to sleep, so a retry needs no code. `Replica` and `Membership` announce changes without knowing who listens. What the function reads
of the whole node, such as the list of nodes, goes to `dependOn`. The clock is the chore's own, so "when the history's start passes this import"
is a deadline like any other.

Since the function is pure, both simulators call it for every sleeping partition on every tick, and throw if one is due before its alarm. That
catches a missing wake-up. It cannot catch a function that omits a kind of work: only the tests of that work do.
The broken variants Z1 to Z8 are all caught, six of them by this check.

| Chore | Due while | Also woken by |
|---|---|---|
| Replication | A backup is behind, a join runs, the placement is unsettled, or a member is benched | Answers, the list of nodes, a stall of the node's disk |
| Inquiries | A transaction is pending | |
| Installer | A manifest waits, or the snapshot floor is below the manifest | |
| Jobs | A job runs, is unplanned or is asked for. Otherwise at the five-minute flush | Pins, erasures, the planner's part of the catalog, memory pressure, reads of deleted rows |
| Kept imports | The history's start has passed one | |
| Offers to lead | The node is next to lead | |
| Load reports | It was used, or its heat has not faded at the balancer | A new leader, and its turn |
| Index reports | Its manifest is new. Otherwise at doubling intervals | A new leader, a new index |

The planner is given only the time properties and the indexes, without their progress. So it cannot come to depend on a part of the catalog whose
changes are ignored.

Smaller walks went too: the sum of the led partitions' bytes, the list of held copies, young terms' sweeps, the search for the oldest log
file's user, and the check for orphans whenever a node was benched.

Two messages were repeated for every partition: its load every 3 s, and its finished index every second. That was 5,500 and up to 16,384
requests a second at the leader. Now an unused partition's load is reported only when its turn comes, at one a tick for each node, which makes up for a lost
report. Their formats are unchanged, so mixed clusters need no gate. The price is that a lost report of an index waits about as long again as the
reports were lost for.

## Results

Three storage processes on four cores of an overloaded machine held 30,000 vertices, all flushed, and had been idle for over a minute. The figures are
one thread's CPU time in ms a second, as the mean of the nodes, in two windows of 15 s of one run. The old and new builds ran in turn.

| Thread | Build | 1,024 partitions | 16,384 | Ratio |
|---|---|---|---|---|
| Core loop | 0.3.1 | 16.7, 16.4 | 167.8, 168.7 | 10.2 |
| | New | 8.7, 8.7 | 9.6, 9.5 | **1.10** |
| Store's worker | 0.3.1 | 2.1, 2.1 | 37.2, 37.8 | 18 |
| | New | 2.2, 2.2 | 45.6, 46.9 | 21 |

The new build also has the new proofs of the bucket, whose review uses an agenda too. I did not measure the changes one by one on real
processes. The wide run's profile bounds them, in percent of the core loop: jobs 6.0, replication 2.2, offers to lead 1.3, orphans 1.1, memory pressure 0.6,
the installer 0.4 and the two reports 0.4.

The roofline is a loop that does nothing for partitions. The 16,384 are now within 0.9 ms a second of the 1,024.

## The tiers' round

The round is one ranking of all objects against one budget, by heats that all change each second. I did not make it follow changes, and **it still
costs by the number of objects**: the table shows no gain, and perhaps a loss. It runs on the worker. But it held the tiers' lock for whole passes, and
the core loop takes that lock to install a manifest. Now it holds it for one object at a time.

With 15,360 objects, a second thread asked for the lock every 0.2 ms:

| | CPU for a round, ms | Waits over 0.5 ms in a round | Their sum, ms |
|---|---|---|---|
| Before (four runs) | 18 to 27 | 2.0 | 6.0 to 9.6 |
| After (two runs) | 21 | 0.03 to 0.05 | 0.1 |

Cheaper sets, a plainer comparator, and heats for only the partitions that have had data gained nothing that this could show. A third of an idle round
is `Partition.bookkeepingBytes`, which a running total would remove.

## The test of all roles

`WorkByShapeTest` runs eight simulated nodes with the same small graph, idle and under a fixed load with flushes and new catalogs. It counts packets, bytes,
entries, syncs, looks at partitions and allocated bytes, and allows 1.5 times as much for 16 times the partitions or 42 endpoints. Allocation stands
in for the walks that nothing counts. While it was written, it showed the old review of the newest objects (1.7 times the allocation) and the old
lists of them (3.8 times the directory's bytes). It cannot see a walk that allocates nothing, and misses a cheap one: when a merge brought
back a walk of all copies at each new manifest, a node allocated 1.4 times as much, and the test passed.

- The model of Raft took a snapshot every 200 entries, which made the directory seem to allocate four times as much. The test turns that off.
- The three nodes that renew the lease must do so at every endpoint. With four nodes, that doubled the idle totals. So it takes the median node.

## What failed

`FullRoomTest.aNodeThatRestartsWithSwappedWritesGetsNoneRefused` began to fail at one seed, and I suspected a sleeping partition. It was a flush that was
confirmed just as the outage began. Neither backup could load its segment, and the test then killed the one node that had it in memory. The
count at the end could not be read, which is right while the bucket is gone. The test now lets its first flushes end before the outage.

## What still walks

- Under memory pressure, each tick reads the size of every log that holds writes.
- A change of a cutoff, an index, a pin or the list of nodes asks each held partition once.
- A tick visits each peer. For a silent one, it searches the placements.
- A node that is warming up, an erasure, an expired session and a request for the node's status each walk their partitions.

No run on many machines, and no run under load on real processes, has checked the gain.
