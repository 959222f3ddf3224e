# An index build that kept failing held up its partition's merges

**Found by** independent testing, as a suspicion, and shown in a simulated cluster (models).

**How it showed.** An index build had failed for 70 s. Thirty flushes later the partition had still not been merged. By the code, a partition that is
quiet for twenty minutes, on a node whose index files have used up their room, would then go ten minutes without a merge, and without a flush for expired edges.

**Cause.** Merges and index builds run in one slot, and shared one record of failures, whose pause doubles up to ten minutes.

**Fix.** Each has its own. While an index build waits, the partition is treated as if none were due.

**Cost.** None that is known.

**Test.** `FailingBackfillTest`, with the broken variant I2a.
