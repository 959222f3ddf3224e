# Valid statements were refused

**Found by** the testers of connectors and of answers, both models. The last was a known issue.

| Statement | Cause | Fix |
|---|---|---|
| The Kafka sink's `SET n = fields, n += keys` | Each item had to keep the key | The key may be missing until the statement ends, and reads as null meanwhile. A search by it in between is refused, since storage would still find the vertex |
| `$label IS NULL OR n:$($label)` | Parameters became names before the run | A value that is no name gets the plan for names from rows |
| `CREATE (a …) CREATE (a)-[:$(a.kind)]->()` | The two clauses were joined | Not if names are computed |
| An unused `OPTIONAL MATCH` before `DISTINCT`, which fails for some row | It was run | It is left out if neither its variables nor its number of rows matter |

**Cost.** None is known.

**Tests.** `NameParametersTest` and three cases of `known-answers.txt` failed before the fixes. The Kafka connector itself was not run.
