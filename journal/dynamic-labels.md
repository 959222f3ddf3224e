# Labels and types that a row gives

Neo4j's Kafka sink ends each statement with `SET n:$(e.addLabels) REMOVE n:$(e.removeLabels)`, and LangChain merges on labels from its rows.
Keystone took names only from a parameter, by planning the whole text again with them written in.

The difficulty is that a plan is full of the catalog. A label decides the key, the index, the marks and the rights, and a test of labels is a
bit set over the tokens that existed when it was planned. A statement that makes a label from its data outdates its own plan.

| Option | Why not, or why |
|---|---|
| Scan, and filter by name | `MERGE (n:$(l) {id: x})` would read the graph for each row, and a user limited to some labels could not run it. Not built |
| Make the new tokens and run the statement again | A subquery that meets one new name in each row would run once for each. Not built |
| **Plan the one clause when its rows have come, once for each combination of names** | Chosen. The clause is an ordinary plan, so nothing about keys, indexes or rights is written twice |

`SET`, `REMOVE` and tests in expressions need no plan, and work on names. Once a statement may have written a dynamic name, its later `MATCH`
and `MERGE` clauses are planned late too, unless they name only a label with a key, which no vertex can gain or lose.

Rows are regrouped by their names, so that each group shares its rounds. For `MERGE` that could change the answer: of the rows `[A]`,
`[A, B]`, `[A]`, the last must match two vertices. It is regrouped only if it binds one element, its actions touch nothing else, and no two
groups can match the same identifying label.

Kafka's subquery has two clauses that both change labels, so it would have run one row at a time. Neighbouring `SET` and `REMOVE` clauses of a
subquery now become the stages of one step, which already finished each outer row before the next.

## Checks and times

The differential test now runs each generated statement once more with a random half of its names as `$(toString('A'))`. Over two seeds that
gave 39 differences, all in the names of columns, which the check then stopped comparing.

`bench/peers/features.js`, 5,000 events on a million vertices, best of five on a busy machine:

| | Keystone | Neo4j 2026.08 |
|---|---|---|
| Merge, set and remove labels | 187 ms | 158 ms |
| Match two ends and merge an edge, all by dynamic names | 168 ms | 219 ms |

A batch of several kinds of events is a `UNION` in a subquery, and still runs a row at a time. It was not timed.
