# A rebuild forgot the idempotency key of a command

**How it showed.** Twelve keyed `CREATE ROLE` statements ran while the archive lagged, and each role was dropped again. Three disks were lost. After
`admin rebuild`, three of the twelve repeats made their role a second time. So it was with indexes and constraints. The reverse showed too: of twelve
keyed constraints whose builds had failed, one was "already applied" afterwards.

**Cause.** A command's effect is in the directory, which no rebuild takes back. Its key's record is in a partition, and only writes to the graph carry
witnesses of it. The revocation that frees a failed build's key is likewise in one partition, while the constraint's end is in the directory.

**Fix.** The entry that changes the catalog also has `KeepKey` for each record, and a failed build logs one for its revocation. The directory keeps them
until the archive's frontier has passed their version, which takes about a second. A rebuild stores those of its partitions.

| What lost | Why |
|---|---|
| A witness in every partition | Each keyed command would need all partitions to be up |
| Answer the first call only when the archive has the key | The call that gets no answer is the very one that is repeated |
| Keep such keys only in the directory, for a day | Every keyed write would have to look there too, and backups would need them |

**Cost.** About 100 bytes in the directory for each keyed command, until it is archived. While the archive stands still they add up, and every
`HistoryReply` carries them. A transaction with a command and writes now keeps its key even if all the writes go back. It already did if the key's
partition survived. Below level 3 nothing changes.

**Tests.** `RebuiltCommandKeysTest`, four of whose five cases failed while the rebuild ignored the directory's records. The broken rule is Q6e.
`RebuildTest.butNotOneThatAlsoChangedTheCatalog` no longer leaves out the keys of lost partitions.

**Not checked.** Real processes, signed-in users, and a second loss before the archive has the first rebuild.

## A relative: a delete in stages

**How it showed.** A keyed `DETACH DELETE` had listed its vertex when that vertex's partition was lost. The list survived, so the cluster completed the
delete after the rebuild. Yet the key was free, and the repeat deleted a new vertex with the same key.

**Cause.** The transaction's only write that counted was the hold of its vertex, and that had gone back.

**Fix.** The list of deletes counts as a write, so it carries a witness and is among the record's partitions. Treating such a transaction as one that changed
the catalog would have kept the key even when the list is lost too, where the repeat is what finishes the work.

**Cost.** If the whole delete ended in the last second, its vertex comes back without its edges to other partitions, and the key stays, as for any
transaction that is kept in part.

**Tests.** `RebuiltDeleteKeyTest` failed before, with the key's partition lost and with it kept. The broken rule is Q6f.
