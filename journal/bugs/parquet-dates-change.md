# Parquet dates changed on import

**How it showed.** Spark's 0001-01-01 was stored as 0000-12-30, and DuckDB's infinity as a day in the year 5881580.

**Cause.** The stored count of days was read in ISO 8601's calendar, whatever the footer said. Spark 2, and later ones in their legacy mode,
count in `java.sql.Date`'s. DuckDB writes infinity as the type's largest number.

**Fix.** `LegacyCalendar` reads Spark's keys in the footer, which differ for `INT96`. It converts by asking `GregorianCalendar` for the fields
that the writer saw. A timestamp from before 1900 also depends on the writer's zone, since that class knows no local mean time. Spark names
the zone in newer files. Without it the value is refused, as it is in an `INT96` column by another Java writer, or where Hive's footer says
that it is not proleptic. Timestamps without a zone are never converted.

An infinity is refused by its cell, or is no value with `--null-text`. So is a value that the reader cannot decode, such as the time 24:00,
which can now be left out with `--type`. The largest count of nanoseconds is a real day in 2262 and pandas' latest timestamp, so it is infinity
only in DuckDB's files.

**Options.** Refusing every old date would have been shorter, but 0001-01-01 is a common stand-in for "always". Storing infinity as the
largest date would invent a value.

**How it was checked.** Spark wrote the same four rows in Los Angeles' zone three times: in the legacy calendar as `INT96` and as
microseconds, and in the new one. All three now load the same, also in lists. DuckDB wrote the infinities. The footer of Spark 2 was imitated
with Arrow, and no file by Hive was tried.

**What is left.** Arrow's durations are plain integers in Parquet, and load so. DuckDB's `TIMETZ '10:00:00+02'` loaded as 10:00 in UTC, and
Parquet has no place for that offset.

**Tests.** `ParquetTimesTest`. On the old code, 9 of its 10 cases fail.
