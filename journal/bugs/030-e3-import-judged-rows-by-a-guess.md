# An import judged rows by the type that it had first guessed

**Found by** the tester of files (a model). A column of `5` with a late `5.5` was refused as "of the type INTEGER" under `IS :: FLOAT`, and
one that began empty as a string. The same rows loaded in reverse order.

**Cause.** Constraints and retentions judged the rows of the first reading, and their objections were thrown before the counts of the whole
column could correct the guess.

**Fix.** `FileScan` keeps those objections apart from cells that cannot be parsed, and reports them only if the guess was right.

**Cost.** A file with undeclared types and over 1,000 objections is parsed to its end before it is refused.

**Test.** `ConstrainedImportTest.rowsAreJudgedByTheTypeOfTheirWholeColumn`, whose three cases failed before.
