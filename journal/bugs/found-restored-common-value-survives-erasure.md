# A restore put a user's text where erasure does not reach

**Found by** independent testing of the operator's tools (a model). It is a gap in the fix of [B11](b11-erasure-missed-places.md).

**How it showed.** Release 0.2.0 had made a string an index's common value, and was backed up. After a restore, a delete of those vertices
and `admin erase`, the string was still in the directory's log.

**Cause.** The restore logged the backup's catalog as it was. A proxy soon withdrew the value, but the entry stayed until its log file went.

**Fix.** A restore brings no common value along. They are only a shortcut, and proxies declare again those that hold.

**Cost.** After a restore, traversals lack that shortcut until a proxy has sampled the index again. Not measured.

**Test.** `BackupSeriesTest.anEarlierReleasesCommonTextIsNotRestored`.
