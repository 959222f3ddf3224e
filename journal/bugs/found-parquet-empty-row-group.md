# An empty row group among others failed a Parquet import

**Found by** independent testing of the importer's fixes (a model). 271d43c0 has it too.

**How it showed.** Arrow writes a group of no rows for an empty batch. The import then stopped with "Failed to fetch metadata for row group 1",
and loaded nothing.

**Cause.** Before it reads a group, the Parquet library looks at the header of its first data page. Such a group has none. An earlier fix had
dealt only with a file whose every group is empty.

**Fix.** `ParquetTable` takes empty groups out of the footer as soon as it is read, which also replaces the earlier fix. The library has no
call for that, so this changes the list that it returns. The tests would fail if a later version returned a copy.

**What failed.** We first ended a span at each empty group, and had the next reader skip to its first row. That read the tester's file, but not
one that begins with an empty group, since a skip of no rows skips no group.

**Cost.** None.

**Tests.** `FileFormsTest.readsParquetWithEmptyRowGroupsAmongOthers` and `readsParquetWithoutRows`.
