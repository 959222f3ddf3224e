# The bucket's return slowed queries for seconds

**Found by** the measurer of 0.4.0: at 12,000 traversals a second, 4 to 7 seconds had a p99 of up to 1.6 s.

**Cause.** All the work that had waited ran in one second. Flushes that had hung ended together, and every replica copied most of each log. Each was followed by a flush that
had no turn to wait for. Fills and index jobs went on at full speed.

**Fix.** A node gives turns to all its flushes, throws away one that the outage has outgrown, and starts background requests slowly. `FlushesAfterOutageTest` and `SharedBucketTest` fail without it.
[Sharing the bucket](../bucket-share.md#the-buckets-return) has the runs. A first test in the simulator passed without the fix too, and was replaced.

**Cost.** Up to one upload for each partition is wasted, and background work takes 8 s to regain its speed.

**Left.** A process's first return still has seconds of 110 to 290 ms, and four scans give up to 800 ms.
