# A check of released keys

A second reading of [the release of keys](../releasing-keys.md), and a trial on real processes.

## Found

| What | Now |
|---|---|
| One stray `CREATE (:Account {id: null})` released an imported key, or one that 0.3.1 had stored, and slowed that label for good. The manual had promised a refusal | Only a key that `IS UNIQUE` makes at level 3 yields to a write. The others refuse, and the error names `keystone.releaseKey` |
| Nobody was told of a release | A notification, or a sentence in the error if the statement then fails, also from a batch. The proxy logs it with the user |
| An audit rule on a released key missed reads of ids, which still hold its values | Both ids and rows count |
| `CREATE (:A:B)` was refused if only A's key could yield, and `CREATE (:B:A)` succeeded | The key that stays identifies the vertex |
| With `MigrationsApplyTest` changed, nothing tested that a migration below level 3 fails before it has dropped anything | A simulated test of the order and the refusal |
| Exports hold a released key's old values, as ids | The page on erasure says so |

**Stored keys cannot be told apart.** An import names its key `Account_id`, and so does an `IS UNIQUE` without a name. The catalog has nothing
else. A refusal loses nothing and can be lifted by one call, while a release cannot be undone. So all of them go on refusing. A key now records
its origin, and an export carries that.

**A wrong first fix.** Counting former keys among a rule's keys audited the ids, and would have stopped auditing the rows.

## Tried, and found sound

A cluster was made by 0.3.1 with 60,000 imported vertices and as many edges, on 32 partitions, and then restarted on this build and finalized. Six clients created, merged,
replaced, deleted and read through two proxies. Both proxies were killed 1.8 s into a release. In that state came two exports, a backup,
the kill of a storage node and the start of an import.

- The release ended by itself after the restart. The import waited, and read its files again.
- All 1,088 acknowledged vertices were there, and the 544 deleted ones were not. No read in 4,432 operations was wrong, and no entry was missing or stray.
- Ids of vertices, and both kinds of edges' ids, stayed. A checkpoint from before read correctly, and a composite index followed a changed value.
- The backup was restored on twice the partitions, and its release ended there with every value.
- An export of a released label with the values `7`, `'7'`, `'007'`, `''` and a line break came back whole. Values of 27,000 characters were released too.

The changed tests are as strict as before. `UniqueTest` and `CatalogChangesTest` assert the same refusals of an `IS KEY`. `CommitOrder` ignores
only keys that no workload's counter reaches. `SoundFeed` expects the same of labels with keys, and for a released one fails if a row has lost its value.

## Not tried

A rolling upgrade, `admin erase` or a rebuild during a release, a staged delete or expiry beside one, and idempotency keys. Importing the exports that were taken during the release.
A release beside combined updates, which came later. By reading, a member that meets a key leaves its group and runs alone (W42).
