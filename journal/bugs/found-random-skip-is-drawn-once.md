# A random SKIP in a subquery was drawn once

**Found by** independent testing of the clients (a model).

**How it showed.** `CALL () { ... SKIP toInteger(rand() * 4) LIMIT 1 ... }` picked the same vertex for all 200 rows.

**Cause.** Every `SKIP` and `LIMIT` was a constant of the statement.

**Fix.** In a subquery, one that is not repeatable is drawn for each row that the subquery runs for.

**Cost.** Such a limit is not passed to storage nodes. Not measured.

**Test.** "A random SKIP or LIMIT is drawn for each run" in `known-answers.txt`, which failed before.
