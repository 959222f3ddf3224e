# A limited writer could test for a forbidden vertex's unique value

**Found by** independent testing of the fix for [rights](c2-rights-from-physical-reads.md) (a model). The bug was older than that fix.

**How it showed.** In an explicit transaction, a writer limited to accounts ran `CREATE (:Patient {email: $e})`. It was refused if a patient had
that address, and succeeded if none had. The writer then rolled back.

**Cause.** Writes are checked at the prepare. A duplicate made the statement check them at once, so that its error would tell nothing, but the
difference between the two outcomes told the same.

**Fix.** Before a statement takes unique values, it checks the writes to the vertices that take them.

**A regression on the way.** At first each such statement checked all of its transaction's changes, which made a limited user's long transaction
quadratic. Independent testing of the fix (a model) measured 15.0 ms for one `CREATE` after 60,000 others, against an administrator's 3.9 ms. Writes to
other vertices tell nothing about the value, so they are now left to the commit.
`SecondLabelRightsTest.takingAUniqueValueLeavesTheWritesOfOtherVerticesToTheCommit` failed before that.

**Cost.** For a limited user, each such statement goes through the changes of those vertices.

**Tests.** `SecondLabelRightsTest.aForbiddenWriteDoesNotTellWhetherAUniqueValueIsInUse`, which failed before the fix. The generated statements
of `LimitedUserTest` had missed it, since their graph has no unique constraint but keys.
