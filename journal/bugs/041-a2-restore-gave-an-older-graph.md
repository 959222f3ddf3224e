# A restore to a time gave an older graph

**Found by** the tester of leads, on real processes.

**How it showed.** A follower started on a cluster with a named checkpoint. Its copy had that checkpoint, and no archive until the next scheduled one. A restore to
a time in between exited 0, with 10 of that time's 100 payments.

**Cause.** A restore took the last point before its time, and never asked what followed that point. Reading the code gave three more ways to the same answer:

- a time between a checkpoint and a `take-bucket`, between two backups, or in the hole of a follower that had fallen behind;
- a time after the end of the history, as in the copy of a follower that died hours before;
- a time within a stop of the archive. The manual said that it could not be chosen, and the command gave the graph from before the stop.

**Fix** (A16). `Timeline` answers only with what the names in the bucket prove: an epoch must go on from the point. An epoch after a stop looked just like one after
an idle hour, so the leader now widens an epoch's *doubt* back to 5 s after its first write. That field was there for clocks that disagree, and says the same thing:
no point stands for the times within it. So no format changes, the rule holds before `admin finalize`, and release 0.4.0's `restore` refuses those times too.

| To tell a stop from an idle time | Why not |
|---|---|
| A new field in the header | It would wait for `admin finalize` |
| The coordinator notes when it last saw nothing to archive | After a restart, writes come before its first turn, so the idle night before would be refused |
| An empty epoch every few seconds | It would also prove an idle *end*. But an idle cluster would upload, and its follower copy, 17,000 objects a day |

**A wrong guess.** The first test held the archive up after one write, and no time was refused. That was right: the stalled epoch is dated as it begins, and had the write.

**What it costs.**

- A time over 5 s after the last archived write is refused although the cluster may only have been idle. The bucket cannot tell. The error says to give `latest`.
- If the leader changes within the second after a write, nobody vouches for that write's time, and the idle time before it is refused.
- A stop that release 0.4.0 archived left no trace, and still gives the graph from before it.

**Tests.** `PointChoiceTest.aTimeInAHoleOrLongAfterTheEndIsRefusedWithTheTimesThatThereAre`, two in `RestoreTimeTest`, and the broken variants A16a to A16c.
