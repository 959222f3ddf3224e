# A bucket that throttled some requests failed many jobs

**Found by** independent testing of [the fix for A3](a3-flush-proves-its-bucket.md) (a model). That fix had caused it.

**How it showed.** With 40% of all requests answered 503, 13 to 20 jobs failed in 40 s, where at most one had before. No write was refused.

**Cause.** Each retry of a throttled upload waited for a reading of the marker. A reading fails if any of its requests does, each was tried
once, and it now had up to three more.

**Fix.** Only a delete needs that reading, since an upload is proved afterwards (B7). A throttled look for an object is repeated up to four times.
In one run of the same load, no job failed.

That first went too far. Another tester (a model) had a throttled marker retried into an old copy of the bucket, which so became the cluster's.
Nothing proves a marker afterwards, so its retries need the reading too.

**Cost.** None that is known.

**Tests.** `ThrottledProofTest` and `GuardedEndpointTest.aThrottledUploadHoldsNothingBack`.
