# A replay of an algorithm failed on its own timings

**Found by** `KeyedCommandTest`, which failed in 2 of about 75 runs after a change to `DROP CONSTRAINT`. Its users' ids are random, so its timing varies.

**How it showed.** An explicit transaction with `gds.wcc.write` failed as `Outdated`, with no rival that had changed its result.

**Cause.** A replay must give the rows that the client has seen, and `computeMillis`, `writeMillis` and `projectMillis` were measured anew. The replay itself was probably
caused by the end of the dropped constraint's clean-up, which was not traced.

**Fix.** A statement keeps its timings with its random numbers, and a replay reports those. `datetime.realtime()` is left as it is, since a stored time should be that of the run that commits.

**Test.** `ProjectedGraphTest.aReplayReportsTheTimesOfTheFirstRun`.
