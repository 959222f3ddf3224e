# A procedure's arguments missed the writes of earlier rows

**Found by** the testers of transactions and of Cypher's answers.

**How it showed.** Three rows of `apoc.atomic.subtract(a, 'balance', CASE WHEN a.balance >= 60 THEN 60 ELSE 0 END)` left -80 of 100, and
APOC 40. A counter that was capped at 10 ended at 8,192. A guard or a `WHERE` before the call overdrew alike.

**Cause.** A writing step took a whole batch unless it said otherwise, and a procedure never did.

**Fix.** `Turns` finds the clauses that read what a later call writes, and the planner runs them and the call for one row at a time. For
`apoc.atomic` that is the one property that it names, and the search goes back to the last sort, aggregate, `DISTINCT`, `SKIP` or `LIMIT`. For
any other procedure it is everything, and only its own arguments count. Such a term of a `MATCH` is tested after it, for each match in turn.

| Option | Verdict |
|---|---|
| Every writing procedure takes one row at a time | Lost. It slows the plain call, and does nothing for a guard before it |
| Only the arguments take turns | Lost. `validate(a.balance < v) CALL subtract(...)` overdraws, where APOC fails |
| The clauses that read the property take turns | Chosen |

**A wrong guess.** Neo4j was thought to stream each row through all these clauses. It holds them all back at some `UNWIND`, `SET` and `CREATE`
clauses, by its plan, and then overdraws. Keystone does not imitate that, so the test asks Neo4j for those with a subquery for each row.

**Cost.** A statement that reads what it writes runs those clauses row by row. Their vertices are still fetched a batch at a time, but a `MATCH`
among them takes a round for each row: 20,000 debits took about 4 s that way, and 0.4 s in a batch. [A later fix](041-b2-late-terms-lost-their-lookups.md) lets such terms find vertices again. Other statements are planned as before.

**Tests.** `EffectsTest`, with `RandomDebits`, and `known-answers.txt`.
