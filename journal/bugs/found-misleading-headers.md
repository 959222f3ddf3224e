# Two kinds of header loaded another graph than was meant

**Found by** a script that saves sample files again as people and spreadsheets do, run by a model on the importer with an in-memory target.
Four samples gave 283 variants: plain vertices, vertices with `--type`, plain edges, and a neo4j-admin file.

| How it showed | Cause | Fix |
|---|---|---|
| With `id:ID（A）`, in full-width brackets, the vertices got generated keys and a property of that name | A heading that did not parse was a plain name | In a neo4j-admin header, a known role or type after a colon, and before a bracket or the end, must parse |
| Reversing an edge file's columns was refused only because its ends then matched nothing. By reading, `to,from` would load every edge backwards | The ends are the first two columns, whatever their names | Two such names must be given in the flag |
| A title above a neo4j-admin header was refused for lacking a label | The title was taken for the header | The message also names `--skip-lines` |

The other variants gave the same graph, a message that names the line and the cell, or a difference that is meant: a time keeps its own
offset, names keep their letter case, and a column that is all `$12.50` or all Excel's day numbers is text or numbers, as the import prints.

**What was not done.** Finding the ends by their names wherever they are would misread `payer,payee,from,to`, where the last two are dates.

**A regression, since fixed.** Independent testing of the fix (a model) found that `dc:date.issued` was refused, since any known word after a
colon counted. It also found `toAccount,fromAccount` still loading backwards, and that a Parquet file without rows, as Arrow writes it, had
always failed the import (`FileFormsTest.readsParquetWithoutRows`).

A second tester found that `n:int]` still loaded as text, since only an opening bracket counted. Any bracket now does. A name such as
`Note: date (utc)` cannot be told from a mistyped type, so its refusal says to add `:string`.

**What is left.** Where `id:ID（A）` is a header's only annotation, the header counts as plain, and that column is the key under its whole
heading. The import prints so.

**Cost.** A file whose first columns are named like `to,from`, and that was meant to load that way, now needs them named.

**Tests.** `MisleadingHeadersTest`.
