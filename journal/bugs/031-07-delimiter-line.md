# `import` dropped a row that spelt Excel's `sep=` line

**How it showed.** In a file with commas, the row `Sep=,` was removed wherever it stood.

**Cause.** A joined file may have that line before each part's header, and `Preambles` removed it without looking further. `CsvTable` did the
same at the start of a later file that has no header, which no report had named.

| Option | Verdict |
|---|---|
| Load it as a row unless a header follows | A part that was joined without its header would give a vertex `sep=` |
| Never remove it after the first line | It would refuse files that were simply joined |
| Remove it only if the header follows, and otherwise stop and name the line | Chosen |

Blank rows may lie between the two. The cutter sees each record once and in order, so it can wait for the header across the end of a chunk.

**Cost.** A file that ends with that line, or has rows straight after it, used to load and now stops.

**Tests.** `SavedFilesTest.aRowThatSpellsTheLineOfADelimiterIsNotDropped` and `norIsOneThatStartsALaterFile` failed before. Two older cases that
expected such a line to vanish without a header were changed.

**Left.** A true row `sep=,` directly before a repeated header is still taken for that line.
