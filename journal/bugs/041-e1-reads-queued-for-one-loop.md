# Reads queued for one loop, and were refused beside idle cores

**Found by** the runs past the peak on 18 and 96 machines. Warm traversals were slow, and then refused in bursts, while the machines were a third idle.

**The cause.** A node left its read loops asleep until its core loop had 85% of CPU time, which a loop that waits for a core never gets. Deferred reads had half a millisecond of a turn. And a team's own
long reads counted as a rival, so warm reads were shed for what cold ones awaited from the bucket.

**The fix.** The core loop counts as busy by the clock, and hands the reads that do not fit in a turn to the read loops. A team's long reads are no rivals of its short ones, and its waits for the disk are counted apart.
[read-loops.md](../read-loops.md) has the options, the wrong guesses and the cost, which is some CPU on a machine whose cores are all short.

**The tests** are `CoreLoadTest`, the bursts of `ShortReadTest`, and `TeamTurnsTest`.
