# A fast clock made a follower's copy pass for a mix of two histories

**Found by** the tester of restores, in the fix of A1 and before its release, on real processes.

**How it showed.** Under release 0.4.0, the leader's clock was an hour fast as a scheduled checkpoint was taken, and was then set right. Release 0.4.0 restored
the follower's copy whole. The new build refused it, and said that the cluster had been put back.

**Cause.** Below format level 4, a copy's checkpoint that was dated after an epoch was taken for one of another history. A fast clock dates one so too. An earlier
checkpoint would have served, but a new follower copies only the latest, and an erasure leaves only one.

**Fix** (K20). Such a checkpoint counts if it is dated after its own upload, and reached the copy before the epoch. Either sign alone would let a mix through:
the first in a store whose clock is slow, and the second in a bucket that another tool has copied.

**What stays.** If the follower first copies that checkpoint after its date has come, the times until that date are refused.

**Tests.** `LateCheckpointTest`. The broken variant is K20g.
