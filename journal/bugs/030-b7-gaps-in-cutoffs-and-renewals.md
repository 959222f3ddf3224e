# A new name brought later cutoffs, and renewals held too little or too much

**Found by** the second tester of the promises, a model, in the fixes of B2 and B7. Each showed on real processes.

| What happened | Cause | Fix |
|---|---|---|
| After a transaction had made a new name, a valid delete was refused for good. Beside a rival's equal cutoff, an edge was committed without its start | A new name brings the latest catalog. Reads went back to the snapshot's cutoffs, but the checks of writes did not | Both go by the draft's catalog, which has the snapshot's cutoffs and the latest names |
| A transaction renewed an edge and then merged its path. A rival, for whom the edge had expired, made a second path | Only a renewal after the `MERGE` held its names | Either order does |
| New times for two different edges of one pair conflicted, which 0.3.0 allowed | B7's fix took the pair's hold, which was exclusive | A shared hold, which conflicts only with a `MERGE`'s (E6). It needs format level 2, so until `admin finalize` one of them is replayed |

**A wrong turn.** The first idea was to give the latest catalog the snapshot's cutoffs. But `Editions` and the plans' cache take equal
versions for equal catalogs, so that would have reached other transactions.

**A lead that was no bug.** A statement gave an edge an expired time, merged its end into another vertex, and gave it a live time. The edge
was gone. A fix that moved such edges changed nothing: as in APOC, the variable holds the deleted original, so the copy keeps the expired time.

**Tests.** Four cases of `ExpiredWriteTest`, the broken rule E6a, and the store's model of conflicts, which now draws shared holds too.
