# Plans took the catalog for a fact

**Found by** independent testing (models) of transactions, Cypher, the core, recorded histories and suspected losses, in ten cases.

A plan is made under one catalog, and answers some questions from it alone: a label that nobody has used matches nothing, `[:!A]` is a list
of the other types, and a property is or is not the key. That is sound only for a transaction that reads that catalog's version.

| How it showed | Cause | Fix |
|---|---|---|
| `WHERE NOT a:Frozen SET a.credit = 5000` overwrote a rival that froze the account, the first time that `Frozen` was used | The test made no read, so the transaction counted as blind and took a shared hold | A plan notes whether it tests a label that has no key, or calls `labels()`. A transaction that runs such a plan is not blind |
| Later batches of `IN TRANSACTIONS` saw a rival's property but not its new label or edge, and lost every vertex of a label that got a key meanwhile | Each batch read a new version with the plan of the statement's start | The `CALL`, and the clauses after it, are *stages* with plans of their own. Each transaction runs the plan for its own catalog |
| `SET a.rank = COUNT { (:Ranked) }, a:Ranked` gave other values on the label's first use | The value was compiled before the clause's labels were noted | They are noted first |
| `CREATE (a:Mule:Person), (b:Mule)` failed with `UnknownError`, as did a race on a label's first use | Names were made once, but a new label changes which one identifies a vertex, and so which marks are needed | Names are made until the plan lacks none |
| A quiet proxy refused a statement for a key that had been dropped | Preparing planned with a catalog that was seconds old | Only the catalog of a run can refuse it |

Independent testing of the fix (a model) pointed out that a guard on `db.labels()` is of the same kind, so a call of any procedure now
counts as such a test too.

**What was rejected.** The first idea was to record a plan's assumptions, and stop a batched statement when one broke. That list would
have to follow every shortcut in the planner, and a long job would die whenever somebody used a new name. Planning again needs no list, and
also carries a job past a dropped constraint, so the check for that case is gone.

Making a stage's variables plain slots would have lost the filters that storage nodes apply for `WITH $x AS c ... CALL (c)`. So a stage
inherits the constants of the plan before it.

**Cost.** A write that finds its vertex by key and also tests a label without a key now takes an exclusive hold. A stage is planned again
after each change of the catalog. Not measured. `PROFILE` at first [missed the later plans](found-profile-missed-replanned-batches.md).

**Tests.** `CatalogChangesTest`, and two paragraphs of `known-answers.txt`. Guards by an unused type or property were suspected too, but
those do read: their cases passed before the fix, and are kept.
