# Marked and joined files, and wrapped headings, loaded wrongly

**Found by** the tester of operators' tools, a model, on real processes. Each import exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| Under `--encoding windows-1252`, a file with UTF-8's byte-order mark gave `MÃ¼ller` | The mark was sought only after decoding | It is refused, at the file's start or a row's. Letting the mark choose would not serve a file that was joined from both kinds |
| A mark before a row of joined files stayed in its key | Marks were dropped only at the file's start and before a repeated header | `Preambles` drops them before any record |
| A second `sep=;` line became the vertex `sep=` | It was known only before the header | The same, if it names the file's delimiter. Any other has the wrong width |
| A quoted heading with a line break was cut, and its rest became a row | The header was a line, and not a record | `FirstRecord` reads on while a quote is open. A header of several lines is doubted by [the rule for tabs](030-found-quotes-swallowed-rows.md), whatever its delimiter |

An export's rows are left as they are, and so is the text inside quotes.

**The first fix made three bugs,** which its tester, a model, found. A stray quote in a header with commas swallowed rows, since those were not
doubted. And a repeated header became a vertex if its mark was inside the quotes, or if a heading had another kind of line break. `Cell.asHeading` now
drops both differences. The tester also found that a repeated `sep=;;` or `SEP=;` was still a row.

**The second fix left one, and made one,** which another tester, a model, found. A stray quote that closed in an earlier column of the last row made the header wider
than either line, so all rows were swallowed. A header is now also doubted if its first and last lines are equally wide. And a row whose only text is the
key `Sep=` is dropped. It has the bytes of a line that names the delimiter, so that stays open, with a case that is expected to fail.

**Test.** `SavedFilesTest`, which failed for each of the four without the fix, and the tester's script.
