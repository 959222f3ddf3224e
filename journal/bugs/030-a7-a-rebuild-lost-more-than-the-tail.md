# A rebuild lost more than the archive's tail

**Found by** the tester of history and the tester of recovery (models). Each was seen again on 0.3.0's processes.

A rebuild takes some partitions' rows back in time, and kept facts about those rows that were only true later.

| How it showed | Cause | Fix |
|---|---|---|
| A supernode was deleted and created again. The rebuild deleted the new one, in a partition that was never lost | The list of staged deletes went back. A vertex that is listed but not closed was taken for an earlier release's unfinished delete | It is taken so only under the lock `INHERITED`. Otherwise its delete has ended, and it is unlisted |
| Vertices came back with their old `id` as their `number` | A key is not in the row, and today's catalog named another | `RekeyedLabels` deletes them with their edges. It also takes a label that has since got a key from the vertices that had it as a second one |
| 16 of 520 valid constraints were dropped | Each needs two places while it is built again, and the limit was checked where an entry label is chosen | The limit is on declaring. Before `admin finalize` the old members would still drop them, so the command asks for that first |
| A restore to an earlier time failed with 404 | The new manifest named imports' objects, but not those that a restore had staged | It names both |
| After a second loss the command refused for good | The rebuild left a gap in the archive, which only its own checkpoint closed, and that needs every partition | There is no gap. See below |
| Locators kept values that they had gathered from the lost rows (a lead, since seen in a simulated cluster) | Only the filters of outliers were dropped | Both are |

**No gap.** The first three designs all gave a later rebuild a new kind of base: a description written before the partitions open, an object
that bridges the gap, or a comparison of the whole graph. The first could be restored with constraints whose entries did not fit the rows, the
second still left the moments between the plan and its last step, and the third reads everything. But the surviving partitions keep all their
changes since the frontier anyway. So the rebuild writes what it does to the lost ones as ordinary spills, and leaves the frontier where it
was. The next epoch then spans the loss. If disks go before that epoch, the second rebuild starts from the same version as the first.

Waiting in the command for the checkpoint would have passed the tester's script, and left the partitions down for good all the same.

**Limits.** Leaving the frontier is a decision of the directory, so it needs format level 2. A retention that was set in the lost tail is not
judged again against edges that come back; that lead was not tried.

**Cost.** One upload for each rebuilt partition that is changed. If a key has changed in the tail, the lost partitions are read whole once.

**Tests.** A case of `ClosedVertexTest` had relied on the wrong inference, and now has the lock that an upgrade brings.
Six cases of `RebuildTest` and one of `InheritedDeleteTest` failed before. `ReinstateTest` fails with its two broken variants.
