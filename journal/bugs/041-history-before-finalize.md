# Before `admin finalize`, two histories still passed for one

**Found by** the fixers of A1, A2 and A4, who left these open. Each had waited for format level 4, or was about what release 0.4.0 had written.

| How it showed | Fix |
|---|---|
| After only the disks were put back, `latest` gave the history that was given up | Each header names the logged one before it, at every level. `Forks` follows those names (K20) |
| A rebuild replayed that history's first epoch | Without offices it replays only what the directory has logged |
| A cursor of 0.4.0 was accepted in the new history | An event's cursor needs its event's record. Any such cursor needs a version at which a proxy of 0.4.0 may have been live (D3) |
| A time within a stop of 0.4.0's archive gave the graph from before it | Such a time is refused, and the error names the point before it (A16) |
| `AlreadyApplied` was said of a build that failed under a new id | A rebuild stores the revocations before it opens the partitions, and a resumed restore stores them with its attach (W30) |

**One epoch is not enough.** A single header that is dated later and lies off the chain is also what a fast clock leaves, if its coordinator dies before it is logged. The bucket's
upload times looked like a way to tell, but on one machine they come from the same clock. So the restore asks for one of the two times. A second header proves that the first was logged.

**Telling 0.4.0's epochs from ours.** That release's header after a stop is just like one after an idle hour, so both must be refused. The stop's doubt comes from the leader, so the
header's level says too little, and refusing all of level 3 would have refused every idle time until `admin finalize`. A leader now gives a doubt of at least 1 ms, which
any coordinator writes into the name.

**A wrong guess.** The old test of the restore kept the whole bucket. The cluster then archived nothing more, so no restore could have given the new history. It now
keeps only the archive, as the test at level 4 does.

**What it costs.**

- Before `admin finalize`, a rebuild loses an epoch that was uploaded but not logged, which is about one more second.
- An idle time that 0.4.0 archived takes a second command, with the time that the first names.
- The first query from a cursor of 0.4.0 reads its epoch's indexes twice.

**What stays.** A cursor from 0.4.0's `db.cdc.current()` holds only a version. If the new history reaches that version while a proxy of 0.4.0 is live, or before its session has expired, that
proxy could have given out the very same bytes. No check can refuse one and accept the other. At level 3 a member that starts from a snapshot also assumes such a proxy until
that snapshot. A checkpoint of the abandoned history can be a restore's base for the 30 s until the coordinator deletes it.

**Tests.** `UnfinalizedHistoryTest` and `RebuiltCommandKeysTest`, and the broken variants K20h to K20k, A16d and W30j.
