# The final check of release 0.4.0

This entry has the runs of `verify`, the upgrades, the broken variants and the scripts of earlier bugs. A model that wrote none of the servers' code made them. The last
commit that changes a server is 2c115e9b. Every run is listed. **None lost a write or gave a wrong answer, but the check does not hold:** two answers were late, and
a storage node once ran out of heap.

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

## Broken variants

`sim/broken-rules/run` itself ran these on beb79eaf, and each was caught.

| Variant | Caught by |
|---|---|
| W51a, W51b, W52a, W52b | The simulator's check for a serial order, at the seeds 3, 2, 1 and 2 |
| Z6 | `FailingBackfillTest.mergesGoOn`, which finds that no build was tried |
| K17g, K18d | The two cases of `FollowerTest` that were written for them |

## The five format versions

`StoredClusterTest` has a killed cluster and a backup from each. `theClusterOpensWholeAndTakesWrites`, `itIsStillWholeAtTheNewestLevelAndAfterAKill` and `itsBackupRestoresWhole`
each run for all five.
