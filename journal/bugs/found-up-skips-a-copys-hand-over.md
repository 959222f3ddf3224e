# `up` silently skipped a copied cluster's hand-over

**Found by** independent testing of the operator's tools (a model), first on busy cores with no fault, and then by pausing the blob service.
271d43c0 has the same code.

**How it showed.** A local cluster's folder was copied and given other ports. `up` said that the copy serves, and exited with 0. The copy took
writes but never flushed, and `backup` said that its bucket was in use by a cluster at the old ports.

**Cause.** `up` asked once whether the bucket has to follow the ports, and took no answer, from the directory or the bucket, for "no".

**Fix.** The question is now one of those that `up` repeats until the cluster serves. If it has no answer after three minutes, `up` fails and
says why.

**Cost.** `up` of such a copy waits for its blob service.

**Test.** `HandOverTest.aMoveIsFollowedOnceTheBucketAnswers`.
