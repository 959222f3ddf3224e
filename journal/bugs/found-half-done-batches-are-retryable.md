# Half-done batches failed with a retryable code

**Found by** independent testing of the fixes for rights and administrative calls (a model). The bug was older than those.

**How it showed.** A user's team was changed while its statement ran in batches. The statement failed with `AuthorizationExpired`, which
drivers call retryable, and an application that retried it credited 23 accounts twice.

**Cause.** After a committed batch, only the transient codes were replaced by one that is not retryable.

**Fix.** `ErrorCode.isRetried` names every code that drivers retry, and batches use it as schema commands do.

**Cost.** None.

**Tests.** `ChangedRightsTest.batchesThatLoseTheirSignInHalfwayAreNotRetryable`, which failed before the fix.
