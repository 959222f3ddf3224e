# Commands left their idempotency key free

**Found by** a tester of [the earlier fix](030-found-changes-of-the-catalog-left-their-key-free.md) (a model).

**How it showed.** On real processes, a repeat of `GRANT ROLE admin` under its key gave back a role that had been revoked since. A repeat of
`keystone.dropCheckpoint` dropped a newer checkpoint of that name. Under a key, `keystone.checkpoint` was refused for coming after a read.

**Cause.** What a transaction had left in its draft decided whether it used up its key. Users and teams were excepted, checkpoints are not in
the draft, and `DROP ROLE IF EXISTS` may leave nothing there. The read that came before the checkpoint was the proxy's own lookup of the key.

**Fix.** The statement's text decides, in `PreparedStatement.isCommand`, from the access that each procedure declares. So a new procedure is
covered without a change. The lookup of the key no longer counts as a read, which also lets a keyed `db.awaitIndexes` give up its snapshot.

A checkpoint's drop acts at once, so a repeat that had begun before the first committed would find its key used too late. Under a key, a drop
that meets a checkpoint newer than its snapshot is replayed first (W9).

Projected graphs still leave the key free. Each is one proxy's copy, and goes with it. A driver's retry through another proxy has to make it
again, and would be told "already applied".

**Cost.** A keyed change of users or teams needs its key's partition to take writes. 0.3.0's manual said that such a change leaves its key free,
so a program that gives two of them one key now gets `AlreadyApplied` for the second.

**Open.** If a transaction drops a checkpoint and never commits, the drop stays and the key is free. A repeat then drops any newer checkpoint of
that name. The directory takes a drop in an entry of its own, and only a new command could decide it together with the key. Committing the key
first would say "already applied" of a checkpoint that a crash has left.

**Tests.** `KeyedCommandTest` runs 45 changes twice under a key, and fails if a procedure that changes anything is not among them. The broken
rules are W9k and W9m.
