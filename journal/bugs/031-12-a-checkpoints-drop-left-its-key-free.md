# A checkpoint's drop stayed while its idempotency key was free

**How it showed.** A transaction called `keystone.dropCheckpoint` under a key, and its proxy died before the commit. The repeat dropped a newer
checkpoint of that name.

**Cause.** The drop had a log entry of its own, ahead of the one that decides the key.

**Fix.** Under a key the drop goes into the draft, as `DropCheckpoint`, so one entry decides both (C7). It names the checkpoint's version. The
directory runs it after the draft's other changes, because it cannot be refused or taken back. W9's exception, which replayed a drop that met a newer
checkpoint, is gone.

| Option | Judgement |
|---|---|
| Every drop goes into the draft | One behaviour in place of two. But the manual promises that a drop acts at once, and dropping and taking `nightly` in one statement would stop working for users who have no key to gain from it |
| A take after a drafted drop applies the drop at once | That is the bug again. So under a key the take is refused, and nothing is applied |
| Keep the old way until level 3 | It keeps the wrong answer, and its code. A keyed drop is refused until then, with the way out in the message |

**The other calls that act at once.** `TERMINATE` names transactions whose ids are never used again, so its repeat ends no other. Taking a checkpoint
cannot be drafted, since it returns the version and waits until that is ready. The repeat of a take that never committed is told that the name is
taken, and changes nothing. If the checkpoint has been dropped since, it takes one, and that is the only one. Neither is applied twice, and neither is
told "already applied" wrongly, so the manual's line about them stays. One corner remains: a repeat whose transaction began before the first
committed, and which calls only after a drop, takes a checkpoint before it meets the key. Its error says that the call has taken effect.

**Tests.** Three new cases of `KeyedCommandTest`, which failed before the fix. The broken rules are W9m and W9n.

**Not checked.** On real processes only a drop and its repeat were run, over HTTP, and no crash.

**Found later.** Of six overlapping drops under one key, one was told that there is no such checkpoint. The list of checkpoints is newer than the snapshot at
which the key is looked for. A keyed transaction that misses its checkpoint is now replayed once, and so meets the key.
`KeyedCommandTest.norIsItToldThatTheCheckpointIsMissing` failed before.
