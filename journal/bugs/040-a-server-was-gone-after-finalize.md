# A server was gone after an old cluster was finalized

**Open. It was seen once, and the cause is not known.**

At 238c27bc, with a load average of 150 on 32 cores, `StoredClusterTest.itIsStillWholeAtTheNewestLevelAndAfterAKill` failed for the second stored
format. After `up`, a whole and right read of the graph, and `admin finalize`, one of the eight servers had no process. The test did not say which, and
deleted the logs. It passed at 1fdf31c9, and for the other four formats in the same run.

## What was tried

Those steps were repeated at a14a5214, in five loops on six shared cores, under a load average of 140 to 210. The processes were looked for
just after `finalize`, and again 1.5 s later. They were not repeated at 238c27bc itself.

- 35 of 37 repeats passed. No server ended in any of the 37, and no log has a halt or a refusal.
- Two failed before `finalize`, for another reason: a starved proxy answered a sign-in with "Too many clients are signing in at once; retry".

The machine's kernel had killed nothing for memory and logged no segmentation fault, and the jars had not been rebuilt during the run. The disk was a third full
ten minutes later. The one other run of these tests whose log was found used other ports. A crash of the JVM, or a signal from outside, cannot be ruled out.

Reading showed no way to a halt in `Proposer`, followers' batched commits, `TicksFirst`, deferring backups, `HotDataExchange`, the first lease at level 3, or the
bucket's reports as the level rises, and no way for `Processes.find` to miss a live server. The disk cache was not read, since this cluster has none.
One difference is worth remembering: `Proposer` halts a member on any exception from JRaft's taking of an entry, which used to run on a thread of JRaft's.

## What changed

`TestCluster.processes` now fails with the server's name and the last 16 KiB of its log, where a halt, a refusal or a crash of the JVM would show.
