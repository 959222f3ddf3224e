# A3: flushes went to an empty or old bucket, and the logs were cut

**Found by** independent testing of storage and of the operators' tools (models).

**How it showed.** The blob service was restarted for five seconds with an empty folder. Waiting uploads were retried into it, their
manifests were logged, and the real bucket lacked acknowledged writes. With an old copy of the bucket, a steward even renewed its marker, and
the cluster used it from then on.

**Cause.** A proof of the bucket lasted 10 s whatever happened meanwhile, and nothing was checked after an upload. A steward took every
outdated marker for a paused steward's late write.

**Fix.**

- A job's manifest is logged only after `UploadProof` has read the endpoint's marker and then the first byte of each new object (B7). The
  marker alone, as first proposed, passes if the real bucket comes back between the upload and the reading. In this order it takes two swaps
  within one round trip to fool both.
- After any failed request, the S3 client asks its `WriteGuard` before the next attempt at a change on that endpoint. Ending the node's
  proof would not have done: the retries were already below the node, in `Retries` and the scheduler's queue.
- Any reading of the markers but a good one ends the proof, unless the directory has only yet to confirm a renewal.
- Each renewal first writes a *stamp*, named by its serial. An outdated marker beside a current stamp is a late write, and counts as lagging.
  Without one it is an old copy, and nobody mends it.
- A copy under 20 s old has a good marker, so each reading also looks for the node's newest upload, while that is so young (`EndpointCheck`).

[A later find](found-restarted-nodes-adopt-a-recent-bucket-copy.md) showed that a node must go by its manifests, and not only by its own
uploads. Even then, a node none of whose partitions had been flushed since the copy was made flushed into it, while the others refused, and
neither bucket was whole. D4's change of lead even sent it more partitions. So heartbeats now name each node's newest objects, the leader
passes the newest of them on to all (`NewestReports`), and every reading looks for those too. The leader also logs them, and keeps naming those
of a partition whose nodes are all down, or a node could start and flush before the only ones that know better. So that those stay in the
bucket, a node deletes nothing while it is out of touch with the directory.

A delete that was answered with 503 was retried with no look at the marker, for up to 5 s past the proof. The guard now counts every retryable
failure of a delete.

Testers found four faults in that: [a lost partition stopped all flushes](found-lost-partition-stops-all-flushes.md),
[an objection was forgotten](found-directory-outage-flushes-into-a-copy.md), [an old folder accused the bucket](found-old-folder-accuses-the-bucket.md),
and [throttling failed many jobs](found-throttled-bucket-fails-jobs.md).

**What cannot be fixed.** A copy that lacks nothing gives the same answer to every request as the bucket. The cluster then moves there, which
loses nothing, and the former bucket is refused as the old copy. The first test of this issue demanded that such a copy be refused.

**The last 0.4 s.** News of an upload took that long to reach every node, and a swap within it still left neither bucket whole.
[Seals](found-copy-swapped-in-just-after-a-flush.md) closed that.

**Cost.** Each job ends two round trips later, and costs a 1-byte read for each object and a share of a marker's read. A renewal costs one
more write and a delete. A primary that is cut off from the directory logs no manifest. A reading looks for up to three more objects. If one
of the newest objects is really lost, all nodes stop flushing until it is back, or until `take-bucket`. The directory logs up to 20 more entries
a second while nodes flush. Not measured.

**Tests.** `SwappedBucketTest`, `RecentBucketCopyTest` and `GuardedEndpointTest`, with the broken variants B2c to B2e, B3a, B7a and B7b. B2e, the wait for every live node's
report, once had the name B2c, and was dropped by mistake when that rule changed.

Three tests had to change. `BucketTest` counted the bucket's objects after a late write, and now checks the marker's serial. `StallTest`
took a deposed primary's late upload from its manifest, which it no longer logs, and now takes it from the bucket. `MoveTest` assumed that no
early flush falls into a short outage. It held flushes back for a while, until [such a flush was made to wait](f-warnings-cut-without-fixes.md).
