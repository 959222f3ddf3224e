# An outage of the directory let nodes flush into a copy that they had refused

**Found by** independent testing of [the fix for A3](a3-flush-proves-its-bucket.md) (a model).

**How it showed.** Every node called the bucket an old copy. The directory was then down for 20 s, and the nodes that held none of the missing
objects flushed and deleted there. Neither bucket was whole.

**Cause.** A node ignored the leader's list of the newest objects once that was 10 s old, since they may have been deleted by then, and kept no
memory of what it had found missing.

**Fix.** An object that was found missing counts until it is back, or until a list for which every live node has been heard leaves it out
(`OthersObjects`). One that goes missing from a stale list ends the proof too, but accuses nobody.

**Cost.** A node that is cut off from the directory may stop flushing sooner.

**Tests.** `RecentBucketCopyTest.norOnceThoseWhoKnowBetterCanNoLongerBeHeard`.
