# A limited writer could test for a forbidden vertex's unique value

**Found by** independent testing of the fix for [rights](c2-rights-from-physical-reads.md) (a model). The bug was older than that fix.

**How it showed.** In an explicit transaction, a writer limited to accounts ran `CREATE (:Patient {email: $e})`. It was refused if a patient had
that address, and succeeded if none had. The writer then rolled back.

**Cause.** Writes are checked at the prepare. A duplicate made the statement check them at once, so that its error would tell nothing, but the
difference between the two outcomes told the same.

**Fix.** A statement checks its writes before it takes any unique value.

**Cost.** For a limited user, each such statement goes through all of its transaction's changes. Not measured.

**Tests.** `SecondLabelRightsTest.aForbiddenWriteDoesNotTellWhetherAUniqueValueIsInUse`, which failed before the fix. The generated statements
of `LimitedUserTest` had missed it, since their graph has no unique constraint but keys.
