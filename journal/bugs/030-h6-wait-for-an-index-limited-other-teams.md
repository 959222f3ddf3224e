# An operator's wait for an index had another team refused

**Found by** the measurer of 0.3.0, a model: `churn --limited` was refused for its fair share while a cold cluster warmed.

**Cause.** The user's limits had no part in it. That flag puts the load in a team of its own, beside the administrator who builds indexes.
A proxy limits the busiest team when over 1% of light teams' statements wait more than 25 ms, and every `db.awaitIndex` that waited counted
as such a statement. In a cold cluster the load costs far more than its ceiling's floor, so it queued and was refused.

**Fix.** A wait for an index, a checkpoint, a cutoff's time or a closed label counts neither as late nor toward the limit on running
statements (`Lifeline.sleepForJob`). The cost is that such a step no longer reports a real delay either.

**Test.** The second case of `UnharmedRivalTest` had 6,239 refusals without the fix.

**A wrong guess** was that the ceiling rises too slowly even when nobody is late. That is the test's first case, which passed unchanged.

**Open.** With `--size 1 --nodes 4 --memory-percent 40 --rate 2000` on four cores, the first nine seconds had 1,258 such refusals before, and
63 after, in one run each. I did not trace those. The administrator's other statements are probably late in earnest while the code is cold.
The second run also had 5,449 refusals for an overload later in its warm-up. It had
[compiler flags that were not kept](030-d8-slow-after-a-restart.md), and its load generator shared a core with a build.
