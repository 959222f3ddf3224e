# The follower, checked

**Found by** a model that had not written it, by reading and on real processes, before [the follower](../follower.md) was released.

## An erased import stayed in the copy

**How it showed.** `admin erase` ended well, and the copy still had the objects of an import whose rows had been deleted. They stayed until the next pruning.

**Cause.** The follower copies up to 64 epochs together, and wrote one plan for all their imports, with the version of the last. If it was catching up just as the
erasure moved the archive's start, that version was after the start, and the plan kept objects that were older.

**Fix.** Each epoch has its own plan (K17).

**Test.** `FollowerTest.anImportThatIsCopiedLateDoesNotOutliveItsErasure`, and the broken variant K18d.

## A copy with a gap was reported as whole

**How it showed.** With a header gone from the copy, a restore to the latest time was refused. A follower that was started on it said that it had every write,
and went on saying so until the next scheduled checkpoint. Two followers could make such a gap themselves if the bucket was emptied: one starts again and
reserves it, the other adds its next header, and the first takes that for the copy's end.

**Cause.** A follower resumed after the copy's last header, without asking whether a checkpoint led there.

**Fix.** It resumes there only if the headers reach back to a checkpoint of the copy. Otherwise it reports that the copy cannot be restored, and copies the
epochs again from the latest scheduled checkpoint. It had the listing already, so this costs one more request at each start.

**Test.** `FollowerTest.aCopyWhoseHeadersLeadFromNoCheckpointIsMendedAtTheNextStart`, and the broken variant K17g.

## What stays as a limit

- A follower that keeps running does not notice that something else has deleted from the copy, unless its reservation has gone too.
- The directory times the lag from when it learned of the copy, or from a member's own start. A new copy whose first checkpoint is hours old shows too
  small a lag until it has caught up.
- A kill leaves the objects that were passing in the temporary folder. The manual had said that nothing is kept on disk.

## What held on real processes

A client wrote throughout the first run. Each run ended with the cluster and its bucket destroyed, and the next cluster was restored from the copy alone.

| Run | Result |
|---|---|
| TLS, two endpoints in the copy, three kills during the first checkpoints, then two followers, one paused through `admin erase` while the other was killed. Three imports and an index | No erased text was left in the copy. The restore had every write but the last 8 of 889, under a second's. A time before the last import was found too |
| A follower that ran during a restore into its cluster, and through `admin rebuild` of every partition | A restore in place on its copy had everything |
| A follower of that cluster, and `admin erase` of what it had inherited | No erased text was left in either bucket. The copy restored into twice as many partitions |
| The cluster's own bucket, another cluster's copy, endpoints in another order, and one left out | Each was refused |

Not run: several endpoints in the cluster's own bucket, a store other than the local service, and a kill of a real follower in the middle of a pruning, which only `FollowerTest` has.
