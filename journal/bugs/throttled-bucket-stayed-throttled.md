# A throttled bucket made the nodes ask faster

**Found by** capping the requests for the marker's prefix in a mock of S3 (a model).

**How it showed.** With a cap of 10 reads a second, six nodes took no write. With no clients they still asked 136 times a second, and `status` said that the store
did not answer.

**Cause.** One 503 ended a node's right to write, and the node then read the markers ten times as often. A reading needed several requests to succeed together.
Three more loops retried at a fixed pace: a throttled look for an object each 25 ms, a job's confirmation each 50 ms, and a failed barrier each 100 ms.

**Fix.** [One lease](../bucket-lease.md), whose reads all back off (B9). A throttled read is repeated by itself, and is no evidence.

Two relatives were found by reading. S3 reports a key service's throttling with the status 400, which counted as a wrong bucket, and stopped a node that was
starting. And once a barrier's writer took over 300 ms, every waiting node raced it, which is just what throttling brings about. Now one more joins each 300 ms.

**Tests.** `BucketRequestsTest`, `BucketLeaseTest` and `S3AnswersTest`, with the broken variants B9a and B9b. `BucketRequestsTest` replaces `ThrottledProofTest`, which
throttled only reads of data, and never the marker.
