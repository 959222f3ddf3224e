# A key that one row set was invisible to the next

**Found by** independent testing of Cypher (a model). Release 0.2.0 has it too.

**How it showed.** Ten vertices were created without their keys. A `CALL` then looked up each one's predecessor by key, set its own key and
linked the two. It committed one edge, not ten. With the `SET` first, rows found keys that only later rows set, and a `MERGE` in a `FOREACH`
failed with a false duplicate.

**Cause.** The planner runs a subquery clause by clause for all rows if its clauses cannot affect each other. It assumed that what a key finds
changes only when vertices are created or deleted. But a vertex may be created without its key, and be given it by a `SET`. A `MERGE` assumed
the same of its actions, and a `SET` gave out keys only after a whole piece of its rows.

**Fix.** A lookup by key also counts as reading that property. If only that forbids batching, the step takes one row at a time while any vertex
lacks its key. A `SET` with a subquery gives out the keys so far before each item.

Deciding in the plan was rejected. `CREATE (:A {id: row.id})` makes a vertex without a key if the value is null, so loaders that go on to
`MERGE ... SET b += row.properties` would have paid a round for each row.

**Cost.** Those steps take a round for each row while keys are missing. Not measured.

**Test.** "A key that one row sets" in `known-answers.txt`.
