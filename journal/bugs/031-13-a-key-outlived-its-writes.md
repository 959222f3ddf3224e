# After a rebuild, a key outlived all of its transaction's writes

**How it showed.** Forty keyed transactions each created a vertex just before three disks were lost. After `admin rebuild` and forty repeats, vertices
were missing: their partitions had gone back, their keys' had not, and the repeats were told "already applied".

**Cause.** Nothing said where a key's transaction had written.

**Fix.** From level 3 the key's record lists those partitions, unless the transaction also changed the catalog, which no rebuild takes back. The rebuild
already reads the kept partitions' late commits. For each record whose partitions are all lost, it stores a *revocation* in the first of them. A repeat
that finds the record looks there too.

| Option | Judgement |
|---|---|
| Delete the record before the rebuild's last step | A rebuild may be given up, and must have changed nothing then |
| Delete it afterwards | A crash between the two leaves the wrong answer for good, and without one there is a window |
| **Store a revocation in the rebuilt partition** | Chosen. It appears with the entry that takes the writes back. Until then the repeat waits for that partition, where it was told "already applied" of writes that were about to go |

A record's place follows from its key's hash. So the revocation's key is the first integer, counting from a hash of the record and its stamp, that
falls into that partition. The stamp keeps a second use of the key from being revoked with the first. The record has the number of partitions, so a
restore into more of them finds the same one.

**Cost.** A few bytes in the record for each partition written. A repeat makes one more read, needs that partition to be up, and computes about as many
hashes as there are partitions. None of this was timed.

**Tests.** `RebuildTest`, whose known issue failed before the fix. The broken rules are Q6c and Q6d.

**What remains.** Each was only reasoned about.

- A record that was written below level 3 has no list, and stays.
- If two rebuilds in a row each take back a part of one transaction, its key stays. That has since been [fixed](a-key-outlived-two-losses.md).

The key of a transaction with only a command was lost with its partition too. That has [its own entry](031-found-a-rebuild-forgot-a-commands-key.md).
