# Steps reordered rows whose order mattered

**Found by** independent testing of Cypher (a model).

**How it showed.** `WITH a ORDER BY a.risk DESC MATCH (a)-[*1..2]->(:Mule) RETURN a LIMIT 1` gave the wrong vertex, and in a `CALL` that
wrote after such a hop, an earlier row overwrote a later one.

**Cause.** Steps read for many rows at once, and pass results on as they come. The report named repeated hops and subqueries with over
65,536 results. Reading the others showed the same in a scan that takes several sweeps, and in a plain hop of over 65,536 edges.

**Fix.** One mechanism, in place of one for each step. After a clause that gives rows an order (`ORDER BY`, `UNWIND` or a `CALL`), they are
numbered. If a later step could tell their order, `InOrder` runs each read for a piece of the rows, holds its results and sorts them by that
number. If they prove too many it drops them, and takes fewer rows. The results of a single row stream, so memory stays bounded and a
`LIMIT` still ends the read early. A writing step also sorts its rows by the row that its subquery runs for.

Two simpler designs were rejected. Running each such `MATCH` as a subquery would have kept `ORDER BY ... LIMIT` from storage nodes.
Numbering rows anew at each hop would have stopped all merging of rows, which makes a count over three hops exponential.

**Cost.** After such a clause, a read's results wait until its piece is done, and a piece that overflows is read twice. Rows of different
numbers are no longer merged. A query without such a clause, or one that only counts, runs as before. Not measured.

**Tests.** `RowOrderTest`, a paragraph of `known-answers.txt`, and the differential test's stories, which compare `collect()`s. Its other
statements compare rows in any order unless they end in `ORDER BY`, which is why it had missed this.
