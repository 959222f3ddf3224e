# The last flush before a power cut was forgotten

**Found by** independent testing of [the fix for a lost partition](found-lost-partition-stops-all-flushes.md) (a model).

**How it showed.** All nodes died a second after a flush, and the endpoint got a copy of the bucket that lacked it. That partition's nodes stayed
off, and the others flushed into the copy in three runs of three. With 4 s between the flush and the cut, they did not.

**Cause.** A backup named a new segment only at its next reading of the marker, up to 2.5 s later. If its primary was marked dead first, the
leader took the backup's word for the partition, and dropped the object from its log.

**Fix.** A node looks through its manifests in the tick after any has changed.

**Cost.** While flushes go on, and only then, a node walks all its segments ten times a second, on its core loop. Not measured.

**Tests.** `RecentBucketCopyTest.norIfThatPartitionsPrimaryDiedJustBeforeItsBackups`.
