# `import` dropped a first column that had no heading

**How it showed.** A file `,id` above `1001,a`, `4711,b` and `93,c` loaded without its first column, and without a word. pandas writes such a
column for any index that has no name, also one that holds ids.

**Cause.** Any integers under an empty first heading were taken for row numbers.

| Option | Verdict |
|---|---|
| Always ask for `--rename` or `--type` | It would refuse the default output of pandas and R |
| Leave it out if it rises | Sorted ids rise too |
| Leave it out if it counts by ones from anywhere | 1001, 1002 and 1003 are as likely ids |
| Judge the first 100 rows, as the search for the key does | A later part of a joined file would escape |
| It must start at 0 or 1, and count by ones in every chunk | Chosen |

Later files of the same label or type may start higher, since a table that is written in parts goes on counting. A count may start again after
a line that is no row, as the header of a joined file is.

**Cost.** A filtered frame (0, 2, 5), and frames that were joined without their headers, now need `--type 1=ignore`. The message says so.

**Tests.** `RowNumbersTest`. Nine of its ten cases failed before. A table as pandas writes it was also saved in 55 other ways. None was misread. Row numbers
that are spelt `0.0` or `0E+00`, or that stand in another column, are refused with their line and column.

**A gap in the fix.** Chunks are parsed side by side, and a later file could start anywhere. A tester, a model, lost the id of a later file's only row that way. Each chunk's
first number must now be 0 or 1, or follow another chunk's last, which the parts of an import pool. That replaced the check of the first file's first row.

**Left.** An unnamed Parquet index that rises evenly is still left out, as the manual says.
