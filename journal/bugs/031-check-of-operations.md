# A check of the fixes to settings, restores, backups, expiry and import

A model that wrote none of them read their diffs, and ran them on real processes, on four busy cores.

## Found and fixed

| Bug | How it showed | Fix |
|---|---|---|
| A loaded cluster stayed closed for good | By reading, and then in `RestoreTest`. A restore in place dies after its attach. The nodes inherit the source, and delete its history after 30 hours or at `admin erase`. No further run finds the source, so none lifts the fence | A run that finds no source opens a cluster that has its graph, and fails with a message that says so (A15d) |
| `import` still dropped ids under an empty heading | A second file's only row had 4711 there, and loaded without it | [Every chunk must follow another](031-a8-unnamed-first-column.md) |
| Last labels outlasted erasure's deadline | It was listed | [They are sealed](031-25-repeated-restores.md) |
| `status` could call a member healthy that stood still for 60 ms in every 80 | `SlowLeaderTest` failed once the leader drew one more random number. A member counts its late timers, and gaps of 50 to 100 ms after waking mostly ended when it ran again. By arithmetic about one look in five missed it | The gaps are 25 to 125 ms, with the same mean. The test is unchanged. The odds were not measured |
| `admin erase` told the operator of an unfinished restore to use a new cluster | Running the restore again worked | The message says that |

For the first, holding the source's history while the cluster is closed would have put erasure off without end, and done nothing for a restore by copy. Opening at the
start of every run would have served a graph of the wrong time to someone who had stopped the command for that very reason.

A restore `--from` a backup that had since been deleted left the cluster closed too, and now gets the same treatment. So the command reaches the cluster before it
reads the backup's description, and a wrong path beside a stopped cluster is told of the cluster first. `RestoreTest.orThoughItsBackupIsGone` failed before. It ran only in simulation.

## Runs

| Run | Result |
|---|---|
| 0.3.1's `verify --planned --feed --rate 300 --upgrade-to`, before the fixes above | All 28 checks passed, through the roll-back and `admin finalize` |
| A cluster of 0.3.1 with `--history 3d --erase-within 90d`. Its nodes were rolled to this build with `0s` and `10m`, or no flags, and it was finalized with one dead. Before and after the fixes | It kept its checkpoints and took 3d and 90d. The dead node was refused on 0.3.1, and joined on this build |
| Late edges under cutoffs that 0.3.1 had set | Dropped until the first `expireBefore` after `admin finalize`, and then refused, by an import too. The upgrade step, `dropLateEdges` before that, worked |
| A backup under a name that 0.3.1 had used, and a crew of two, run twice | Each repeat failed and gave the date |
| A limited user at a checkpoint of 0.3.1, with deletes from before and after `admin finalize` | The hidden vertex stayed hidden, and the others showed |
| An import in two parts, with row numbers that go on, and that jump | Loaded whole, and refused by both parts |
| A restore in place to a time, first try | The script missed the moments for its kills. The restore was right, and `take-bucket` was refused |
| The same, killed during the takeover, after the schema, and after the attach | `take-bucket` succeeded after the first, and was refused after the second, with `--unmarked` too. The cluster was closed until the fourth run, which gave the graph of that time. The source's nodes had stopped, and were not started again |
| `simulate --seeds 30`, and the tests of `directory`, after the fixes | Passed |

## Tests that the authors changed

| Tests | Verdict |
|---|---|
| `DrillsTest`, `EraseCommandTest`, `ProxyClockTest`, `RestoreTest`, `SavedFilesTest` | They asserted the old behaviour, and assert the new as strictly |
| `RepeatedRestoresTest`, `RetentionTest`, `UnrecordedEndpointsTest`, `S3AnswersTest`, `LongListTest`, `StoredClusterTest` | As strict, or stricter |
| `HistoryTimeTest` | Right for two times. It now allows a date 1.2 s early where one case allowed 1 s, which is a report's age |
| `ServiceCheck` in `verify` | It takes a refusal only below a cutoff that had been sent |
| `ResidueSurveyTest`, `ExportManifestTest`, `EarlierReleaseFolderTest`, `MigrationsApplyTest`, `PausedRouterTest` and the two of Python | What went was expected to fail, and guarded nothing |
| `InheritedSchemaTest`, `GreetingTest` | What went needed a running process of level 1, or a lookup by unchecked entries |

The cases that were only given `dropLateEdges`, and the changes to `RebuildTest`, `FirstLineTest`, `QuotingTest` and `UncheckedEntriesTest`, were not read.

## Not tried

Opening a cluster of level 1, whose journal entry was only read. Wrong clocks, S3 itself, several endpoints, the chart and the image. `verify` after the fixes above, or an upgrade amid faults.
The first bug's fix on real processes.
