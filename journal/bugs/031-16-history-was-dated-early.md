# History was dated early, and a restore held later writes

**How it showed.** [Two cases](030-found-a-sleep-dated-history-early.md) were left: members that wake with their clocks still behind, and a leader whose fast clock wakes set right.
The fix for the others made the archive wait while a leap was in doubt, for good if most nodes were down.

**Cause.** The leader had to pick one time from clocks that disagreed. Each rule for picking was wrong for some history that looks the same from inside.

**Fix (A14).** It no longer picks. History is dated by the latest clock, so no restore holds a later write, and an epoch's name says how much earlier it may be. A time that falls between is refused,
and the error names the two points that it may mean. `ClockDoubt`, its two waits and its stall are gone.

| Option | Verdict |
|---|---|
| The latest clock alone | With one clock an hour fast, a restore would silently lose an hour. This is what happens until `admin finalize`, since the doubt cannot be sent before |
| Count the members' time for the earliest too | It follows no step, so after one sleep of a laptop every later time would be in doubt |
| Refuse if any later epoch's doubt reaches back | One epoch after a sleep would spoil hours of good history. Epochs are in order, so only those that follow the chosen point unbroken count |
| Wait for the nodes' next reports | That is the stall again, and reports that waited in a socket look new |
| Always count the coordinator's clock | One fast node would put every time in doubt. It counts only for the epoch at which it has gained, which is when a leader that slept has not yet heard the nodes |
| A doubt for checkpoints too | It would change the directory's log. The epoch around a checkpoint has it already |

**Cost.** While the leader's clock and most nodes' are over 2 s apart, a restore to a time of that period takes a second command. Before, a leader's lone step was outvoted after a second, and that
verdict was the second bug. Checkpoints show the fast clock's time meanwhile. `latest` and names are not affected. The reply has one more byte.

**What is left.** If every clock is behind, history has their time. Clocks within 2 s of each other are taken to agree.

**Tests.** All three cases of `RestoreTimeTest` failed before. `HistoryTimeTest` now asserts that the two times enclose each side's clock. The broken rules A14f to A14i replace A14b to A14e.

**Not checked.** A real suspension, or real processes with shifted clocks. The simulator's runs shift no clocks.
