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

**What is left.** A node that can read the marker while its uploads only time out keeps the lead, and its logs are not bounded.
Independent testing of the fix (a model) showed the same on real processes with uploads that are refused with 503 or 403: after 11 to 31 MB,
large writes timed out in five runs of five, and `status` said "Serving". `BucketWatch` goes only by reading the marker. Not yet tried: time
a node's failing uploads too. `HangingUploadsTest` is expected to fail for both.

**Cost.** One byte in each heartbeat.

**Tests.** `UnfitPrimaryTest`, with the broken variant P16.
