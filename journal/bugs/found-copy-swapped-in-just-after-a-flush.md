# A copy that took the bucket's place just after a flush left neither whole

**Found by** the author of [the fix for A3](a3-flush-proves-its-bucket.md) (a model), and shown in a simulated cluster. It was a known issue for a while.

**How it showed.** A node flushed, and within 0.4 s the endpoint got a copy of the bucket that lacked the new segment. Another node had not yet heard
of it, flushed into the copy, and cut its log. Each bucket then lacked acknowledged writes, and putting the original back did not help.

**Cause.** Nodes learnt of each other's newest objects by heartbeat, after the manifest was logged. Nothing put two nodes' flushes in an order.

**Fix.** The directory orders them (B8). Each endpoint has a chain of *seals*, objects of one byte whose latest the directory logs.

1. A job that has uploaded asks the leader for a seal.
2. The leader orders one of those who wait to write the next. That process uploads it under a new name, and then reads it back beside
   the seal before. The directory logs only the first to follow the latest.
3. That seal serves all who had asked before the order. Each reads its object and then the seal, and only then logs its manifest.

So a seal lies in one bucket, which held the seal before it, and was written after the objects that it serves. By induction, a copy made at any
moment that has the latest seal has every object that a manifest names. One that lacks it can get no further seal, and so no manifest.

**What was considered.**

| Idea | Why not |
|---|---|
| Cut the log only some time after the flush | The memory is held as long, and no time is long enough if a heartbeat is lost |
| Tell the leader of each upload, and check the one before | Uploads overlap, so the last to be told need not be the last that the bucket took. To be exact, each job would read every upload of the last moments, which grows with the square of the cluster |
| Every node writes a seal, and the first wins | Up to two more uploads for each batch of jobs. It is kept as the fallback, after 300 ms, for a writer that is stuck |
| Drop the look for the newest objects, which seals seem to replace | A copy that is made object by object can catch a seal and miss a segment, and an upgraded cluster has no seal yet |

**What went wrong on the way.** At first a writer read only the seal before, and not the newest objects. `SwappedBucketTest`, whose
copy has the seals but no data, then moved the chain into that copy, and the real bucket was refused for good. A job at first waited for its seal
without a limit, which a silent endpoint would have made endless. It then gave up after 10 s, and independent testing (a model) showed that a store whose uploads take 11 s
was never flushed to again. It now gives up only if the endpoint also fails a request. While the directory is silent it waits, since uploading again would only pile up
garbage that nobody may delete. Imports were at first [left out](found-import-commits-stray-uploads.md).

The first version made a job take about 350 ms in the simulator, where each request takes 30 ms, and `FullRoomTest` failed: a node with little
memory no longer worked off its backlog in time. Reads that need no order now run side by side, which brings that to about 230 ms, and a flush that
only waits for its proof no longer counts against the limit on running flushes.

**What it assumes.** As before, the endpoint does not change buckets twice within three round trips, or while one upload is being retried. A copy that is
made object by object while nodes flush is no state that the bucket ever had, and is found out only by its newest objects.

**Cost.** A job ends two round trips to the bucket and two to the directory later, and up to twice that if a seal is under way. Flushes wait while the
directory is down. Each seal is an entry in the directory's log, and is deleted within a minute of the next. A reading of the marker makes one more request. If the
latest seal is lost, nothing is flushed until `take-bucket`. The directory's log and snapshot, in their unreleased version 3, hold the seals.
In one run with uploads of 11 s each and `--memory 32m`, nodes took 35 writes in the minute after their room had filled, and refused others, where they had taken 154
and refused none before seals. It was not measured on real processes with a usual store.

**Still open.** Those refusals are a regression. A flush takes two or three uploads in a row, which at 11 s each is more than the 20 s that a write waits for room. A seal
written beside the upload would prove nothing, and undoing seals would bring the loss back. `SealTest.andItsFlushesMakeRoomBeforeAWriteIsRefused` is expected to fail. These were weighed by reading, and not built:

| Idea | Why not |
|---|---|
| Free the room of a flush that only waits for its seal | The log is the only sure copy until then, and it is held in memory. Excusing it from the log's own bound would pass the test, and leave the refusals for memory |
| Start flushes earlier | They start at three eighths of the room. Writers that fill the rest in under two seconds still wait for over 20 s |
| Wait 60 s for room | Writes would hang three times as long while the store is down, past the drivers' 30 s of retries |
| Wait longer only while a flush is being sealed | The likeliest. But the flush may be another primary's, on a backup's node, so appends' and prepares' answers would both have to say so. Writes would be no faster |
| Start the seal just after the upload, and find it still absent when that ends | That orders the two only within one bucket, so B8 would need a new proof |

**Tests.** `SealTest` and `SealTableTest`, with the broken variants B8a to B8e. `RecentBucketCopyTest` now also runs with a copy that has the seal.
