# An overload was answered seconds late, and a stall's backlog was refused

**Found by** the first run of a wide cluster past its peak.

**How it showed.** Offered 1.25 times what it could serve, the median request took 5 s. After a proxy's pause of 2 s at half of the peak, 8,572 requests were refused.

**Cause.** Refused connections were rested until the client had none left. The limit on concurrency collapsed under its own refusals, or crept up until nothing queued. Any queue that stood for 1.5 s counted as an overload.

**Fix.** Refusals are paid from a loop's spare time, the limit follows the best recent throughput, and a stall's backlog is counted and worked off. [The design's entry](../refusing-the-excess.md) has the options, what failed,
and what is left: a proxy whose own CPU is full still answers late.

**Cost.** A refusal comes after a wait of 50 ms, where it came after 10.

**Tests.** `PooledClientTest`, and `AdmissionTest.aFullLoopSpendsLittleOnRefusals`.

## The fix made two bugs

The tester of the changes for speed paused a full proxy for 2 s. It then refused nothing for over 30 s while it served the newest first, so 355 of 600 statements hung for 20 s. A loop's turn counts as busy only when
it ends, so the pause came into a span of 5 ms as negative idle time, and left the budget 80,000 refusals in debt. Idle time is now never negative. `RefusalBudgetTest` shows it.

The same tester suspected, from the code, that a backlog which is excused may still be served newest first. In the model it was: at 92% of the capacity, a stall of 1 s made the oldest statements wait for 11 to 12 s. Such a
backlog is now served in order, and none waits 2 s. `PooledClientTest.aBacklogThatShrinksSlowlyDoesNotStarveItsOldest` shows it. This was not seen on real processes.
