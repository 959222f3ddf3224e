# A hidden vertex showed at checkpoints once it was deleted

**Found by** the check of [the fix of C6](030-c6-hidden-keys-order-and-checkpoints.md), a model. That fix stored a record for each change of a label.

| How it showed | Cause |
|---|---|
| The vertex showed again when a later one with its key lost the label | Both shared one record |
| So did one that got the label by being replaced, by `mergeNodes` with a new key, or under 0.3.0 | Only a patch left a record |
| With `--memory 128m`, one transaction could relabel 80,000 vertices, against 190,000 on 0.3.0 | A record takes more of a node's room than the patch |
| Digests of deleted vertices outlasted `admin erase` | The records were live data |
| Records could go too soon (found by reading) | They went by clocks, with ten minutes for a commit. And a transaction could go on reading a checkpoint that had just been dropped |

**Fix.** A living vertex has its labels in its row, so only a delete needs a record (K13). It lists each set of marks with which that key
has ended. A record goes when the earliest checkpoint is seen to have it, which takes no clock. `admin erase` replaces the checkpoints once
more, at its start, so that it can delete the records and reveal nothing.

| What lost | Why |
|---|---|
| Keying the old records by the creation stamp | It mends only the first row above |
| No record for a vertex without marks | It may have lost a granted label, and a delete by 0.3.0 would read the same |
| Records in earlier transactions of their own | The large one holds flushes back, so they take the same room |

**Cost.** A delete of vertices whose label has ever had a second one takes two more rounds of reads, and writes a small row for each. A large one
writes 8 bytes for each, which [at first lowered its limit](030-found-last-labels-shrank-a-delete.md). Relabelling takes 190,000 vertices again, in
a single run on real processes. A limited user's transaction at a checkpoint scans the packs once, and holds up to 16 bytes for each
vertex of the large deletes since.

**Two gaps in the fix.** A tester, a model, found both on real processes. A record was in its digest's partition, so `admin rebuild` could keep a
delete and lose its record. Records and packs are now in their vertices' partitions. And readers skipped the records of a vertex that seemed to have
lived on, but a new key can equal an old generated id. That shortcut is gone.

**What stays.** A vertex that 0.3.0 deleted has no record, and goes by its labels at the checkpoint until that ends. Nothing tells it from
one that was deleted in plain sight, and hiding both would change a checkpoint's answers. `LastLabelsTest` has the case, as expected to fail.

**Tests.** `LastLabelsTest`, which catches K13, K13a and K13b, and `ErasureTest` in `acceptance`. At first 96 of the simulator's
seeds failed: it compares rows by their text, which gave a byte array's address. That now gives its bytes.
