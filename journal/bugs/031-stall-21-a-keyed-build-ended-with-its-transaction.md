# Under an idempotency key, a constraint's build ended with its transaction

**How it showed.** A lone `CREATE CONSTRAINT` under a key was never built if that took longer than the timeout. Release 0.3.0 had gone on with it.

**Cause.** [An earlier fix](030-found-changes-of-the-catalog-left-their-key-free.md) prepared the key after the build, and kept the constraint tentative
until then. It had rejected using the key up with the declaration, because a build that then fails would be "already applied".

**Fix.** The key is used up with the declaration after all, and its record names the build. A repeat waits while that goes on (W30). A pass that finds
duplicates stores a revocation before it drops the constraint, which frees the key. So a repeat can tell a build that failed from a constraint that
was built and dropped since, which must not come back.

The record needs the constraint's id, which only the directory gives. So it is declared tentatively, and `RevealUnique` makes it an ordinary build in
the entry that commits the key. Below level 3 the old way stays, which is slow to succeed but never wrong.

| Option that lost | Why |
|---|---|
| The proxy goes on with the tentative build after a timeout | It still ends with that proxy. Nobody can see it or stop it, and each repeat starts another |
| The record names only the constraint's name | A namesake's later failure would free the key |
| A constraint that is gone counts as failed | The repeat brings back one that was dropped on purpose |
| The catalog lists failed builds, or the constraint holds its key | It needs a new catalog format and an expiry of its own. A revocation expires with the keys |

**Cost.** Two more log entries for such a statement. Every build that fails makes one more small write, since a pass cannot tell whether there was a key.

**Tests.** `KeyedBuildTest`, whose six cases failed before the fix. The broken rules are W30d to W30f. It replaces the known issue in
`CatalogCommitTest`, which held the build up by losing every prepare. That now loses the key's too, so that nothing is declared. The new test loses only
those of entries.

**Not checked.** These were only reasoned about. If a pass has stored the revocation, and another finishes because the duplicates have just gone, the
repeat is answered rightly until that constraint is dropped, and then builds it again. If a rebuild renumbers a build that then fails, or a user drops a
build that no first call waits for, the key stays used.
