# A SET of several items ran row by row

**Found by** independent review (a model) of the [differential test](../differential.md), which asked Neo4j such a `SET` within a `FOREACH`, and
so hid the difference.

**How it showed.** `UNWIND [1, 2, 3] AS i SET a.c = i, b.s = b.s + a.c` added 6, and Neo4j adds 9. The manual listed it as a difference.

**Cause.** Neo4j plans each item as a step of its own, except that neighbouring properties of one element are one item. Where one reads what
another writes, it ends the first for all rows before it starts the second.

**Fix.** Items are put into stages by that rule, and a stage is run for all the rows of a statement, or of one run of a subquery, before the
next. Items that only write the same property still go row by row, as they do in Neo4j. So do those of a `MERGE`.

Making each item a clause was rejected on paper. A subquery with such a `SET` could then no longer take its rows together, and a transfer between
two accounts would have cost a round for each row.

**Cost.** A program that relied on the old order writes other values, and must wrap the `SET` in a `FOREACH` of one element. Not measured.

**Tests.** A paragraph of `known-answers.txt`, and the differential test's sequences, which are no longer restated. The case for a label's first
use had Keystone's old answer, not Neo4j's. It now has the `FOREACH`, and a second form without.
