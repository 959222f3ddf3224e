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
