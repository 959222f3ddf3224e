# A node halted when a copy moved while the feed was reading it

**Found by** the tester of promises (a model), at the end of a bucket outage, and then with a script: the feed on, 2 s of latency in the
bucket, and a node paused for 11 s. On 0.3.0 that halted a node after 41 s with "Work on the history has failed: Already closed".

**Cause.** The feed's capture keeps a copy's `Partition` while it waits for cold rows. `Partition.close` promised that such a reader still
reads correctly. That was true until swapping came: a dropped copy's swap space is unmapped ten ticks later, and the resumed read touched
it. Clients' reads met the same exception, but `ReadService` catches everything, so there it only logged an error.

**Fix.** Every attempt of a read begins by forgetting the copies that have been closed, and so refuses them as `WRONG_COPY`. The archive then
reads another copy. This is in `ReadTask`, and not where the view is taken, because the prefetcher looks at the memory table before that.

**Why no test saw it.** The simulated swap space only zeroed its memory when it was closed, which a reader took for an empty table. It now
throws, as the real one does.

**Looked at, and left.** A spill, the row sizes' sampler and the locators' reads also hold views across a wait. A closed space fails only
their job, which is begun again. The ten ticks stay: they now cover only an attempt that is running on another thread.

**Cost.** One volatile read for each target of a read. A cold read whose copy has moved meanwhile is asked again of another replica, where it
used to be answered if nothing was swapped out.

**Test.** `DroppedCopyTest`, which failed with the tester's exception, and is the test of a broken variant of F8.
