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

**Through another proxy.** The first fix left a read through another proxy free to overtake a tick in flight. Work can land late in two ways: the
tick is delayed on its way, or the leader has proposed it and the log is stalled, while versions, which need no disk, are still given.

Each reply now grants a deadline, 5 s ahead on the leader's monotonic clock, and each tick repeats the latest. The leader ignores work whose deadline has
passed or is another leader's, and gives no version while work that it took is undecided past its deadline. A proxy that gives up waits 5.5 s
more before it says so. No clocks are compared, and only the rates of two monotonic clocks matter.

Three other ways were thought through and dropped:

- Letting the session expire, with versions withheld meanwhile. A new leader cannot know how long a session has been silent, so every
  election beside a dead proxy would have stopped reads for 1.5 s.
- Having a reader abort an old pending transaction that it meets. Replicas lose its age when they restart, and commands have nothing pending.
- Ignoring only the overdue commit, and answering the tick. The proxy would take the reply for an abort, which the log does not hold.

A client that loses its *connection* during a commit cannot be given this promise, since its own `COMMIT` may still be on its way. Only an
idempotency key helps there.

**Its cost.** An unknown outcome is reported after 25.5 s instead of 20. After an election, commits wait for one more round trip. Reads wait
while the directory's log has been stalled for over 5 s with a client's work in it, where they used to go on. Not measured.

**Its tests.** `LateCommitTest`, with the broken rules W16a to W16d.
