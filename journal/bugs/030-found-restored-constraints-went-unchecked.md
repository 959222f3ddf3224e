# A restore spared an earlier release's constraints their check

**Found by** the developer of [the fix for spoilt checkpoints](030-found-spoilt-checkpoints-missed-vertices.md) (a model), who relied on that check.

**How it showed.** A new cluster was restored from a checkpoint that 0.3.0 had spoilt. A minute later, lookups by a unique value still found 213 of 252
vertices, and no check had begun. Any backup of 0.3.0 that lacks entries would have stayed so for good, and let duplicates in.

**Cause.** Every edit of the catalog spares the constraints that are newer than the last inherited id (U11). A restore raised that id only after its own edit,
which so spared all that it brought.

**Fix.** It raises the id first. No release has the mistake, since only format level 2 spares any.

**Cost.** A cluster that is restored from an earlier release's backup reads the elements and entries of each constraint once, in the background.

**Test.** `InheritedSchemaTest.unlessABackupBringsAnUncheckedConstraint`, which catches the broken rule U11r. In the case above, every vertex was found 15 s after the restore.
