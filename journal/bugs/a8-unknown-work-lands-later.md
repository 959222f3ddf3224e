# Work that was reported as unknown landed later

**Found by** the audit of the journal and docs, and independent testing of operators' tools and suspected losses (all models).

**How it showed.** A commit failed as unknown while the directory was down. The client read to find out, saw no payment, and two seconds
later it was there. A mistaken `setRetention` on a cut-off proxy replaced its own correction when the cut healed, and expired edges for
good. A statement in batches said "Transactions committed: N" when N + 1 stayed.

**Cause.** Callers gave up after 20 s, but the session's outbox sent their work until it was answered, even from a new session. The count of
batches took a batch in doubt for a failed one.

**Fix.**

- An abandoned commit is replaced by a request to abort it if it is undecided. Reporting it as finished would have been simpler, but erases
  the decision of one that got through, before its participants have heard it.
- An abandoned command is replaced by one that does nothing, since commands are numbered by position. Commands that nobody waits for, such
  as the reopening of a fence, are kept.
- Until the directory has answered these, the proxy hands out no version. So a read through the *same* proxy does find out.
- A tick that has left cannot be recalled. So retentions, cutoffs and time properties name the version that their proxy had seen, and are
  refused if another was set since. Comparing values would have missed a correction that restores the old one. Guarding every catalog
  command so was dropped, since a far proxy would starve beside a near one that runs a migration.
- A batch in doubt has its own message.

A read through another proxy can still overtake a tick in flight, which nothing can prevent without a timer. The manual now advises an
idempotency key.

**Cost.** After an unknown outcome, that proxy's reads wait until the directory can log again. Not measured.

**Tests.** `AbandonedWorkTest`, `SettingTest` and `BatchInDoubtTest`, with the broken rules W4a, W4b and C4.

**A hole in the first fix.** Independent testing of the fix (a model) cut the proxy off at the call's *first* step, which only makes names.
The version was then taken after the cut had healed, and so included the correction. It is now taken when the call begins, and a statement
that has ended meanwhile sends nothing. A fresh setting in the same entry also used to let a stale one through.

**A second hole.** A setting that is refused as stale is sent again within its first second, since the other may have been for another type.
Independent testing (a model) stalled one for 0.7 s, closed its connection, and corrected it through another proxy. The proxy sent it again for the
client that had gone, and edges expired. The statement's end is now checked before every sending, for time properties too
(`AbandonedWorkTest.aSettingThatWasRefusedAsStaleIsNotSentAgainForAClientThatHasGone`). A call whose proxy has not yet learned that the client has
gone still counts as running.
