# D4: a node that could not do a primary's work kept the role

**Found by** independent testing of the core (a model).

**How it showed.** One node of four lost its way to the bucket. Nobody flushed its partitions, their logs filled every node, and the whole
cluster refused writes. Another came back from a power loss with its write port closed, and all writes to its partitions failed. Killing the
node ended both.

**Cause.** Nothing that chose primaries knew about the bucket. And a peer was timed only after its first answer, so nobody ever complained of
one that had given none.

**Fix.** Heartbeats say whether a node has been without a proof of the bucket for 15 s, or has had one for 5 s. `BucketReach` hands the first
kind's partitions to backups of the second, and its offers to lead are ignored (P16). The two times keep an outage for all from moving
anything. The leader picks the heir, since a plain resignation could pass the role back and forth between two such nodes. A peer that leaves
its first batch unanswered for 2 s is timed from then on, and so is benched.

**What failed.** The times first followed the proof's length, which is under a second in tests, and two tests that hold a primary's upload
back lost their primary. The balancer first distrusted such a node for 30 s, which kept it from leading as soon as it was warm again.

**Uploads.** Independent testing of that fix (a model) gave one node of four a bucket that it could read, while its uploads got 503 or 403.
After 11 to 31 MB, large writes timed out in five runs of five, and `status` said "Serving". Now `UploadCheck` times how long a node has had
something to upload with no success. That is reported after 10 s, and counts as having no proof after 15 s. Jobs alone would not do as the
measure: a long merge is not a fault, and a node that has lost its partitions has no job with which to recover. So after 3 s it tries a
16 KiB upload, by the same client as its jobs.

**Cost.** One byte in each heartbeat, and a small upload every 3 s while a node's only jobs are long. When no node can upload, the lead
passes to each backup once, since a node finds out only by trying.

**Tests.** `UnfitPrimaryTest` and `HangingUploadsTest`, with the broken variants P16 and P16a.
