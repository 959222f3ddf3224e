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

If most members *and* most nodes are ahead alike, nothing in the cluster can tell that from an outage. The stop at one day remains for that.

**Cost.** Five bytes in each heartbeat. Expiry pauses while most nodes are unheard. Not measured.

**Tests.** `RetentionTest.membersThatAllRestartAheadAreNotBelievedWithoutMostNodes`, with the broken rules E2c and E2d, and `RestoreClockTest`.
Two older cases of `RetentionTest` now shift the nodes' clocks along with the members', since the members alone no longer provoke what they
check.

**A regression, since fixed.** Independent testing of the fix (a model) took a backup under a clock a day ahead, which could then not be
restored for a day. A backup now takes the directory's time if its own is that far ahead. For older backups nothing can tell whose clock was
wrong, so the refusal stays the default and names a flag that overrides it.
