# A slow bucket made `backup` accuse another copy of the cluster

**Found by** independent testing of the operator's tools (a model).

**How it showed.** Over `https` on busy cores, 3 of 14 backups and imports failed, saying that another copy had used the bucket and that the
operator should run `take-bucket`. Holding the link for 3 s did the same in 3 of 10.

**Cause.** The command took the directory's claim, and then read the marker. A renewal in between put the marker ahead, as a rival would. It
allowed 2 s for that, but counted from its start, so a slow first reading got no second.

**Fix.** It blames a rival only after a reading that began 2 s after the first such answer, and during which the claim did not change. After
30 s without a verdict it says that the bucket is too slow.

**Cost.** None, unless there is a rival: then one more request to the directory.

**Tests.** `BucketProofTest`.
