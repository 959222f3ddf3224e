# A test of `r[0..]` was made on the path's vertices

**Found by** generated statements that compared the path searches with listing, which a model wrote.

**How it showed.** `MATCH (a)-[r*]->() WHERE all(e IN r[0..] WHERE e.ok)` gave the paths whose vertices had `ok`, whatever their edges had. So
did `relationships(p)[..]`.

**Cause.** The planner took a plain list of edges early, and so assumed that any later list which left nothing out was one of vertices.

**Fix.** It asks which it is. There is no cost.

**Tests.** A paragraph of `known-answers.txt`, "A test of a slice", which failed before, and `PrunedPathsTest`.
