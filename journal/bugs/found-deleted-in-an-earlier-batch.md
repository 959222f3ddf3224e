# Reading what an earlier batch had deleted failed

**Found by** following a lead from independent testing (a model), which had left 15 differences from Neo4j unread. Its statements were lost, so
400 new ones were generated. They delete vertices, use their keys again, carry them through two `CALL`s in batches, and then compare and read them.

**How it showed.** `CALL (a) { DETACH DELETE a } IN TRANSACTIONS RETURN a.name` failed with "deleted in this transaction", after every batch had
committed. So did a batch that read a property of a vertex or edge that an earlier one, or anyone else, had deleted. Neo4j gives null.

**Cause.** One set held both what the transaction had deleted and what it found gone.

**Fix.** What was gone before the transaction has no properties and no labels. Reading what it has deleted itself still fails, and so does giving
either a label or an edge.

**The other differences.** No statement left another graph, and none judged two vertices equal or unequal otherwise than Neo4j. After the fix 49 of
another 400 differed. The first two rows were told by their shape, and the other twelve were read one by one:

| Statements | Difference | Why it stays |
|---|---|---|
| 25 | Returning the vertex whole fails in Neo4j as `Outdated`. Keystone gives an empty one | Neo4j gives an empty one within a transaction, and its error asks for a retry of batches that have committed |
| 12 | A vertex has the `elementId()` of the deleted one whose key it took | The id is made from the key, and must be the same before the delete and after the commit. The manual now says so |
| 7 | Keystone gives the deleted vertex's key where it knows the label, and Neo4j null | It did not stay: [the key is now null](found-small-differences-from-neo4j.md) |
| 5 | Neo4j gives properties that a later batch has deleted | They are its copy from the batch that returned the vertex |

**Cost.** A batch that computes with a property of a vertex that was deleted meanwhile now gets null, where it used to end the statement.

**Tests.** A paragraph of `known-answers.txt`.
