# Restores, followers, import and export: a test of the fixes of A1, A2, A3, A5, A6, B3 and D7

Tested at 91306a62, on real processes, beside release 0.4.0. Each script showed its bug there, passed with `CONTROL=1`, and passes after its fix.
`PREVIOUS_KEYSTONE` is 0.4.0.

## Finds, all made by those fixes, and all fixed

| | What happens | Promise | Cause | Script |
|---|---|---|---|---|
| 1 | A sound follower's copy cannot be restored, though 0.4.0 restores it. Its only checkpoint was taken below level 4 while the leader's clock was an hour fast | A copy can be restored | `isMixedByEarlierRelease` took any checkpoint that is dated after an epoch for another history's | `fast-clock-makes-a-copy-unrestorable.js` |
| 2 | `--nodes Account:Entity=` stores integer keys as text with exit 0, if other `Entity` vertices have text ids. A `MERGE` then duplicates each. 0.4.0 stored integers | An import that has two readings stops; 0.4.0's programs keep working | A key followed the type under any second label. It now stops and names the flag, unless a unique constraint spans both | `second-label-retypes-keys.js` |
| 3 | `--backslash-escapes` refuses a file without a header whose first row has `\"`. With `--no-quotes` it stores `"a""b"` for `"a\"b"`, with exit 0 | Import keeps values | The first record was read without the escapes, and they were resolved without quoting | `backslash-escapes-misread.js` |

## Imports that 0.4.0 loaded and that now stop, but that the upgrade steps lack

Each is a clean refusal, seen once on both releases. None has a script or a test.

- Labels that share a second label, and give one property different types, such as integer and text ids under `Entity`. Add `--type`.
- A CSV file under `month=01`, once one under `month=10` is stored. The notes say that folders add their property "without stopping". Add `--type month=string` from the start, or `ignore`.
- `--rename day=dt` for a file under `dt=2024-01-01`: "two columns hold the property".

## What held

- A rolling upgrade from 0.4.0 under writes, with `admin finalize` and a killed leader. A reader of the feed passed its cursors between an old and a new proxy, with no
  gap, repeat or refusal. Old and new followers took turns on one copy. `restore --check` accepted 11 times and `latest`, idle ones included, from the bucket and the copy.
  Those were checks, and their graphs were not compared.
- About 40 imports and exports on both releases: folders' columns, null texts, stray quotes, and round trips of formulas in keys, names and lists.
- 158,950 edges by unique values, from three parts, to new and stored vertices under two labels: each at the right ends.

## Leads

- By reading, `Timeline.requireStateAt` accepts a next epoch of another history. So an idle time just after a put-back that keeps the bucket might give the graph that was given up.
  One run of `leads/idle-time-gives-a-history-that-was-given-up.js` gave the right graph, and the reason is not known.
- By reading, `Epochs` drops an epoch's doubt below level 3. In a cluster of 0.3.x that is not finalized, a time within a stop of the archive would still give an older graph.
- Vertices with a bare `:ID(A)` now load under a declared key. If their edges come in a later import, those ids are read as keys, with exit 0. It prints the property.
- Two stray quotes still swallow rows with exit 0 if the second is in a row that is too short, as in 0.4.0.
- By reading, `--null-text COLUMN=infinity` does not reach a Parquet column.
- A3 and the follower's audit of damage were only read.

## The tests that those commits altered

| Test | Verdict |
|---|---|
| `ArchiveLagTest`, `RestoreTimeTest`, `PointChoiceTest`, `BackedUpCluster`, `RebuildHistoryTest`, `LongReplayTest`, `ExportFolderTest`, `ExportManifestTest`, `PartFilesTest`, `UniqueImportTest`, and those that only gained `Choices.NONE` | As strict: new arguments, new cases or a moved helper |
| `Site.follow`, `MemoryCluster`, `ImportExportTest`, `FormatTest`, `RowNumbersTest`, `ParquetFooterTest` | As strict or stricter. The old `"a;=1"` asserted the bug |
| `QuotingTest.aCellOfSeveralLinesNeedsNone` | Right. The two-column case is truly ambiguous, and that kind is now tested as a refusal |
| `ImportFuzzTest` with `--quotes` | Same input and assertion. It no longer covers the default, which must now refuse such input |
| `SavedFilesTest.aMarkMayStartEveryRowOfALargeFile` | As strict. It asserts the same line, and the plain form has its own test |
| `EndPropertiesTest`, in 8e651238 | Stricter. The flag gained `@`, and four forms of the doubt are refused |
| The variants A14i, K15d, K17d, K17f and Q10b | Each breaks the same rule in the new code. Read, not run |
| `PutBackTest`'s repeat, in 2cdc5674 | Acceptable. It repeats a bounded number of times, for one message, and the checks of the lag and the restored graph follow |
| `import-event-omits-labels.js`, line 43 | As strict. The ids become integers, and the check compares element ids under the second label as before |
