# `AlreadyApplied` was said of what was not applied

**Found by** the tester of keys and the tester of leads, and the last case by the reader of the known issues.

## Another team's write

**How it showed.** One service had a token for each tenant. The second tenant's `payment-1` was told `AlreadyApplied`, and was not stored.

**Cause.** A key has a second record under the user's id, so that it follows a change of team. A token's id is only its subject, which can be in several teams at once.

**Fix.** Only a user of the catalog gets that record, since it is in one team at a time. The team's record, which every release has stored, stops its own repeats as before.
An error of its own for "used under another team" lost: both tenants' payments are valid, and 0.3.1 stored both.

**Cost.** A subject of single sign-on that repeats a write under another team applies it again, as in 0.3.1. Nothing tells that from the tenants' case.

## A constraint that never held

**How it showed.** A keyed `CREATE CONSTRAINT` timed out, and the unfinished constraint was dropped. The repeat was told `AlreadyApplied`.

**Cause.** Only a pass that found duplicates, or a first call that still waited, stored the revocation. A rebuild gave the build an id that no key named. And a
revocation stayed if the build finished after all, so that a repeat could bring a dropped constraint back.

**Fix.** Both ways to drop a constraint go through `KeyedBuilds.settle`. It stores the revocation if the constraint has never held, and deletes it otherwise. The drop of
an unfinished one is refused if that has become ready, and its replay settles again. From level 4 a constraint keeps its first id through rebuilds. Below that,
`admin rebuild` frees the keys of unfinished builds. A key that 0.4.0 left used in this way has no trace of it, and expires within a day.

| Option that lost | Why |
|---|---|
| The directory marks a dropped constraint that never held, and the clean-up revokes | The neatest, but it needs level 4, so a second way would be needed until then |
| The revocation is a write of the dropping transaction | A transaction that also builds a constraint cannot hold prepared writes |
| A record for each name, listing how its constraints ended | A new stored format too, and two creations at once can confuse it |

**Cost.** `DROP CONSTRAINT` now reads one partition, and writes it if the constraint is unfinished. So it waits while that partition is down.

## A checkpoint that was taken again

**How it showed.** A slow repeat took a checkpoint after the first call's had been dropped, and was then told `AlreadyApplied`. The checkpoint stayed.

**Cause.** The key was looked for only at the transaction's snapshot, and at its commit.

**Fix.** It is looked for again before the take, and after it. The transaction keeps its snapshot until then, so the new checkpoint cannot be ready, and no other call can have
returned it. It is dropped if the key has been used. That costs a keyed take two small reads.

## A paused proxy with a twin

**Cause.** A proxy counted as restarted when another had its host name and listening address, which containers can share. `TERMINATE` then did not miss it.

**Fix.** On Linux the digest also has the kernel's boot and the network namespace, in which only one process can have that address. A proxy that crashes and comes back in
another namespace is now missed for 20 s. This was not run with two containers.

**Tests.** `TeamsKeysTest`, `KeyedBuildTest`, `RebuiltCommandKeysTest`, `OverlappingCheckpointTest` and `NetworkStackTest`, and the broken rules W9w, W9x and W30g to W30i.
