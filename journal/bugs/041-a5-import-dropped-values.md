# `import` dropped or erased values, and exited with 0

**Who found it.** The tester of files in and out, a model. The last two rows were left open by earlier fixes.

| How it showed | Cause | Fix |
|---|---|---|
| With the `--null-text NA` that the import advised, the country `"NA"` was gone | The flag reached every cell of every column | The advice names the column, as in `score=NA`. A quoted null text in a column of text asks for `--quoted-nulls` or `--no-quoted-nulls`. The emptied cells are counted by column |
| CSV files under `country=DE/` had no country | Only the Parquet reader looked at folders | `FolderColumns` wraps a table of any format |
| The values of `rdfs:label` became labels, and `dc:date` was stored as `dc` | Any known suffix was an annotation | In a header with no id column of neo4j-admin's, a named role asks for `--annotations` or `--no-annotations`. So does a type in Parquet, or beside a name such as `dc:title` |
| Two stray quotes loaded 2 of 1,000 rows | The check for that left out `,` and `;` | The exception is deleted |
| An unnamed Parquet index such as 10, 20, 30 was left out | Any even rise passed for row numbers | It goes through `RowNumbers`, as a CSV file's does |
| A row `sep=,` before a repeated header was dropped | It was taken for Excel's line | It stops the import, unless it cannot be a row, has a byte-order mark, or the file began with one |

Spark's `\"` was refused with no way out. `--backslash-escapes` now reads it, and the error names that flag.

**Options for a quoted null text.**

| Option | Verdict |
|---|---|
| It is always text, as R and PostgreSQL mean it | A file that quotes every cell would silently begin to store `NULL` |
| Tell the two kinds of file apart by their other cells | One more guess |
| Ask, but only in a column of text | Chosen. Among numbers it has one reading |

**A trap.** A folder's column is a word above numbers, which is a sign of a header. Such files often have none, so their first rows would have been lost. The
search for a header and for ends sees a text file without those columns.

**Cost.** Some valid files now need `--quotes`: those with a cell of several lines whose last line has as many delimiters as the header. The entry
`031-02` rejected that price, but the other reading loses rows. Files under a folder such as `run=5` gain a property.

**Left.** `id,dc:date` alone is byte for byte `id,born:date`, which the manual promises. Its values are kept, and a note names the flag. `id,identifier` as a first
row is an ordinary header. Stray quotes on a row that is also too short still join lines, since without quotes that file cannot be read at all.

**Tests.** `KeptValuesTest`, `QuotingTest`, `SavedFilesTest.norIsOneBeforeARepeatedHeader` and `ParquetFooterTest.unlessItDoesNotCountFromZeroAndAFlagAsksForIt`.
