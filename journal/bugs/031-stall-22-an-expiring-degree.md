# The degree of an expiring type read the whole list

**How it showed.** For a cold list of a million edges and 10.3 MB, [one delete or 1,000 scattered expired edges](030-found-an-expiring-degree-reads-the-list.md) made a count read 6.3 MB.

**Cause.** A group's size was taken only if the list had no tombstone at all, and the group no expired row.

**Fix.** Groups are ranges of ids, so a tombstone matters to one. Within a group rows are sorted by time, so the expired ones fill its first chunks. The count is the group's size, less what those hide.

| Case | Before | Now |
|---|---|---|
| 1,000 expired edges all over the list | 6.3 MB | Under 0.21 MB |
| One delete | 6.3 MB | 0.82 MB, which is one group of eight |

**Still open.** Deletes in every group still read them all. A tombstone cannot be subtracted, since a merge may have dropped its edge as expired. Its row cannot be looked up either, since a group is indexed by time and far end,
and a stored tombstone has only an id. Either needs a new format of segments, which was not built. Times that are floats, or missing from some row, still make their groups be read.

**Tests.** Two cases of `LongListTest` failed before, and one is still expected to. `StoreModelTest` compares random counts under random cutoffs with a model. Time was not measured, only bytes.
