# `import` joined rows beside a short one, and took an earlier import's ids for keys

**Found by** the checker of the fixes of A5 and B3, on real processes.

## Stray quotes

**How it showed.** One row began a cell with a quote, and a later row that lacked a cell ended one with a quote. The rows between them became part of one value.

**Cause.** Only the first and the last of the joined lines were compared with the header.

**Fix.** The import also asks for `--quotes` or `--no-quotes` if any line between them is as wide as the header, or if their first cells differ only in their numbers.

| Option | Verdict |
|---|---|
| Ask about every cell of several lines | It would refuse every such RFC 4180 file, though most have one reading |
| Ask if any line after the first is wide enough | It refuses `1,"Ann⏎Ulm, Germany",7`, the usual address |
| Ask if a whole row lies between the quotes, or the last line starts as the first does | Chosen |

**What stays.** Two neighbouring rows with stray quotes, one of them short, and with no number in their first cells, are byte for byte such an address. The import counts that cell.

**Cost.** A file of prose needs `--quotes` more often. Two tests whose cells had such lines now pass it.

## A bare `:ID`

**How it showed.** `:ID(A),id` loaded under the key `id`. A later import of `:START_ID(A),:END_ID(A)` read those ids as keys, and joined other vertices.

**Cause.** Nothing remembered that the label's files had had ids of their own. The same held for `code:ID(A)` beside a key, for a label with one unique property, and for second labels.

**Fix.** Just before it attaches, an import adds a hidden name to the catalog for each such label (`IdHeading`). Later ends on that label must then name their property, as in
`A@id`, which they already had to within one import. Release 0.4.0 passes over the name, so this holds before `admin finalize`. The import of an export adds none, since it has all its edges.

| Option that lost | Why |
|---|---|
| Refuse `:START_ID(A)` whenever the import has no `:ID(A)` | The manual promises that for `id:ID(A)`, which is the usual case |
| Store the ids | A property and an index on every vertex, for a file that may never come |

**What stays.** An import by release 0.4.0 left no such name. It refused a bare `:ID` under a key, but not beside a unique constraint.

**Tests.** `QuotingTest.aShortRowDoesNotExcuseItsQuote` and `EndPropertiesTest.aLaterImportDoesNotTakeSuchIdsForKeys`.

## The first fix had ways round it

The tester of this fix added one new vertex of the label to the later import, which then took the old ids for keys again and exited with 0. The check stood on only some of the paths that choose an id space.
It now follows the choice, whatever made it, unless the ends name their property or the files are an export. It runs again once the rows have named their labels, which a second attempt had missed. `EndPropertiesTest.norDoesOneThatAddsVertices` shows it.

The same tester loaded 50 short rows between two stray quotes as one cell, with ids such as `9f3a`. So what remains is not limited to two neighbouring rows.
