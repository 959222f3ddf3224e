# A rollback kept changes of the schema and of expiry

**Found by** independent testing (a model). The manual said so, but that did not make it safe.

**How it showed.** `expireBefore` in a transaction that was rolled back destroyed edges for good. After a rolled-back `DROP CONSTRAINT`, a
duplicate got in.

**Cause.** These statements went to the directory as they ran. [An earlier fix](a9-administrative-calls.md) had made changes of users wait for
the commit, and had only taught replays and error messages to live with the rest.

**Fix** (C7 and U8 in the protocol).

- An attempt keeps every change of the catalog in a `CatalogDraft`, which the directory's own editor previews. So a command that cannot work
  still fails at its statement, with the same message.
- The command that applied changes of users now takes any changes, all or none, and still decides the transaction's writes.
- A refusal at the commit is replayed like a conflict. That replaced three special cases: the recursion when a rival's constraint came and
  went, the one for a label's new carrier, and the replay that was postponed after a schema command. A transaction now stays at its version.
- Calls of expiry are planned once, and a replay reuses the plan, since it depends on the clock. Schema commands are planned again, so a key
  whose label has come into use becomes an ordinary constraint.
- A retention commits with its first cutoff. The call used to poll until the directory had moved it.

**Choices.** None of the alternatives was built.

| Question | Chosen | Why not the other way |
|---|---|---|
| When is a constraint built? | In the commit, before the entry that decides | Built by its statement, it would refuse other clients' writes for as long as a transaction stayed open. Built after the entry, a duplicate would fail a commit whose `DROP CONSTRAINT` stood |
| What if the build outlasts the timeout? | A constraint that is its transaction's only change is declared first, and the build goes on, as before. Otherwise nothing stays | At 24,000 vertices a second, the default timeout would allow no constraint on over 7 million |
| When is a key's label closed? | Only during the commit | An idle transaction would stop the label's writers |
| Do plans use the draft? | No. Only cutoffs, checks of written times and the procedures that list the schema do | Plans are cached by the catalog's version, which a draft lacks. A new index is not built yet, and a dropped one is still right at the snapshot |
| What if a rival sets the same retention? | The later commit fails as retryable | Applied in commit order, an old open transaction would undo a correction |

**What nearly went wrong.** A proxy ignores a termination while a commit is with the directory. A setting that was refused as stale would then
have been replayed for a client that had gone, which `AbandonedWorkTest` forbids. The termination now counts once the refusal has come.

**Cost.** The directory's log has format 4. Two explicit transactions that race to `CREATE INDEX ... IF NOT EXISTS` no longer both succeed:
the second was told that it had added an index, so it fails as retryable. A retention is judged at its call and
[again at its commit](second-look-at-the-fixes.md). Names of labels, types and properties are still made at once, as they are for writes.

**Tests.** `CatalogCommitTest`, and in the simulator `Migrations` and expiries that are rolled back. The broken variants are C7a to C7d, U8a
and U8b.
