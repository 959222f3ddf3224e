# Mending what had passed a fence

[A write that passed a fence](030-a1-a-write-passed-a-fence.md) left no trace of having done so. So every cluster that an earlier release
ran is treated as damaged.

| What it could miss | Where that lives | The repair |
|---|---|---|
| An index's value, or an outlier | Only in the memory of locators and proxies. Index files are made from segments, and were right | A restart would do, but proxies copy filters from each other, so a wrong one can outlive a rolling upgrade. A proxy that starts at level 1 has all of them made again |
| A unique constraint's entry | In the graph | The check of rule U11 adds the missing entries and deletes the stray ones |
| The drop of a constraint | An entry under a label that the next constraint reuses | That constraint is checked after its build. So in an upgraded cluster most new constraints cost one more scan |
| Uniqueness, existence or type | In users' data | Only users know which value is right. `status` names the constraint until they have corrected it |
| An import's closed label | In users' data | None: the overwritten row is gone, but for backups and history |

**Options that lost.**

- Building each constraint again, as `admin rebuild` does. A build that meets duplicates drops its constraint, and until it ends every lookup
  is a scan.
- Sharing the check among proxies by slices. Deleting one of two duplicates can leave the other without an entry, perhaps in a slice that is
  already done. So only a comparison at one version can end a check.
- A new state in the catalog, which would have had to wait for `admin finalize`. The slices of a ready constraint were unused, and 0.3.0's state
  machine lets a proxy mark them. At level 1 a finished check marks them as referred, which level 2 takes for not yet done.

**A second tester**, a model, found that deleting the duplicate without the entry, as `status` asks, deleted the survivor's. Until a constraint is
checked, a writer now reads an entry before it deletes it, which costs it one more read. If the duplicate that *owns* the entry is deleted, the other
still lacks one until the next check.

**Cost.** Two background scans of each inherited constraint's label, by one proxy, which starts again if that proxy ends. Each start of a
proxy before `admin finalize` costs one build of each filter and one round of the locators. Neither was measured.

**Tests.** `InheritedSchemaTest` writes rows without their entries at level 1, and upgrades.
