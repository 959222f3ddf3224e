# An unrelated schema command reordered pages

**Found by** the testers of indexes, answers and applications, all models. Of 100 rows in two pages, 27 came twice and 27 never.

**Causes.** Pages keep the order of a *plain* plan, but that plan still depended on the catalog.

- One scan of everything came by hash, and a scan of each label came by label. The choice went by how many label names there were, and by
  whether any label had the tested property as its key.
- Each use of an index had to remember two calls, and the one for constraints on edges made neither.
- The new test found a third. A second label has one carrier until an index makes its name a label too. Until then, its test counted as a
  test of a property, and its carrier's key as a lookup, so the `MATCH` started elsewhere.

**Fix.** `VertexUnionStep` merges the labels' pipelines by hash, by turns. One method lets indexes choose a start, and the plain choice goes
by the labels that the statement names. Every paged statement is compared with its plain plan.

**What lost.** Sorting the union would read every vertex for a `LIMIT 10`. Rereading ever longer starts of each label would hold unbounded rows.

**Cost.** A paged statement is planned twice. Pages over several labels change their order once, at the upgrade.

**Tests.** `SchemaAndPagesTest`: 12 of its cases failed before the fix.

**Left open then, and [fixed since](030-w7-a-constraint-chose-another-path.md).** A constraint on both ends can change which of two equally short paths `ANY SHORTEST` gives: it did in 28 of 1,500 random
statements. Keeping the direction that the search has without the constraint mended 2, and was undone, since two cases of `PathSearchesTest`
then ran out of memory. In the others that were looked at, the constraint allows another algorithm. Using that one without a constraint would
search every pair of ends, and doing without it lists all trails. So this stays a known issue. Each answer is a shortest path.
