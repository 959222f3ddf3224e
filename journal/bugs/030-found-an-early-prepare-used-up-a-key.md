# An early prepare used up an idempotency key

**Found by** the tester of clients' records (a model).

**How it showed.** A transaction made a vertex by `MERGE`, deleted it and committed. The next write with its key was "already applied", ten times
in ten, as in 0.3.0.

**Cause.** The `MERGE` was prepared early (W12), which put the key's record among the writes. They then no longer cancelled out.

**Fix.** Each prepare takes the record out before it decides whether the key is used.

**Test.** `OwnedPrepareTest.anEarlyPrepareUsesUpAKeyOnlyIfSomeWriteStands` failed before.
