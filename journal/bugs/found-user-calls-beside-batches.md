# Calls of users and teams did not work beside batches

**Found by** independent testing of the fix for [administrative calls](a9-administrative-calls.md) (a model), which had caused it.

**How it showed.** A `setTeam` after batches that had made the team failed, and blamed a rival. A batch did not see a user made before it. And
rows reached the client before a `dropUser` of the same statement had committed.

**Cause.** Calls outside the batches were held to the statement's end, and checked against the catalog from before the batches. The first
test of that mixture only had batches that wrote data.

**Fix.** A statement in batches has no commit of its own, so each call outside its batches acts at once, as it did in the last release. It is
logged like the other calls that do, so it is not repeated, and a later failure says that it stays.

**Cost.** None.

**Tests.** `AdministrativeCallTest.batchesAndTheCallsAroundThemSeeEachOther`, which failed before the fix.
