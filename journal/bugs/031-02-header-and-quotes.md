# A first row that reads as a header, and stray quotes

**How they showed.** `id,noun` above other words loses a row if the file has no header. Two stray quotes in a file with commas join the rows
between them. In a file with tabs, `"Heroes"` is stored without its quotes.

**Why they are no bugs.** Each input is, byte for byte, an ordinary file that means what `import` read. Their tests asked for both readings, so
no build could pass them.

| Option | Verdict |
|---|---|
| Ask for a flag whenever no column contrasts with its heading, or a cell that spans lines has the header's width, or quotes were needless | Each refuses ordinary files, and adds to guesses that are already hard to describe |
| Say in the manual that the first line is the header and that quotes are RFC 4180's, and report what was read | Chosen |

The import now prints each list's header, and the number of cells that span lines with the place of one. The cells are counted only in chunks
where the cutter saw such a row, so other files pay nothing. In an import of several parts each counts its own share, which leaves what the
parts send each other as it was.

**Tests.** `FirstLineTest.aFirstLineThatReadsAsAHeaderIsOneAndIsNamed` and `QuotingTest.inCsvQuotesJoinLinesAndSuchCellsAreCounted`. Both failed
without the notes.
