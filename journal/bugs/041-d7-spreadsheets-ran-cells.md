# A spreadsheet ran cells of exports and of the shell's CSV

**Who found it.** The tester of files in and out, a model, with LibreOffice.

**How it showed.** The key `=1+1` stood bare in an export. `query --format csv` wrote `"x;=6*7;"`, and a spreadsheet that splits at semicolons showed 42.

**Cause.** The export guarded nothing. The shell guarded only the start of a string, and trusted quotes for the rest, which count only under its own delimiter.

**Fix.** `Formulas` finds every place where a formula may start, under any usual delimiter. The shell puts an apostrophe at each. An export writes such a value
as `encoded`, such a key in an id space of that type, and such a name between backticks. Text that is only a sign and digits stays readable.

| Option for exports | Verdict |
|---|---|
| An apostrophe, which `--from` removes | Neo4j and `--nodes` would load the apostrophe without a word |
| The `encoded` type, which exists | Chosen. Other readers refuse it, or keep what is plainly a code |

**Format.** Encoded values are in version 3 already. Keys, names and the manifest's own cells need version 4, which is written only if the graph has one. Before
level 4 that export is refused, since 0.4.0 could not read it.

**Cost.** Text such as `@ann`, or a list in Markdown, is no longer readable in an export. The shell's CSV has apostrophes inside such text, and `raw-csv` has none.

**Tests.** `FormatTest.soIsTextAfterAnyMarkAtWhichOneMaySplit`, `ImportExportTest.anExportReadsBackToTheSameGraph` and `ExportManifestTest`.
