# One lost partition stopped the writes of all

**Found by** independent testing of [the fix for A3](a3-flush-proves-its-bucket.md) (a model). That fix had caused it.

**How it showed.** Seven nodes were killed, and four came back. A partition with three live copies took 16 writes of 100 kB, and then timed
out. Nothing was flushed, and `status` gave no reason.

**Cause.** A process had its first proof of the bucket only once a member of each partition had named its newest objects.

**Fix.** The leader logs the cluster's newest objects, and keeps naming those of a partition whose nodes are all down. A process waits only for
the live nodes. So that a logged object stays in the bucket, a node deletes nothing while it is out of touch with the directory. A bound on the
wait, as proposed, would have let the first nodes flush into a copy once it had passed.

At first any running member counted as speaking for its partition. A tester (a model) suspected that one with an empty folder so erased the
logged objects, and a simulated test bore that out. Only a live copy now counts.

**Cost.** One more command in the directory's log, and a list in its snapshot. Deletes pause in an outage of the directory.

**Tests.** `RecentBucketCopyTest.besideTheRealBucketTheyFlushThoughThatPartitionStaysDown`, and the broken variant B2c.
