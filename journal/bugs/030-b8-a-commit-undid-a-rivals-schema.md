# A change of the schema applied to what it had not checked

**Found by** the testers of the core, of commits and of the catalog, all models.

| How it showed | Cause | Fix |
|---|---|---|
| An open `DROP INDEX` or `DROP CONSTRAINT` dropped the namesake that a rival had since made | The drop had no precondition, and its replay looked the name up again | The edit remembers what it replaces, and a replay must find the same. From level 2 the directory checks the index's id too |
| `setTimeProperty` overwrote a rival's | The precondition left out the property | It is in. From level 2, two settings of a type in one log entry conflict too |
| A constraint that was announced as the key committed as an ordinary one | A replay compared only rows and counters | It compares the kind of each edit. The commit fails as retryable, and the retry announces no key |
| A failed `import --from` removed the constraint of a graph that another run had loaded, or a client's retention | It undid its schema unconditionally | It counts a rule's rows behind a fence, and leaves the rule if they have grown. It removes a setting only if that is unchanged. A run that succeeds applies its schema once more, since a rival may have taken back what it found in place |
| A key hid a vertex that had just gained its label | The directory took any fence of the proxy's session for the new carrier's | From level 2, the label's own fence must close its carriers |

`CatalogCommitTest` had a case that *required* the announced key to become a constraint. It now requires the failure, and the same constraint
from the retry.

**A mistake.** The first version of the import's undo asked for the format level by a call that blocks, on the loop that had to answer it. So a
failed import that had made an index hung, with its label closed. It was landed before `RivalImportTest` had run, which then found it.

**Cost.** The parts that need level 2 are decisions of the directory's state machine, which a rolling upgrade cannot change earlier.

**Not changed.** A later tester (a model) showed that an open `DROP CONSTRAINT` of a key drops an identical one that a rival has dropped and declared again.
A key has no id and its label must be empty, so nothing tells the two apart. Drop, declare, drop is a serial order with just those answers.

**The undo has gone since.** It could not know of a client's `IF NOT EXISTS`, so an import now [publishes its schema last](030-b8-an-import-took-back-its-schema.md).

**Tests.** Six cases of `CatalogCommitTest` failed on the old code. `KeyFenceTest`, `SettingTest` and `RivalImportTest` have the rest.
