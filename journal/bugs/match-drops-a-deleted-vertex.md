# A MATCH dropped a vertex that the statement had deleted

**Found by** independent testing (a model), and [left open](found-small-differences-from-neo4j.md) in the last release.
`DELETE a WITH a MATCH (a) WHERE a.x IS NULL` gave no row, and Neo4j gives one.

**Cause.** A `MATCH` hands its tests of a property to a storage node, where a deleted vertex is simply absent, and so fails any test. A test of
the key reads nothing, and had been given a filter that dropped deleted vertices to agree with that. Both were wrong in two ways: a test for
null should pass, and any other read within the deleting transaction should fail the statement.

**Fix.** The filter is gone. A variable may be a deleted vertex if an earlier clause bound it, or if it ends a link that can have no edge. Its
properties are then taken from the statement's own record, which knows of its deletes, and no test of them is pushed down. That holds only in
statements that run in batches, or that delete and then read or write more. Before, every writing statement paid for the filter.

`a.x IS NULL` on an element that the transaction has deleted is now true everywhere, and not only in a `MATCH`.

**The option not built** was to teach the fetch about deleted vertices. It would have had to tell a vertex that is carried, which must fail, from
one that is sought by its key, which must just be absent. Only the planner knows which is which.

**Compared with Neo4j 2026.08:** 51 clauses after a delete, for a label with and without a key, in one transaction and in batches, and 16 for an
edge. Of these 220, 88 differed before and 21 do now. In all 21 Neo4j fails and Keystone answers:

| Statements | Case | Why it stays |
|---|---|---|
| 6 | `IS NULL` in an `OR`, on a vertex out of a list, or in the `WHERE` of another pattern | Neo4j passes the test only where its default runtime has a special operator. Its legacy runtime fails even the reported case |
| 5 | A label or a deleted edge, and also a property | Keystone drops the row before it reads the property. The manual allows either order |
| 2 | `MATCH (a:%)` | Neo4j fails it, though `MATCH (a:L)` gives no row there too |
| 4 | `ANY SHORTEST` from the deleted vertex | Neo4j reports that it "was unexpectedly deleted". Its plain `*0..1` gives the row, as Keystone does for both |
| 4 | `shortestPath` from a vertex to itself, with a lower bound of 0 | Neo4j's error is about the equal ends, not the delete |

**Cost.** `DELETE a WITH a MATCH (a {id: 1})` gave no row and now fails, as in Neo4j. `MATCH (a:Label)` still drops a deleted vertex. Where the
fix applies, a tested vertex's whole row is fetched, and not only the tested property. Not measured.

**Tests.** Three paragraphs of `known-answers.txt`, from "A MATCH tests a vertex". `WritesTest` had asserted the old answer for two tests of a key
within one transaction. It keeps them for batches.
