# A Parquet time with a zone was stored as a local time

**Found by** independent testing of the operator's tools (a model).

**How it showed.** DuckDB's `TIMETZ '10:00:00+00'` was stored as the local time 10:00, which equals no `time()`. The tester also saw invalid
UTF-8 in a Parquet string become U+FFFD, where a CSV file is refused.

**Cause.** The reader gives a `LocalTime` whatever the column's `isAdjustedToUTC` says, and decodes text leniently.

**Fix.** Such a column's values, also in lists, get the offset of UTC. A string that holds U+FFFD is compared with its stored bytes, and
refused if they differ.

**What nearly went wrong.** Obeying the flag everywhere would have changed other imports silently. Arrow has no time with a zone, but as far as
we know long set the flag on its local times, so files that it wrote are exempt; no such file was tried. Parquet's older form of a time implies
the flag whatever its writer meant, so `--type COLUMN=localtime` takes such a value as local.

**Cost.** One search of each string; not measured.

**Tests.** `UnchangedValuesTest`.
