# A second label changed the type of an import's keys

**Found by** the tester of restores and imports, in the fix of B3 and before its release, on real processes.

**How it showed.** Companies had text ids and the second label `Entity`. `--nodes Account:Entity=` then stored the keys 1 and 2 as text, and exited with 0.
A `MERGE` by the number made each account again. Release 0.4.0 had stored integers.

**Cause.** A column took the type that its property had under any label of its rows, and a key was no exception. But each label has keys of its own.

**Fix.** A key takes a second label's type only if a unique constraint there spans the ids. Otherwise the two are only compared, so the import stops and names the flag.
Storing the integers unasked lost: a lookup of `Entity` by text would miss them, and the import cannot know which is meant.

**What it costs.** One more import needs `--type`.

**Test.** `TypesElsewhereTest.butOnlyAConstraintThereDecidesTheTypeOfKeys`.
