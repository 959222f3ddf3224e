# PROFILE left out the batches after a change of the catalog

**Found by** the author (a model) of the fix that [plans each stage anew](a6-plans-follow-the-catalog.md), as a cost of it.

**How it showed.** If anyone used a new name after the first of four batches, the profile showed a quarter of the rows, and none for the
clauses after the batches.

**Cause.** Counts are kept for each step, and the profile described only the steps of a stage's first plan.

**Fix.** A stage tells the profile each plan that it runs. A plan whose steps read the same as an earlier one's shares its counts, and any other
is shown beside it.

**Cost.** Under `PROFILE`, each batch compares its plan with the earlier ones. Not measured.

**Test.** `ReplannedProfileTest`.
