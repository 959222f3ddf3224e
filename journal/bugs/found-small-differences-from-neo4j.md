# Small differences from Neo4j around deletes and counters

**Found by** independent testing of the clients, and of the fixes to Cypher (models). About 240 statements around the four first reports were
then put to Keystone and to both of Neo4j's runtimes, which showed the other cases here.

| Case | Keystone gave | Neo4j, and Keystone now | Cause and fix |
|---|---|---|---|
| The key of a vertex that an earlier batch deleted | Its value | Null | It was read from the id. For a deleted vertex it is now read like any property |
| The key of a vertex that the transaction deleted | Its value | An error | The same. The manual had said that Neo4j's plan decides, but it failed in each of over 25 forms |
| `e:R` of a deleted edge | True | False | Only vertices were checked for deletion |
| An unread `WITH a.n` of a deleted element, or of a number | No error, and the writes committed | An error | Reading a property counted as unable to fail. In a statement that writes, it is now worked out even if unread |
| A property of a deleted element, by a name that was never used | An error | Null | Changed so that the fix above fails nothing that Neo4j runs |
| A failing row past a `LIMIT`, after batches | No error | An error | The limit stopped the steps before it. They now go on if something that can fail lies between a write and the limit, with no sort, aggregation or other limit |
| The same after a plain write of 9,000 rows, or with a `MATCH` in between | No error, and the writes committed | An error | The same |
| A failing row that is not needed, after a write and then a sort or a limit, or inside a subquery's own limit or `EXISTS` | An error | No error | Any row failed once the statement had written. Now only the steps that take the write's rows do so |
| `SET a.x = 2, a.x = 3` | Counted two | Counts one | Each item was written. An overwritten value is now only worked out and checked |
| `SET a.x = 1 / 0, a.x = a.x` | No error | An error | The overwritten value was dropped unchecked, even with an undefined variable in it. The same fix |

**Where Neo4j contradicts itself,** Keystone is unchanged. `e` and `a` were deleted by an earlier batch, unless the row says otherwise.

| Case | Neo4j's default runtime | Its legacy runtime | Keystone |
|---|---|---|---|
| `type(e)`, matched by `()-[e]->()` | Null | Null | `R` |
| The same, matched by `(:K {id: 1})-[e]->()` | Null | `R` | `R` |
| The same, matched by `(:K {id: 1})-[es*1..2]->()` | `R` | `R` | `R` |
| `startNode(e)`, in those three | A vertex with the id -1, twice, then the true one | That with the id -1, then the true one twice | The true one |
| `a {.g}` | Null | `{g: null}` | `{g: null}` |
| `UNWIND [a] AS b RETURN b {.g}` | `{g: null}` | `{g: null}` | `{g: null}` |
| `a {.g}` and `a.g IS NULL`, if the transaction deleted `a` | Null, and true | An error | An error |
| The count for `SET a.x = null, a.y = 1`, if `a` has no `x` | 2, but 1 if no element has ever had an `x` | The same | 1 |

After an aggregation, which groups lie past a `LIMIT` depends on their order, which is not defined, so either may fail where the other runs.

**Left open then, and [fixed since](match-drops-a-deleted-vertex.md).** A `MATCH` dropped a bound vertex that had been deleted. Neo4j tests it like
any other, so `MATCH (a) WHERE a.id IS NULL` gives a row after a batch, and `MATCH (a {id: 1})` fails within the transaction. That fix also made
`a.g IS NULL` true in the table above.

**Cost.** `DELETE a RETURN a.id` used to run and now fails, so copy the key first: `WITH a, a.id AS id`. A statement that writes pays for the
properties in its unread items, and a `LIMIT` after a write no longer cuts short a read whose rows can fail. Not measured.

**Tests.** The last seven paragraphs of `known-answers.txt` and `WritesTest.aPropertyThatNeighboursSetTwiceCountsOnce`, which failed before.
`DisputedAnswersTest` has the edge's type and ends, and the projection.
