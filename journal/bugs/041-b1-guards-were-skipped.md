# The planner skipped guards, so forbidden writes committed

**Found by** the tester of Cypher's answers, and by a reader of the code whose leads a second tester tried on real processes.

**How it showed.** `apoc.util.validate` and `validatePredicate` did not run for some rows, or for any: before a `LIMIT` after a write, in a
subquery that ends in `FINISH`, in a `COUNT { }` that nothing reads, under `max()` of a key, and in an `OPTIONAL MATCH` before `FINISH` or
`DISTINCT`. A debit that APOC refuses left a balance of -40. `CYPHER disable=all` shared some of these.

**Cause.** Every call counted as pure unless some place remembered otherwise. One place knew the function by name, and none the procedure.

**Fix.** Each function and procedure declares its `Traits`, with no default. Every step of a clause gets those of all the clause's calls,
subqueries included, and `Pipeline` holds it to its `Duties`. A guard is also unrepeatable, as `rand()` is, so no rewrite of a `MATCH` moves,
copies or joins it. A subquery that returns nothing always runs. `Builder`'s two flags and the exhaustive `LIMIT` are gone.

## Which rows a guard must get

Neo4j 5.26 has no one answer: its plans gave other rows than the rule below to 63 of 494 generated guards, nearly always fewer.

| Option | Verdict |
|---|---|
| Every row of its clause, always | Lost. A page of ten by the GraphQL library would read its whole label, and fail for a row that it never shows. Neo4j stops at the `LIMIT` |
| The terms of a `WHERE` from left to right | Lost. `WHERE guard AND a.id = $id` would scan, and fail for others' rows. Neo4j tested the guard last in all eight forms that were tried |
| Just what Neo4j does | Lost. It drops an `OPTIONAL MATCH` under `DISTINCT`, and a sort after a write lets a `LIMIT` spare that write's rows |
| Every row of its clause, but a `LIMIT` or an `EXISTS` may end the reading before any write | Chosen. A row that is never read shows nowhere and changes nothing |

Neo4j also tests a guard that needs only earlier variables on each row that enters a `MATCH`, even one with no match. `EntryGuards` does that
where such a row still has an effect. At first it did so for every `MATCH`, which refused `MATCH (a) MATCH (a)-->(:User {id: $me}) WHERE guard`
for the vertices of others.

**A wrong start.** Traits were first noted as each expression was compiled. But a clause with dynamic labels is compiled in another plan, and a
path's steps are added long after their terms. Taking the traits from the clause's text leaves nothing to forget.

**Cost.** None for a statement without a guard, but for one lookup a step when it is planned. With one, `max()` of a key and `ORDER BY key LIMIT`
read the whole label, its `MATCH` is not joined with the next (nor, after a write, with the one before), and a guard within `all()` over a path no longer prunes the search.

**Tests.** `EffectsTest` puts a guard at every position of generated statements, and runs them on proxies with batches of 1, 2 and 8,192 rows
and on Neo4j with APOC. `known-answers.txt` has the finds.
