# A transaction's phases, and rights after a wait

## The problem

[Batches, combined updates and serializable transactions](batches.md) all change the proxy's transactions, and a review found three things in
their way.

- The phase was implied by five nullable fields of `AttemptSeries`, and stated nowhere.
- `AttemptReads.open` handled cues, expiry, own writes, speculation, repeatable order and a log.
- `reviewRights()` was called from over a dozen places, and each had to be remembered after a wait. [One was missing](bugs/031-found-a-constraint-declared-with-lost-rights.md).

The change was to alter no behaviour, and to cost the hot path nothing.

## Phases

The first sketch had one type for all five fields, with cases such as `Prepared`. That does not fit. Pending writes outlast their attempt when a
second statement follows a speculative write, and locks outlast every replay, so each case would have come with and without them. There are two
independent states, and one field that was no state at all.

| Was | Is |
|---|---|
| `attempt`, `nextSnapshot` | `Phase`. Both exist at once only in `WritingEarly` |
| `locks`, `overtaking` | `Stake`, which is `None` until the transaction writes. A read still allocates neither |
| `retries` | A local variable of the retry loop, which `Phase.Retrying` hands to the next attempt |

Two states had been possible to write. A released attempt could be built on, and a second `commit()` would have prepared the same writes again.
`Released` rules out both. No client could reach either. `Speculation.canBeValidated` is gone, since the phase says it.

A first version wrote `phase = phase.release()`. But a termination comes from outside the fiber, and whatever it wakes runs inside that call. If that
were the transaction's own fiber, it would close, and cancel the same request again. This was seen by reading, and never in a run. The phase now changes
before anything is let go.

## Reads

Speculation and the log exclude each other, and a cue means nothing without the log. So they are two more cases of one sealed `ReadSource`.
`AttemptReads.open` resolves a read against cutoffs and own changes, and sends it. `PresumedReads` and `MovableReads` put their own work round
those two steps. An ordinary read passes through neither.

## Rights after a wait

| Option | Verdict |
|---|---|
| `Lifeline` reviews at the end of each wait | A review can wait and throw. It would do so inside other waits, and after the commit point. It would also miss waits that go round the lifeline |
| `Caller.clearance()` reviews before it returns | `WriteRights` and the changes of users keep their `Clearance` across waits |
| `Clearance` reviews at every use | It reads the clock, at [42 ns](request-path.md), and some steps ask for each row |
| `Clearance` reviews at its first use since the fiber last stopped | Chosen. It compares one counter, which `Fiber` keeps, so no kind of wait escapes |

Only the last was built. Every decision goes through `Clearance.principal`, and both ways to commit call `requireKept`. Three calls of
`reviewRights()` remain, and none is there because of a wait:

- `Attempt.checkpoint` and `Transaction.checkRights` notice time that passed without one, as in a paused process.
- A commit makes any wait for news before it claims its early prepare, which must be able to lapse meanwhile.

It does not cover an administrative call that checks a right, waits, and then acts without the clearance or a commit.

## Is it the same?

The simulator is deterministic. Before and after, 24 seeds gave 11,554,615 events, 784 faults, 5,377 commits and 24,443 checked answers. That run
came before the last edits to `CatalogCommit` and `FinalChanges`. Three things differ on purpose:

- The missing review is made.
- A statement's first use of its rights after a wait sees the new ones. It used to see the old ones until its next read or checkpoint.
- A commit that writes and sets a retention is refused for a right lost during its prepare after judging that retention, and not before.

Bytes allocated for one statement in a whole simulated cluster, interpreted, so that nothing is optimised away:

| | Before | After |
|---|---|---|
| `RETURN 1` | 20,057 | 20,125 |
| Two hops | 44,824 | 44,960 |
| `SET` by key | 147,722 | 147,949 |

That is a few small records, and 0.3% at most. In return a signed-in user's statement reads the clock less often. CPU time was not measured, since the
machine was too crowded to show so little.

## Two broken variants had stopped being caught

Running the variants of the changed files showed that two survived, on the code from before this change too.

| Variant | Why it survived | Now |
|---|---|---|
| G3, a batch does not answer for earlier ones | The test waited until the statement's own check knew of the change | A second test lets the next batch hear of it first |
| W12c, an early prepare lapses under its commit | The commit failed, and a replay hid that | The test also demands that no other prepare is sent |
