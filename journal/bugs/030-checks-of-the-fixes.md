# Which fixes others have tried to break

All testers were models, and none had written the fix that it tested. The fixes of their finds have had no tester unless a later row says so.

| Fixes | Tried by | Result |
|---|---|---|
| A1's repair, A9, B1, B7, D3 | The tester of the core's fixes | Six finds, one a regression, all fixed. One cold top 10,000 timed out, and did not again |
| A3, A5, B3, B9, C1, C4, C6, D1 | The tester of statements and rights | A5 missed an early denial, and `mergeNodes` leaked. Both are fixed |
| The rolling upgrade from 0.3.0, A7, A8, and A2 without faults | The tester of upgrades | Three loaded runs lost nothing. A killed restore to `latest` and the feed's positions are fixed |
| A4, A9, B2, B7, B8, D2, D7, E2 | The second tester of the promises | Six finds, two of them regressions. Five are fixed. An open `DROP` still drops an identical key that was declared since, which its developer judged right. No wrong answer in 9,821 writes and 2,317 snapshots through 21 faults |
| A11, B4 to B6, C2, C8, D6, parts of C5 and E1, quotas, the shell | The second tester of connectors | Nine finds, one a regression, all fixed |
| A2 under faults, A6, A10, C3, C7, D5, D9, imports in parts | The second tester of operators' tools | Seven finds, one a regression, all fixed |
| Edges that come into sight, the feed across an upgrade, A12, killed restores, large commands, H12 | The tester of the feed's and restores' fixes | Four finds, all fixed. One was a new hang of a proxy, and one a new wrong restore |
| Imports, retentions' commits, path searches, HTTP, stamps, renewals | The tester of imports' and Cypher's fixes | Four finds, two of them regressions. All are fixed, but for a last instant of `import --from`. 21,375 path statements matched brute force |
| C6's second part, `SHOW TRANSACTIONS`, reordered replays | The tester of the fixes of rights | A new lost update in replays, a wrongly accepted cursor, and a commit that lacked its fix, all mended. Two narrow leaks and a lower limit on relabelling are open |
| Connections to endpoints, unfinished restores, proxies that restart together, slow updates | The tester of the stores' and restarts' fixes | A new lost update in slow updates, and two gaps in restores. All are fixed, the last two without a test in the project |
| Long updates under rights, expiry and deletes; the promises as a whole | The third tester of the promises | No loss or wrong answer in 59,228 requests through 197 faults. Two fixes were incomplete, and one still is. An old checker's 31 mismatches for limited users at checkpoints were not traced then |
| The feed under TLS and cuts, tokens, WebSockets, Spark | The third tester of connectors | Three finds, all from 0.3.0, all fixed. Kafka's connector could not be fetched |
| Mixed releases, rebuilds, S3 under faults | The third tester of operators' tools | Four finds, all fixed |
| Commands' patience, shorter retentions, W18, quotes, the current cursor | The tester of commands' fixes | Five finds, two of them regressions. All are fixed, but for two cases of `SHOW TRANSACTIONS` |
| Keys across a rebuild, last labels | The tester of last labels | Two regressions, both fixed |
| I5 and I6, keys with changes of the catalog, reading batches, gaps in ids | The tester of replays | A long replay stored a wrong value for a limited user, which was new and is fixed. Two calls still leave their key free |
| Erasure's deadline, rebuilds beside checkpoints, misplaced objects, dates of history | The tester of history's fixes | Three finds, one a regression, all fixed. Once, all three members exited as its shell ended, which it put down to its harness |
| Long updates, last labels, relays, lossy links, constraints' builds; the promises as a whole | The fourth tester of the promises | Two finds from 0.3.0 about limited users' labels, both fixed, and one missing example of duplicates. The old checker's mismatches were its own: it lacked K13 |
| The feed, keys, pages, APOC and GDS | The fourth tester of connectors | Four finds, two of them regressions. All are fixed, but `CREATE INDEX` still takes its own privilege, as in Neo4j. Three of 706 writes differed from Neo4j's and were not traced, and 18 more differences were not read |
| Imports, upgrades and roll-backs under kills, rebuilds, three older releases' data | The fourth tester of operators' tools | Four kinds of CSV loaded wrongly, as in 0.3.0, and are fixed. 30 restores and imports were exact |
| Keys of all commands, paused proxies in `SHOW`, limited users' holds, large deletes | The tester of keys | Three small finds. One is fixed, one is open, and one follows from keys being a team's |
| Leaps of the clock, the feed under `asOf`, endpoints, hand-overs in an outage, uploads, slow HTTP | The tester of clocks' fixes | Two finds, one a regression, both fixed |
| A statement's own labels, managers' rights, joined files, APOC | The tester of labels' fixes | Three finds. Two were regressions, and one of those lost rows. Both are fixed, and the third is open |
| The fixes of those finds, restored constraints | The last tester | Four finds, after the server's last change. Rows that a header swallowed are fixed. The rest are open, and three of them are narrow regressions |
| D4, E3, H1, H6, H11, benching on idle cores, the last fix of `import` | Nobody | |

**Changed tests.** Testers read these, and found them as strict or stricter unless noted.

- `CatalogCommitTest` and `ClosedVertexTest` had required bugs. `LateCommitTest`, `AbandonedWorkTest`, `HiddenKeyOrderTest`, `ServiceCheck` and the
  mock listings raised no objection.
- `DrillsTest` had lost its missing object, `FeedCopy` took any creation over an expired edge, and `SchemaAndPagesTest` would have passed on empty
  pages. All three were tightened. `StarvedNodesTest` had become a known issue with no attempt at a fix, and its cause is now fixed.
- `LargeCommandTest` has an easier fault, which its tester found justified. `DoubtfulColumnsTest` now expects `5 kg` to stay text, and six calls
  left `OpenDifferencesTest` because the manual never promised them. Neither is a fix.
- `CommitOrder` and `SoundFeed` are as strict. One case of `SlowUpdateTest` now requires a long update to fail where it had forbidden that, and is
  stricter for its rivals.
- The broken rule P7j, `RivalImportTest`, `RetentionTest`, `ArchiveProgressTest` and `HiddenDataTest` had each lost a case or eased a bound.
  Those are back. `Round`, `Nemesis` and `RoundTest` are stricter than in 0.3.0.
- In `SlowUpdateTest`, an update that had to fail must now commit, and its rivals may wait 3 s in place of 2.
- The test of a moved update had lost its race for a unique value, and that of last labels one case and a wait. Both are back.
- `CatalogCommitTest` no longer requires a change of users to leave its key free, which was the bug. One case of `CommandPatienceTest` now has
  healthy probes, so it no longer covers throttled ones. One wrapped header in `SavedFilesTest` now needs `--quotes`.

[The final check](030-final-check.md) has the runs on the last code.

**Runs on later commits.**

- At 06c64a56, 153 of 162 old reproductions exited with 0, and none showed its bug. Five are the outdated ones of E5, and one needs a build of
  0.1.0. Two could not set up their Java clients, and one's surge was no overload. One that needs `prlimit` was not run.
- At b266aef9, `verify --planned --feed` took a cluster from 0.3.0 forward, back and forward, and finalized it, with no error.

**Runs on f8662cbf,** once each and all at the same time. The test suite had passed just before.

- The 115 scripts of the testers of 0.3.0 exited with 0. So did those of the stale long update, the late cursor and the delete with no name left.
- `power` with seed 462685 and `failover` with 648489 held, on four cores each, with default settings.
- `verify --rate 400 --seconds 240` passed on four cores with `--cold --copies --imports` and seed 9101, and with `--feed --copies --teams 3` and 9103.

**Runs that failed.**

- Seed 17 of `SimulationTest` failed at d6088148 and 389c361a. Its cold questions each took up to 8 s, and together passed the limit of 60. It passed
  again at b4da994c, with nothing done about it, so other changes have only shifted its timing.
- `PlannedUpgradeTest` failed once, on [a process that would not end](030-found-process-would-not-end.md).
- `FeedConsumerTest` failed once beside other checkouts' tests. At about that time another checkout's cluster gained this test's constraint, so
  the two probably shared a port. It did not recur in 127,199 writes.
- In one storm of overlapping backups, none ended for seven minutes. Another tester ran 167 more without that, and suspects a rebuild under the
  running servers. It did find that a silent endpoint holds a backup for 369 s, as in 0.3.0: eight attempts of 45 s, with no deadline over them.
- Of the first 61 old reproductions at 1ee2cf2c, on two shared cores, `ops/deleted-key-stays-in-expired-edge` failed its wait of 110 s. It then passed
  twice with that build and twice with 0.3.0, each in 101 to 105 s with its set-up. Six could not finish their set-up. The other 102 were not run.
