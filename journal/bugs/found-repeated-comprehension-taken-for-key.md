# A repeated pattern comprehension was taken for the grouping key

**Found by** the differential test's stories. The shape was at first taken out of the generator, and is back in it.

**How it showed.** `MATCH (a)-->(b) WITH size([(a)-->(b) | 1]) AS key, count(*) AS c WHERE size([(a)-->(b) | 1]) = 1` kept the rows whose key
was 1. Neo4j takes `a` and `b` for new variables there, and counts every edge.

**Cause.** Any expression after an aggregation that repeated an item stood for that item. In Neo4j that holds for `COUNT { }` and its
relatives, but never for a key that holds a pattern comprehension. It was thought to depend on being part of a larger expression, and does not.

**Fix.** Such a key no longer stands for its repetition, nor bars the variables that were dropped. An aggregate of a comprehension still does.

One case keeps its old meaning. If the repetition is the last key of an `ORDER BY`, and no variable is left, Neo4j's value is the same for all
rows. It then returns them in any order: one statement gave `[1, 5]` and, on the same graph loaded again, `[5, 1]`. Sorting by the key is one of
those orders, and is what earlier releases did and what the author meant.

**Cost.** The comprehension is matched again for each group, over the whole graph if its variables are gone.

**Tests.** A paragraph of `known-answers.txt`, and the stories.
