# A machine's sleep dated history early

**Found by** the developer of [the fix for pauses](030-found-a-pause-dated-history-early.md) (a model), by reading.

**How it showed.** A cluster under load was stopped 25 times, and libfaketime put its clocks on by 30 s each time, but not its monotonic ones. Then 15 epochs
were dated 28 s before they were made. A restore to a time within the sleep would hold later writes.

**Cause.** The leader holds its clock to the others' reports, as counted on by the monotonic clock, and a sleep stops that. Until most nodes had been heard
again, the leap passed for a wrong clock. A new leader did the same if most members had ever slept, since their time follows no step.

**Fix (A14).** A clock that gets ahead of the reports is in doubt until the nodes bear it out, or most have been heard over a second later, when the sockets have
drained. Meanwhile the leader begins no epoch or checkpoint. What was under way is dated by its own clock, since a late date gives no restore a later write.

| Idea | Why not |
|---|---|
| Believe the clock at once, until the nodes refute it | One wrong clock would date a second of history late after each election. A restore would pass over that, or refuse its own clock |
| Take a report as fresh if it names a later version | An idle cluster makes none, so the doubt would last |

**Cost.** The archive, checkpoints and the feed wait for about a second when a leader's clock leaps wrongly, or one with a clock ahead is elected. After a
real sleep they wait for a heartbeat. If most nodes are down then, the archive, new checkpoints and a rebuild wait until they return.

**Two gaps in the fix.** A tester (a model) found both on real processes. A clock that had once been found wrong was never doubted again, so its sleep still dated
history early (A14d). And after 1.5 s without a verdict the leader went by its own clock, so a wrong step during a pause of the nodes dated an epoch an hour
late, and a restore to a time passed it over (A14e).

**Not covered.** If most members wake with their clocks still at the time of their sleep, history is dated early until those are put right. The members bear the
leader out, and the nodes' later time looks just like a wrong step of their own. Preferring the nodes would date late in that case, and was not tried. We had
guessed that it ends once most nodes are heard, but the case of `HistoryTimeTest` that shows it, and is expected to fail, proved otherwise.

A later tester (a model) found a second case after the server's last change. A leader that is known to be 60 s ahead sleeps for 30 s, and wakes with
its clock set right. Its lead has fallen, so it is not doubted anew, and a checkpoint was dated 28 s early. Doubting a fall too would cover most of that, and
was not tried. `norDoesTheSleepOfAWrongClockThatWakesSetRight` is expected to fail.

**Tests.** Four more cases of `HistoryTimeTest`, with the broken rules A14b to A14e. The same 25 sleeps now date no epoch early.
