# A failure after the change said that nothing was applied

**Found by** independent testing of histories, of the clients and of suspected losses (models).

**How it showed.** `setRetention` failed with "Nothing was applied", or "was rolled back", although the retention stood and had expired edges,
and no audit line was written. A write whose result or profile was nested too deeply to send was committed, and reported as `LimitExceeded`.

**Cause.** Each place that could fail after a change had to guard itself, and only the delivery of rows did, for one class of exception. The
call's wait for its first cutoff let its failure through, and Bolt and the status page turned a stack overflow into a plain refusal.

**Fix.** The transaction notes what has taken effect (`LastingEffects`), and every failure passes through `Transaction.explain` on its way to
the client, wherever it arose. A retention is audited and noted straight after the change, and a failure of the wait is ignored. Ignoring it
alone would not have been enough, since a statement that has timed out fails at its next checkpoint. A change of users, teams, expiry or a
time property whose outcome is unknown is now audited too.

**Cost.** None.

**Tests.** `AppliedRetentionTest` and `AdministrativeCallTest.aFailureAfterTheCommitSaysSoWhereverItArose`. Both failed before the fix.
