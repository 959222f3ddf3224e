# The members' clocks, and a restore's, were believed without a witness

**Found by** the audit of the journal and docs, and independent testing of suspected losses (models).

**How it showed.** The members restarted once with clocks three hours ahead. Under a retention of an hour, edges that were seconds old were
gone for good, as was every edge written in the next two hours. A restore on a machine whose clock said 2020 gave out the ids of lost writes
again.

**Cause.** The leader believed any jump of up to a day that most members agreed on, and members often share a source of time. The restore
compared its clock with nothing.

**Fix.** Storage nodes send their clocks in their heartbeats. The leader's *agreed* time (`ClusterClock`) never passes the members', runs no
faster than its monotonic clock, and jumps only to a time that most nodes with data have reached. A new leader starts from the latest stamp
of a retention, so nodes that fall behind delay expiry only by the length of outages. A restore refuses a clock that is over ten minutes
from the directory's, or as much before the backup was taken, and resumes ids from the latest of the three.

**Cost.** Five bytes in each heartbeat. Expiry pauses while most nodes are unheard. Not measured.

**Tests.** `RetentionTest.membersThatAllRestartAheadAreNotBelievedWithoutMostNodes`, with the broken rules E2c and E2d, and `RestoreClockTest`.
Two older cases of `RetentionTest` now shift the nodes' clocks along with the members', since the members alone no longer provoke what they
check.

**A regression, since fixed.** Independent testing of the fix (a model) took a backup under a clock a day ahead, which could then not be
restored for a day. A backup now takes the directory's time if its own is that far ahead. For older backups nothing can tell whose clock was
wrong, so the refusal stays the default and names a flag that overrides it.

**Every clock ahead alike.** The first fix still believed a leap of up to a day at once if members and nodes agreed on it, as they do on one machine.
Each retention now has its own clock in the leader (`RetentionClock`). After a leap of over a minute it runs on from its last move by the
monotonic clock, and catches up only when the leap has lasted for as long as it is long. A leap of over a day still halts
the retention. A member keeps that count from term to term: at first it did not, and independent testing (a model) saw that frequent elections would then let no leap last. A new log command moves one type's cutoff, so that `setRetention` on one type vouches for no other.

What is left cannot be closed from inside. A cluster that was down for three hours and one that restarts three hours ahead have the same
disks and clocks, for ever. Never catching up would make each outage add to the lag for good, so edges would outlive their retention with
every clock right. The minute is there for the same reason: a healed cluster is promised to keep up with the clock.

**The mirror.** A retention that was set under slow clocks halted once they were right. `setRetention` is now refused while members and nodes
are over a day apart, which asks no proxy's clock. If all were behind alike, putting them right cannot be told from a leap of every clock, and the
retention halts until it is set again. Letting it run on, late by the leap, was tried and undone: the stop is a released promise, which also keeps an old
backup's edges, and `RetentionTest.aGapOfOverADayWaitsForAnOperator` failed.

**A step of every clock.** `expireBefore` took the word of its proxy and the nodes against the members', for the sake of machines that had slept. One bad
time source steps all of those, and `datetime() - duration('PT1H')` then expired fresh edges. It now goes by the agreed time alone, and the refusal says to
restart the members. A restore still takes the nodes' word, but not for a step of over a day, which could put ids beyond 2^53.

**Cost.** After an outage of the directory of over a minute, edges expire late by its length, for as long again. Not measured.

**Tests.** `AllClocksAheadTest` with the broken rule E2e, 
`SteppedClocksTest` and `RestoreClockTest`. One case of `AllClocksAheadTest` is expected to fail, for clocks that stay ahead, and one of `RetentionTest`, for clocks that were all behind.
