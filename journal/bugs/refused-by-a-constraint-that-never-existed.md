# A write was refused by a constraint that never came to exist

**Symptom.** CI failed once in `TransactionsTest.aKeyIsDeclaredOnlyOnAnEmptyLabelHoweverWritesRaceIt`. The declaration had failed, yet only
two of three racing `CREATE`s had made a vertex. The test did not print the writers' outcomes, so a lost write and a wrong count were
suspects too.

**Cause.** `IS KEY` on a label with vertices used to be refused, and is now built. Writers keep a constraint from its declaration on:

1. The first `CREATE` commits, so the label is no longer empty, and the constraint is declared for a build.
2. The second finds no entry for its value, and takes it.
3. The third finds that entry, and gets `ConstraintValidationFailed`, which no driver retries.
4. The build finds that the first two are duplicates, and drops the constraint.

No serial order of the four statements gives those answers. `IS UNIQUE` had always done this, and its test and the manual excused it. So did
the constraints of existence and type, and tentative ones, which belong to a transaction that has not even committed.

**Options.**

| Option | Verdict |
|---|---|
| Excuse it in this test too | A loader with `ON ERROR CONTINUE` would still drop a good row |
| Let the write commit, and fail the build | It needs a new message and a rule for a build that finishes meanwhile, and any writer could fail an hour's build. Not built |
| Replay the write until the build has decided | Chosen. It is the path that any write takes when the schema changes under it |

**Fix.** `Attempt.refusalBy` turns a violation of a constraint that is not ready into a `StaleSnapshot`. The write holds nothing while it
waits, so it cannot hold up the build. The cost: during a long build, a write that breaks the constraint is replayed at gaps of up to 100 ms
for 20 s, and then gets a retryable error, where it failed at once. An import still fails at once, having loaded nothing.

**Tests.** `WriteBesideBuildTest` holds the build's scans in the simulator. Eight of its twelve cases failed before the fix. The race for
`IS UNIQUE` in `TransactionsTest` no longer accepts two vertices.
After the fix, 400 rounds of each of the two races passed on real processes, on a machine whose cores were all busy. The order above was
inferred from the code, and the race was not repeated on real processes before the fix.
