# An index build took an earlier release's segment in one job

**How it showed.** [As before](030-found-an-index-build-takes-a-large-segment-whole.md): one job read the whole segment, however large, so a move or a failover repeated all of it.

**Fix (F7).** A segment that is over twice a job's share, and is no part of a run, is cut up in the build's own slots. Each step is one of an ordinary large merge of that one segment,
whose outputs come with their index files. So the manifest needs no new field, which the earlier attempt had assumed, and a primary of 0.3.1 can finish the cut. The large
merges' slots may take a step too, but never at the same time.

| Option that lost | Why |
|---|---|
| A third kind of progress in the manifest | A new version of the reference, a gate, and no fix before `admin finalize`. It would only let a cut run beside another large merge |
| An index file for each range of hashes | It uploads less, but every reader of index files would have to change, for segments that only old releases wrote |
| Have a purge cut it | The build would wait for the node's purges, as the earlier entry says |

**Cost.** The first index over such a segment reads all of it and uploads it again, once, where it may have read only a column. The partition's own purge or next large merge waits for
the cut, as it does for any large merge. None of this was timed.

**What stays.** If a purge has the segment, or a large merge of other segments is under way in that partition, the build does not wait, and takes the segment whole as before. A survey
still takes it whole.

**Tests.** `MergeStepsTest.anIndexIsBuiltOverALargeSegmentInSteps` was a known issue, and now also restarts before each job and counts the rows.
`aBuildAndALargeMergeNeverTakeTheSameStep`. Two thirds of the simulator's clusters have jobs of 512 bytes, so their builds now cut up segments among its faults.

**Not checked.** A real segment of gigabytes, on real processes.
