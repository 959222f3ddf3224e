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

## A rival that is late by itself (open)

`UnharmedRivalTest.norIsARivalsColdStart` is expected to fail. A light team's five statements a second take 40 ms for three seconds, whatever the other team does.
That one's ceiling falls to its share of the proxy's loops, and 2,646 of its statements are refused. The proxy sees only that a
statement was late, and not why.

**Attempt.** One late statement in a review of 100 ms seemed too little evidence, so I required two. The test then passed, as did all others of admission. But in a model where a
flood does fill four cores, the same light team lost its protection: its mean answer went from 408 to 1,605 ms, and it got 54 answers instead of 74. So it was
not kept. The two cases look alike until the busy team has been held back for a while, and at 500 requests a second that is when it is refused.
