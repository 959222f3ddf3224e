# The final check of release 0.4.0

This entry has the runs of `verify`, the upgrades, the broken variants and the scripts of earlier bugs. A model that wrote none of the servers' code made them. The last
commit that changes a server is 2c115e9b. Every run is listed. **None lost a write or gave a wrong answer, but the check does not hold:** two answers were late, and
a storage node once ran out of heap, shortly before that commit.

## `verify` on 2c115e9b

Each ran once, alone on six cores, while the test suite used most of the others. The upgrades start on 0.3.1, go forward, back and forward again, and finalize.

| Run | Seed | Result |
|---|---|---|
| `--cold --copies --imports --feed --catalog --rate 400 --seconds 240` | 70411 | **Failed** `AVAILABLE` in 2 of 7,660. The other 30 checks held, through 9 rounds of faults |
| `--planned` | 70412 | Passed all 28 |
| `--upgrade-from OLD --feed --copies --imports --rate 400` | 70413 | Passed all 30 |
| `--upgrade-from OLD --planned --feed --rate 400` | 70414 | Passed all 29, with no error in 176,971 requests |

### The two late answers

Both requests succeeded. The six cores were shared by ten servers, `verify`, an import, a follower and the copies' clusters.

| Request | Took | What the record shows |
|---|---|---|
| A serializable statement that lists a range and then writes | 11.0 s | It began 14 s after all processes had been restarted. Ordinary writes then took a median of 0.36 s. While it waited, 17 rivals that began later committed into its label |
| A statement that scans a label and deletes its duplicates | 6.3 s | It began 17 s after a round that had restarted the blob service and a node. Ordinary writes took a median of 0.14 s. Rivals kept writing that label, and with no fault the directory benched or suspected four of the five nodes |

Both are statements that are replayed when a rival writes their label, and each replay was slow. That is inferred: the slow log shows one statement a second, and left out both.
Its entry for the second statement at another time, 3.4 s, has 1.4 s for stalls of the proxy and 0.3 s for stalls of nodes. The first fits two known issues, the starved start and the
serializable reader of a range. The check of 0.3.1 [failed in the same way](bugs/030-final-check.md#verify-on-four-cores).

## The simulator

Seeds 1 to 1,001 passed on 2c115e9b's servers: the first hundred in the test suite, and the others by `keystone simulate`. The aim was 4,000, which would have taken the whole machine for about 45 minutes.
The [outside check](check-of-0.4.0.md) and the [cuts of power](power-cuts.md) have entries of their own.

## Broken variants

`sim/broken-rules/run` itself ran these on beb79eaf, and each was caught.

| Variant | Caught by |
|---|---|
| W51a, W51b, W52a, W52b | The simulator's check for a serial order, at the seeds 3, 2, 1 and 2 |
| Z6 | `FailingBackfillTest.mergesGoOn`, which finds that no build was tried |
| K17g, K18d | The two cases of `FollowerTest` that were written for them |

## The five format versions

`StoredClusterTest` has a killed cluster and a backup from each. `theClusterOpensWholeAndTakesWrites`, `itIsStillWholeAtTheNewestLevelAndAfterAKill` and `itsBackupRestoresWhole`
each run for all five. Its 18 cases passed in the test suite's run on 69f57aec, which has the same servers, and so did both tests of upgrades.

## The scripts of earlier bugs

There are 281, and each ran on at least one of two commits. The cores were too few to run all on the last.

| Commit | Scripts | How |
|---|---|---|
| beb79eaf, before the last changes | 219 | Four to seven at a time on five cores, beside other runs. All but the first 30 had the JVM's first compiler only |
| 2c115e9b | 163 | Three to six at a time on six cores. They are the 62 that had not run, those that had failed, the three of plain use, and 90 on commits, transactions, the catalog, Cypher, applications and replication |

So **118 ran only on beb79eaf**, where they passed. The three scripts of plain use, which showed this release's first bugs, passed on both, and so did their three Cypher cases.
The 22 other recorded answers of Neo4j matched on beb79eaf. Seventeen scripts did not always exit with 0.

### A node ran out of heap

**Open.** In `large-cold-rows-exhaust-the-heap` on beb79eaf, 40 clients read cold rows of 15 MB from nodes with the least heap. One node of three ended with an `OutOfMemoryError`. The script had
under one core, and the first compiler only. Its logs were not kept. Release 0.3.1 had passed it.

Twelve more runs asked for a dump of the heap, and none gave one:

| Runs | Result |
|---|---|
| Two on beb79eaf, with the first compiler | Passed |
| Four on 2c115e9b: as it is, with no rest before the restart, and two with 90 s of reads | Passed |
| Two on 2c115e9b with pauses of up to a second, of the proxy, or of the blob service and a node | Passed |
| Four on 2c115e9b, each on one core with the first compiler | Three passed. One reached its limit of nine minutes at its last step |

A guess, from reading: `FetchBudget` lets reads take an eighth of the working heap and reckons with eight copies, while `JobMemory` lets jobs take most of that same heap. Neither counts the other, so a
merge of large rows beside those reads could exceed it. No run showed that.

### Outdated by a deliberate change

A mended copy of each passed on 2c115e9b. The copies were not run on the releases that had the bugs, and nobody else has checked them. The last five were outdated before this release, and four of them [had been mended then](bugs/030-e5-outdated-reproductions.md).

| Script | What changed | The copy |
|---|---|---|
| `feed-has-edges-without-ends-around-expiry` | [A late edge is refused](bugs/031-a7-late-edges-under-a-cutoff.md) | Passes `dropLateEdges` |
| `retention-follows-the-proxys-clock` | [A slow proxy cannot set a retention](bugs/031-a7-fast-clocks-expired-edges-early.md) | Requires that refusal with nothing expired, and then the right result through another proxy |
| `erase-sticks-when-deletes-answer-404` | [`admin erase` fails on what it cannot know](bugs/031-21-erasure-that-cannot-know.md) | Passes `--vouch-for-store` |
| `concurrency-limit-stays-down` | [Short reads use the core address](one-connection.md), which the script did not delay, so its surge was no overload | Delays both addresses. The surge met 3,173 refusals, and the load after it none |
| `batch-count-too-low` | A batch in doubt has its own message | Allows one more batch only after that message |
| `replay-repeats-admin-calls` | A user does not exist before the commit | Promotes a user who exists |
| `node-cut-from-bucket-stops-all-writes` | That node no longer leads | Does not wait for that, and allows no failed write |
| `proxy-clock-stops-retention` | An expired edge is refused | Writes the edges before the retention is set |
| `limited-user-reads-forbidden-keys` | A limited user sees a smaller graph, and is not refused | Requires the answers of a graph without the hidden vertex, also for 1,000 guessed keys |

The first copies of `batch-count-too-low` and `replay-repeats-admin-calls` had mistakes of their own, a pattern and a role's name, and failed once in their set-up.
`erase-misses-old-versions-after-a-restore` exits with 0, but now would whatever the store keeps, since it lacks `--vouch-for-store`. With that flag it passes too.

### Failed on full cores

Each passed when it was run again unchanged. That does not prove the cause.

| Script | The failure | The other runs |
|---|---|---|
| `schema-changes-starve-writes`, on 2c115e9b | A write of 400,000 edges was refused as retryable after 28.5 s, because its proxy's session had expired. That is not the script's bug, which is a declined commit. Its logs were not kept | It took 20 s on the same full cores, 6.8 s on three free ones, and 9.8 s on beb79eaf |
| `long-log-never-joins`, on 2c115e9b | The script signalled a process that was gone. It gives `up` 2 s, and probably read the id from before the restart | Passed on three free cores, and on beb79eaf |
| `elections-put-off-a-zones-repair`, on 2c115e9b | A node was suspected with no fault, which the script reports as too busy a machine | Passed on four free cores |
| `retired-node-delays-repair`, on 2c115e9b | A `status` had no answer from a leader | Passed with fewer beside it |
| `jdbc-max-connections-breaks-metadata`, on 2c115e9b | The driver's limit of 1 s to connect ran out | The same |
| `discard-skips-admin-calls`, on beb79eaf | Setting 24 passwords took over 60 s | Passed on 2c115e9b |
| `damaged-last-frames-lose-acknowledged-writes`, on beb79eaf | Six times the kill did not find the write in the log's last frame | Passed on 2c115e9b, and on beb79eaf with a line added that prints the frames |
