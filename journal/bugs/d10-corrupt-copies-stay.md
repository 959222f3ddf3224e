# Only some readers replaced a corrupt copy

**Found by** independent testing of storage (a model).

**How it showed.** One byte of an object went bad in the bucket, the nodes copied it, and the operator put the good object back, as the runbook
says. Reads of a long list went on failing for ever. So did merges, even after a restart, so `admin erase` never ended.

**Cause.** Only a query's cold fetch told the disk cache of a failed checksum. A resident segment's lists and every job's pages were checked
where they were used, and the failure went nowhere. Where the cache was told, it dropped the whole object and fetched all of it again.

**Fix.** Every reader gets its pages through two methods of `StoredObject`. `residentPage` gives nothing for a page that is corrupt in memory, so
the reader fetches it as a cold one. `checked` has the disk cache drop only the blocks that hold the bad bytes, and asks the store once more. A
segment with a corrupt block now stays resident without its hash table, where it used to be loaded again every second. A dropped block of a
kept object is fetched again after half a second, which paces reloads while the bucket's own bytes are bad.

**What was tried.** At first a dropped block came back only after four misses, and `DiskCacheTest` was loosened to match. That left a hole in
a copy that the node meant to keep through an outage of the bucket, so the test is back as it was. Writing the good page into the resident copy was dropped: readers take no lock, and the fallback already gives the right
answer.

**Cost.** A page that is corrupt in memory costs its checksum and a cached or cold read each time, until the segment is merged or reloaded.
Jobs copy each cold page once more. Not measured.

**Tests.** `CorruptCopiesTest`, and `anInvalidatedObjectIsFetchedAnew` and `onlyAnInvalidatedBlockIsFetchedAnew` in `DiskCacheTest`.
