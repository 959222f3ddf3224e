# A slow write never committed while its node was short of memory

**Found by** independent testing under load, as a suspicion, and shown in the simulator (models).

**How it showed.** A write of six seconds failed as retryable, with "version is too old", on every replay, while other writes kept filling its node's memory.

**Cause.** A primary checks conflicts from memory, so it refused a snapshot that a flush had passed (W2). When writes are about to be refused for lack of memory,
a flush passes any snapshot that is two seconds old (F1). The write could go on reading at its pin, but never prepare.

**Fix.** A flush that passes a running snapshot leaves a summary on the primary (`FlushedChanges`): a 32-bit name and the latest version for each row, edge list,
hold and deleted vertex that changed since that snapshot. The same table of conflicts is checked against it. Two names that collide cost a replay. The floor
(`SnapshotFloor`) now rises only to the oldest running snapshot.

The floor had a second job: it refused the repeat of a prepare that had committed and been flushed (W3). A transaction of new edges conflicts with nothing, not
even itself, so the summary names the transactions too. An import's leaves no entry, and is refused below the manifest as before, as is a short write.

**What was considered.** The starved write could hold flushes back for one replay, but all other writes to those nodes would be refused meanwhile. Keeping the
flushed entries without their values would have been exact, but takes about eight times the memory, and so covers little more than one filling of it.

**What is left.** The summaries may take an eighth as much as the room for unflushed writes, which by estimate covers four fillings of it with the smallest writes, and
far more with larger ones. Past that, after a minute, or after a change of primary, the write is replayed as before.

**Then it found no room.** Independent testing of that fix (a model) had 3 of 9 slow writes fail with "no room" beside 48 heavy writers, while no quick write did. A slow write's
snapshot holds flushes back, so quick writes had nearly always filled their team's share by the time it prepared, and took whatever a flush freed. Now, while a slow transaction
runs and the team has had a refusal in the last 5 s, its quick writes stop at three quarters (W14). In the simulator, with rooms of 2 and 8 MiB, 18 of 40 writes of 0.8 to 7 s had
failed, and none does. One may still need several runs. The quick writers' rate changed by between -16% and +5%.

Independent testing on real processes (a model) had 13 of 14 slow writes commit beside 48 quick writers, against 0 of 6 before. Quick writes alone ran at 5.3 a second
against 7.3. Those are single runs, which shared two cores unevenly.

| Tried first | What happened |
|---|---|
| Send the same changes again, as a large transaction does. We had blamed the few tries that a replay leaves | It helped, but by luck: 1 of 16 small writes still failed, and others took up to 24 s, holding flushes back all the while. The known issue's write was already being sent again |
| Let slow writes take a sixteenth more than the team's share | They committed, but one team could fill a small node, and `LargeTransactionTest` failed |
| Count all of the team's writes against the three quarters | It passed, but by reading, a bulk load could then keep the team's quick writes out. Only the quick ones are counted |

**Still open.** A write that needs over an eighth of the room can starve beside such writers, however quick it is. That is about 1% of `--memory` in values, and at most 21 MiB. It takes several rounds
unless the memory is tiny, and so was always sent again. The others would have to stand back by its size on every replica's node, which appends do not tell.
`SlowWriteBesideFlushesTest.alsoWhileSoManyWriteThatThereIsSeldomRoom` is expected to fail.

**Cost.** Up to 1/32 of `--memory` outside the budget, and a pass and a sort on the core loop for each such flush. A flush that passes no running snapshot costs nothing. Not measured.

**Tests.** `SlowWriteBesideFlushesTest`, `WriteRoomTest`, and `OvertakenWriteTest`, which compares each pair of kinds of change before and after the flush, with the broken variants W2n and W3b.

What was open has [since been fixed](../swapping.md#a-large-write-beside-small-ones).
