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

**A step of every clock.** `expireBefore` took the word of its proxy and the nodes against the members', for the sake of machines that had slept. One bad
time source steps all of those, and `datetime() - duration('PT1H')` then expired fresh edges. It now goes by the agreed time alone, and the refusal says to
restart the members. A restore still takes the nodes' word, but not for a step of over a day, which could put ids beyond 2^53.

## Every clock ahead alike

The first fix still believed a leap of up to a day at once if members and nodes agreed on it, as they do on one machine. The second believed it once it
had lasted for as long as it was long, which only put the loss off. It also kept its count from term to term, and a reader (a model) suspected that a
former leader would therefore believe a second leap at once. That count is gone.

We had argued that nothing more could be done: a cluster that was down for three hours, and one that restarts three hours ahead, have the same disks and clocks
for ever. That is true, but it only forces a choice between late and early, and we had chosen the one that loses data. It also holds only if *no* process outlives the gap.

**Fix.** A retention's clock is its last move plus the time that some process has counted since, by its monotonic clock (`RetentionClock`). Each member and
storage node times the last move that it has seen (`RetentionAges`), and nodes put those in their heartbeats. So an outage of the directory is made up for at once, where it
took as long again. A gap that nobody timed is believed only up to a minute and two steps, which spares a restart any lag. Beyond that the retention runs on, late, and is
reported until `setRetention` vouches for the clocks. A call for one type vouches for no other.

The first try failed the tests of outages, which kill the members as soon as the retention is acknowledged: no node had heard of it yet. The leader now pushes each change.

Independent testing of the fix (a model) found two ways to lose time that had been counted. Nodes reported only moves that were two steps old, so a late retention lost up to a step when the members
restarted. They now report all once a second. And slow nodes held the agreed time at the last move, so it now also runs on by what was timed. A follower's count still reaches no leader but itself, so
one member that outlives all other processes may not be enough. The same testing found that the broken rule E2b was no longer caught, since the retention's own clock hid it. It has a test again.

**Cost.** After the whole cluster has been down for over a minute and two steps, or a restore, edges expire late by that much until an operator acts. Gaps add up, and at a
day the cutoff stops. Release 0.2.0 made up for any gap under a day. Each move costs one more message to each node. Not measured.

| Also considered | Why not |
|---|---|
| Store the machine's uptime with each move, to time a stop without a reboot | It needs a new stored format and a way to tell boots apart, and a power cut would still leave a gap |
| Catch up once the retention's length has passed, when only edges from after the leap are left | Their times may come from an application whose clock is right |
| Run on after a gap of over a day | The stop is a released promise, and keeps an old backup's edges. `RetentionTest.aGapOfOverADayWaitsForAnOperator` holds us to it |

## Nodes that are put right

Independent testing of the operator's tools (a model) had members and nodes 30 days ahead, put only the nodes right, and called `setRetention` again. Live edges expired, which
release 0.2.0 had kept. The agreed time runs on when the nodes fall back, so that they cannot stop a running retention, and the check for doubt only looked for clocks that were *ahead* of it.
`setRetention`, `expireBefore`, a restore and the expiry of idempotency keys now go by the earlier of the agreed time and the nodes' (`ClusterTime.certainSeconds`). While most nodes are behind, a retention that is set therefore starts that much late.

## Every clock behind alike

A retention that was set under clocks over a day slow stops once they are right. Release 0.2.0 stamped it by the proxy's clock, so it caught up if that one was right.
`setRetention` is now refused if members and nodes are over a day apart, or if the proxy's clock and one of the type's edges are both over a day ahead of them. At first an edge with no time counted as one, which the same testing found.

What is left is a slow proxy too, as in 0.2.0, or a type with no fresh edge. Then these two histories are the same to every process, but for a shift of the calendar:

| | When the retention is set | Later | What is right |
|---|---|---|---|
| 1 | Members and nodes are two days behind. The proxy is right | They are put right | Move the cutoff by two days |
| 2 | They are right. The proxy is two days ahead | They leap to its time | Do not |

Refusing the call in both would let one proxy's clock block a retention, which [was a bug](a7-one-proxys-clock.md). Moving the cutoff in both was tried, and independent testing (a model)
lost every edge to the second. So the cutoff stays in both, and `status` says what to do.

**Tests.** `AllClocksAheadTest` with the broken rules E2e to E2g, `SteppedClocksTest` and `RestoreClockTest`. One case of `RetentionTest` is expected to fail, for the first history.
