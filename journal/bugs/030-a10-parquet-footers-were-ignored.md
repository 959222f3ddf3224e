# A Parquet import ignored what the footer and the folders said

**Found by** the tester of files (a model). Durations were already in [the journal](parquet-dates-change.md).

**Cause.** The importer took a table to be its stored columns with Parquet's own types. pandas, Arrow and polars keep the rest elsewhere.

| On 0.3.0, with exit code 0 | Now |
|---|---|
| An index of evenly rising ids was dropped, the next column became the key, and the edge from Ann to Bo joined Bo and Cy | The range in pandas' footer is a column |
| A stored index with a name such as `kunde` came last, so the first column became the key | There are two readings, so the flag must say which |
| Each part of a partitioned table lost such a range | pandas cannot read those back either. It is refused, and names `index=True` |
| `country=DE/x.parquet` had no `country` | Folders are columns. Their text has no type, so the whole column's is inferred as in CSV |
| 00:30 on New Year's Day in Berlin became 23:30 of the year before | The zone comes from Arrow's schema, or for fastparquet from pandas' footer |
| 90.5 s became 90500000, or from fastparquet the time of day 00:01:30.5 | A duration |
| The month 2024-01 became 648 | Refused, as is any extension type that is stored as integers |
| The 32-bit float 2147483648 became 2147483600 | A whole float is widened exactly |

The second and third rows, and fastparquet's, were found by writing the reported tables in other ways.

**Choices.** Moving a named index to the front would have matched `to_csv`, but would silently change the key of a command that works today.
Typing each folder's value by itself would have made `zip=01067` text and `zip=10115` a number.

**What went wrong.** The header was no longer copied with `List.copyOf`, which had happened to refuse a damaged file's null column name.
`ImportFuzzTest` caught that.

**A tester of this fix,** a model, found three more. Their five cases in `ParquetFooterTest` failed before.

| What happened | Now |
|---|---|
| Two parts listed equal files of `day=1` to `day=8` in different orders, and loaded some days twice and others never | Parts compare the folders' values too |
| An index of 10, 20, 30 without a name was dropped, and the first column became the key | It is asked about, as in CSV. So is a stored one |
| A file in the folder `sample=5%` was refused as unreadable | A percent sign that escapes nothing stays. The value is text: at first it was refused as a doubtful number |

**Not changed.** Graphs that were loaded wrongly cannot be recognised, and must be loaded again. CSV files in such folders get no columns from
them. DuckDB's `TIMETZ` loses its offset when DuckDB writes it, so two different times have the same bytes.

**Cost.** Two small libraries, `arrow-format` and FlatBuffers.

**Test.** `ParquetFooterTest`, of whose 13 cases 12 failed before.
