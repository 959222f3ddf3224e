# Import guessed types and headers from too little

**Found by** independent testing of the operators' tools and of suspected losses (models).

**How it showed.** Imports succeeded with wrong contents.

| Input | Result |
|---|---|
| `1001.0`, `N/A` or `1.00E+05` as a key, on a label that had integer keys | A second account with a text key. Later files of good integers could then become text too |
| A property with 5 texts among 10,000 stored numbers | No clash was seen |
| `""` in the second import of a property | `''`, where the first import had stored nothing |
| Parquet `DECIMAL` with `--type amount=string` | `12345678.90` became `'1.23456789E7'` |
| A repeated header with padding or one column, or a later file's title | A vertex |
| An export with a 9 MB value, a name like `price:usd{net`, or a row that equals its header | Import refused it, or dropped the row |

**Cause.** A key's type came from one vertex and skipped the checks of doubtful cells, and a property's came from 16 values. A followed type
used the parser of a declared one. Decimals became doubles as they were read. Headers were compared exactly, titles were skipped only in a
list's first file, and export never asked what import can read.

**Fix.**

- `StoredTypes` reads all stored values of the undeclared columns, keys included, in one scan for each label or type. The leader of a shared
  import scans for all. Keys go through the same inference and the same check of families as properties.
- A followed type skips blank cells, and a decimal stays exact until its column's type is known.
- `RepeatedHeaders` compares trimmed cells. It stops at a header in another order, which used to misalign every row after it. A lone heading
  is a header only among numbers, dates or e-mail addresses, and otherwise the import stops.
- Every file's titles are skipped. Since what was skipped may be rows, a file in which no header follows is refused.
- `--from` guesses nothing, and takes rows of up to 32 million characters. Export reads each heading back with import's parser, and fails on a
  row or header that import would refuse.

**What was tried.** Scanning with a filter for "any other type" would send nothing back, but no comparison selects durations, bytes or NaN by
type. Scanning behind the fence would block writers for the whole scan, so the scan comes first, and only properties that had no value are
asked about again. The proposal to stop at every repeated one-column header would have refused two joined lists of addresses, where
`email` is plainly no address.

**What the first fix got wrong.** Independent testing (a model) found four faults in it. It called a value a word only if that was all letters,
so the login `user` was dropped from between `bob1` and `ann.lee`, which the release before had loaded. A later file's title still became a
vertex if the first file was only a header. And one stored `[]` counted as a list of texts, so a column of integer lists was refused.
Rows that took their label from a `:LABEL` column were compared with the vertices that have no label.

**What is left.** A row of several columns that equals its header is still taken for one outside an export. Rows that take their label from a
`:LABEL` column are not compared with stored types.

**Cost.** An import without `--type` onto a populated label or type reads all of its stored values once; not measured. A file that mixes
integer and text keys, or a label that does, now needs `--type`.

**Tests.** `GuessesTest` and `PartFilesTest`.
