# Small differences from Neo4j around deletes and counters

**Found by** independent testing of the clients, and of the fixes to Cypher (models). **Open**, and no fix has been tried.

| Case | Keystone | Neo4j |
|---|---|---|
| The key of a vertex that an earlier batch deleted | Its value, since it is read from the vertex's id and not from its row | Null |
| `a {.g}`, `type(e)` and `startNode(e)` of what an earlier batch deleted | They differ | |
| An unread `WITH a.n` of a deleted vertex, or a failing row past a `LIMIT` after batches | No error | An error |
| `SET a.x = 2, a.x = 3` | Counts two properties | Counts one |

None is known to change what is stored.

**Test.** `SmallDifferencesTest`, which is expected to fail, has the first and the last.
