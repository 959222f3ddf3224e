# An index build takes an earlier release's segment in one job

**Found by** a model that checked the manual against the code. It is **open**.

**How it shows.** With a thirty-second of the real bounds, one job reads all 37 MB of a segment, where 8 MiB is allowed. No answer is wrong. But a move
or a failover during that job repeats all of it. It was not run on real processes.

**Cause.** An index file belongs to one whole segment, and the manifest has no place for a build's progress within one. Earlier releases wrote
a merge or an import as one segment, however large.

**What was tried.** The planner kept such a segment from the build, and had a purge cut it up, which writes the index's files as it goes. No job then read
over 8.5 MB, and six segments were left. It was dropped, since it trades this promise for another: the index then waits for the node's purges, though no
kind of job may hold up another. `CREATE INDEX` would also upload the whole partition again, at a purge's pace.

**What is left to try.** The build could cut the segment in its own slots, or write a file for each range of hashes. The manifest would have to record
either, since a merge's progress says only whether it is a purge. That needs a new format level.

**Test.** `MergeStepsTest.anIndexIsBuiltOverALargeSegmentInSteps` demands both promises, and is expected to fail.
