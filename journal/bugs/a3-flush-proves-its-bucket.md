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

**What is left.** A node none of whose partitions has been flushed since a copy under 20 s old was made cannot tell it from the bucket.
[A later find](found-restarted-nodes-adopt-a-recent-bucket-copy.md) showed that remembering only its own uploads was not enough. 

**Cost.** Each job ends two round trips later, and costs a 1-byte read for each object and a share of a marker's read. A renewal costs one
more write and a delete. A primary that is cut off from the directory logs no manifest. A node whose newest upload is lost within 30 s stops
flushing until it is back, or until `take-bucket`. Not measured.

**Tests.** `SwappedBucketTest` and `GuardedEndpointTest`, with the broken variants B3a, B7a and B7b.

Three tests had to change. `BucketTest` counted the bucket's objects after a late write, and now checks the marker's serial. `StallTest`
took a deposed primary's late upload from its manifest, which it no longer logs, and now takes it from the bucket. `MoveTest` assumed that no
early flush falls into a short outage, and now holds flushes back.
