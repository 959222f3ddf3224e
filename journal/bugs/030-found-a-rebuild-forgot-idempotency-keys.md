# After a rebuild, a repeat under an idempotency key applied again

**Found by** a model that [read the project's record](030-found-what-the-record-had-accepted.md).

**How it showed.** On real processes, 30 keyed transactions each added 1 to every vertex while the bucket was paused. Three of four nodes then lost
their disks. After `admin rebuild`, 9 of the 30 repeats applied, and the vertices of the partitions that were never lost had 39.

**Cause.** A key's record is in one partition. Nothing in the others said that their share had had a key.

**Fix.** Rule Q6. Each share also logs a hold of the pair of the key's record and a vertex that it writes. The rebuild already reads those shares to
mend edges, and now makes the records again too. In the same run, no repeat applied, and those vertices had 30.

The record had said that this needs a new kind of change. A hold of a pair already names a far vertex, stores nothing, and is archived, so no format
changes, and nodes of 0.3.0 take it.

| Option that lost | Why |
|---|---|
| Store the record in every partition that is written | A repeat would have to ask them all, for a day, and may write others than the first did |
| Undo such transactions in the kept partitions | Later ones have read their writes |

**A wrong guess.** The record's own partition seemed to need no witness. But an edge can be mended from there, and outlive a second loss that takes
that partition. The test of two losses found one duplicate in 400.

**Limit.** A transaction that is kept in part stays so, since its repeat is refused.

**Open.** Neither case can be mended from what is stored.

- Transactions that a proxy of 0.3.0 made have no witness, and nothing that is left names their keys. Their repeat applies again.
- A key in a kept partition stays even if all of its transaction's writes went back, so the repeat is told "already applied". The rebuild could
  delete each late key that has no witness. But a share does not name the other participants, so such a key looks like that of a command, or of
  0.3.0's write to a kept partition, and those would then apply twice.

**Cost.** A keyed transaction sends and logs its key once more for each partition that it writes, and each keeps a hold in memory until its next flush.
It was not timed.

**Tests.** Three cases of `RebuildTest`, with the broken rules Q6a and Q6b. Two more are known issues.
