# A lock that was taken again in each statement failed its rivals

**Found by** independent testing under load (a model). Release 0.2.0 has it too.

**How it showed.** An open transaction repeated `SET a._lock = null` every 350 ms. An auto-commit `SET` of that vertex failed after 20 s.

**Cause.** Each early prepare takes over the holds of the one before with no gap, and gets a new half second. The only bound was 64 changes, so 32 s.

**Fix.** A transaction that has held locks for 2 s in all takes no more, so none holds them for over 2.5 s. Counting the half second from the first lock would be simpler to state, but
a transaction of several `MERGE`s with a little work between them would then lose its locks halfway, and fail where it now commits.

**Cost.** After that, a transaction finds out about a conflict only at its commit.

**Test.** `RenewedLockTest`.
