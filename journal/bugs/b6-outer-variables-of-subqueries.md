# A subquery's outer variables were resolved anew in each scope

**Found by** independent testing (models) of Cypher, and of suspected losses.

A pattern declares any name that is not in scope. So wherever the checker and the planner disagreed on a scope, or a scope merely left a
name out, a subquery gave a wrong answer in place of an error.

| How it showed | Cause | Fix |
|---|---|---|
| `WITH DISTINCT b WHERE EXISTS { (a:Mule)-->(b) }` was tied to the `a` that had been dropped | The checker dropped it, and the planner kept it | The planner drops it too |
| `count(b) + COUNT { (a)<--() }` and `CREATE (n {c: COUNT { (n)-->() }})` counted the whole graph | The name was left out of the scope | A scope can bar a name: it is then neither a variable nor free |
| `ORDER BY CASE COUNT { ... } WHEN ...`, repeating a grouping key, did not sort | Shorthand got a fresh hidden variable each time, so the two were unequal | Equal shorthand gets the same variable, unless it is nested in itself |

Asking Neo4j showed that it bars every name of a `CREATE`, even one that comes later in the clause, so Keystone does too. A repeated
pattern comprehension is [matched anew](found-repeated-comprehension-taken-for-key.md).

**Cost.** Some statements that gave a wrong answer are now syntax errors. None at run time.

**Tests.** Four paragraphs of `known-answers.txt`, and the differential test's stories.
