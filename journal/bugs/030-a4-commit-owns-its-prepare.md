# A commit did not own its prepare

**Found by** the tester of the core, a model, on real processes.

**How it showed.** Each case took a transaction that was prepared early (W12) and also changed the catalog.

- With the directory paused for 0.6 s, `COMMIT` succeeded, the new role existed, and the new vertex did not.
- An edge that was created and deleted again was committed, beside an `expireBefore`.
- A commit that was judging a retention when its early prepare lapsed failed with `UnknownError`.

**Cause.** The prepare was one nullable field, which a timer, the watchdog and the commit all changed. The commit asked whether it was ready,
waited, and then asked only whether *some* prepare existed. So it took a lapsed prepare for a transaction without writes, and an outdated one
for the transaction's writes.

**Fix.** `PendingWrites.claim` stops the timer, aborts a prepare that later statements have cancelled out, and returns the only handle that
can publish. Whether there are writes is decided once, by that handle. A termination can still abort the prepare, and the handle then throws
its reason before anything is sent. Rights are now also reviewed after a retention has been judged, which can take long.

**Cost.** A commit holds its locks for as long as it judges a retention. One that was not prepared early always did.

**Tests.** Of the three cases of `OwnedPrepareTest`, two never ended on the old code, and the third found the deleted edge once the
abort in `claim` was taken out. The first symptom has no test of its own: it needs the rights' news to grow old between two lines with no wait
between them, and simulated time stands still there. It is the same timer as in the third, which the broken rule W12c lets run on.
