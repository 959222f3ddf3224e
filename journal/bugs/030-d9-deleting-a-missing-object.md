# `admin erase` never ended on a store that answers a repeated delete with 404

**Found by** the tester of object stores (a model), through a relay in front of MinIO.

**How it showed.** The command timed out with "4 partitions have old objects to delete", and each node reported a job set aside.

**Cause.** A merge and a sweep may both delete one segment. The client passed on `404 NoSuchKey`, against the contract of `BlobStore.delete`, so the name was queued for ever.

**Fix.** `S3BlobStore.delete` takes that answer for success. `NoSuchBucket` is still a failure.

**Test.** `S3AnswersTest.deletingAMissingObjectSucceedsButNotInAMissingBucket`.
