# Regressions from answering as Neo4j does around deletes

**Found by** independent testing of [that fix](found-small-differences-from-neo4j.md) (a model), which compared generated statements with Neo4j.

| How it showed | Cause | Fix |
|---|---|---|
| Of 500 `SET`s that name a property twice, 2 stored another value than Neo4j, where rows shared a vertex | The check of an overwritten value was an item of its own, so a stage could start between it and its neighbours | It is one item with them (`AssignmentPlanner`) |
| `e:%` was false for a deleted edge, so a write behind that test was skipped | The edge was tested as if it had no type | It is tested as if its type had a name that no statement can give |

**Cost.** None.

**Tests.** Three paragraphs of `known-answers.txt`, which failed before.

**Still open.** `UNWIND [2, 1, 0] AS i CREATE (:L) WITH i OPTIONAL MATCH (:U {id: 2 / i}) WITH DISTINCT i RETURN i LIMIT 1` now fails, where Neo4j commits. Neo4j seems to leave
out an `OPTIONAL MATCH` that a `DISTINCT` makes needless, and Keystone used to stop at the limit. No fix was tried. The first fix stays, since before it writes committed that should have failed.
`SmallDifferencesTest` has the case. The same testing saw three statements with two limits fail that used to commit. Neo4j skips some of their writes, so it gives no answer to go by.
