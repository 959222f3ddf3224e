# Ids told the order of hidden keys' hashes

**How it showed.** An administrator ran `MATCH (c:Customer) CREATE (c)-[:SAW]->(:Copy)`. A user from whom the customers' key was hidden sorted by `id()` of the new edge or vertex,
and got the customers partition by partition.

**Cause.** Ids are drawn in the order of rows, and an unlimited user's scan goes by a hash that has no secret. The same order shows in the rows that a `LIMIT` leaves to a write, and in
the order of a statement's batches in the change feed.

**Fix.** A limited user's scans already took an order from the cluster's secret. That order now has one owner, `ScanOrder`, and a statement that writes takes it for every label whose
key any role can hide (`HiddenKeys`). A database with no such role does what it did.

These lost by reasoning, and were not built:

| What lost | Why |
|---|---|
| Shuffling the ids of a batch of rows, or of a leased block | The number of the batch or block still tells the top bits of the hash: seven bits for 10 million vertices in blocks of 65,536. A shuffled block also costs 16 bits for each edge of a list that was written at once |
| Shuffling rows before each write | It does nothing for `IN TRANSACTIONS`, or for a list that was collected first |
| Other ids for limited users | Their stored ids would change, and a list is still read in the order of the true ones |
| The secret order for every write, whatever the roles | It would close the first gap below. But every writing scan would then read its whole label before its first row, and hold it |

**Cost.** Where a role can hide a label's key, a writing scan of that label is sorted in the proxy. A loop of `MATCH (c:Customer) WITH c LIMIT 1000 DELETE c` reads the label each
time. Outside `IN TRANSACTIONS`, all rows that pass the scan's own filters count against the transaction's memory. This was not measured.

**What stays.** Stored ids cannot change, so those drawn before any role could hide the key keep their order. `HiddenKeyOrderTest` has that as a known issue. By reading, so do two
others. An import gives each partition a range of ids, which keeps its lists small. And a hop from many vertices may give its rows node by node, in a limited user's own statements too.

**Tests.** `HiddenKeyOrderTest`: six ways to create from a scan, for the ids of edges and of vertices, and eight privileges of which four can hide the key.

## Two attempts at what stays

**The secret order for every write** was then built ([the patch](040-secret-order-for-every-write.patch)). With it, the known issue's test passes. But every database would pay, though few hide a key. In the simulator,
twenty runs of `MATCH (c:Customer) WITH c LIMIT 10 DELETE c` on 8,000 vertices took this, in three rounds on a busy machine:

| | Messages between proxies and nodes | The simulation's CPU, s |
|---|---|---|
| As it is | 362, 880, 1,734 | 0.5, 0.5, 0.7 |
| With the patch | 18,204, 11,367, 12,558 | 3.4, 1.6, 2.1 |

Each run reads the whole label, so the usual loop of small deletes takes the square of the label's size. And it does nothing for imports, or for ids that are stored. It was dropped.

**The order of a hop** did not tell anything. On six nodes and eight partitions, a limited user ran about twenty forms of hop, from 60 or 100 vertices and over up to 20,000 edges, with `DISTINCT`, groups, `collect`, `EXISTS` and variable lengths.
A plain scan by an unlimited user, as the control, came partition by partition. No hop did, because `Expansion` gathers up to 65,536 edges and gives them in the order of its input. By reading, only a larger hop shows which nodes answered first.
A trial with 90,000 edges was stopped after a minute, without a result.

Planning every statement as a page whenever a role can hide a key would close that. It is one more condition in `Plan.of`, and it ran in these trials. It was left out: it would make all users' reads stable and sorted, for a leak that has not been seen.
