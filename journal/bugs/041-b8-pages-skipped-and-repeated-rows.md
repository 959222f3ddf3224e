# Pages skipped and repeated rows

**Found by** the testers of applications, of Cypher's answers, of keys and of leads. The self-loops were found by the new test.

**How it showed.** With no writer, ten pages of a GraphQL connection gave 140 to 183 of 200 rows, and Spring Data's `findAll` missed up to 10 of 370.
Pages also failed to fit after `IN TRANSACTIONS`, across a key's release, and across a new index under `MERGE` or beside an edge's id.

**Causes.**

- The demand for a stable order went into a subquery and never came out. It also stopped at each part that has a plan of its own.
- A lookup of several keys or ids had the order of its list. Spring Data keeps that list in a hash set.
- Only 5 of 16 users of `MatchPlanner` asked for their route to be compared with the plain one, and the plain route went by today's keys.
- The sort that restores the plain order put self-loops first, even in a hop that takes only incoming edges.

**Fix.** `MatchPlanner` cannot be made without a `RowOrder`. The plain route takes former keys for keys. Under a page, every lookup gives the order
of a scan. `Demand.Paging` goes both ways through subqueries, stages and clauses with dynamic labels.

| Option | Verdict |
|---|---|
| Promise fitting pages only with `ORDER BY` | Lost. Spring Data and the GraphQL library page without one |
| A plain route that ignores keys | Lost. A page that names its second vertex by key would scan or sort, and most pages would change at the upgrade |
| Former keys keep their place in the plain route | Chosen. Nothing changes for a label that keeps its key |
| A page in a subquery makes the outer rows stable | Lost. Its page is for one outer row, so only that row's values must be stable. An outer scan still comes in any order |
| Sort only lists of element ids | Lost. Lists of keys come from hash sets too, and a released key's seek is sorted anyway |

**A wrong start.** The ends of a selector's search got a route of their own. But a detour of the search changes which ends there are, so their detour
named variables that were not bound. They always take the plain route now.

**Cost.** None for a statement without `SKIP` or `LIMIT`. With one, a list of keys or ids is sorted, so `WHERE n.id IN $ids ... LIMIT 10` no longer gives the
list's first ten, and such pages change their order once, at the upgrade. A `collect` before a subquery that takes a page reads in the stable order.
After a key's constraint is dropped, a page that names a vertex by it may scan that label.

**Tests.** `RandomPagesTest` pages generated statements in twelve forms, while keys are released, indexes come and go, and lists are shuffled. Its
first 40 seeds found the last cause and the wrong start, and 60 now pass. `MisfitPagesTest` has the finds.

## The fix made repeated patterns scan

**Found by** the tester of the day's fixes, before any release.

**How it showed.** After `DROP CONSTRAINT` of a key, a quantified pattern that tested that property scanned the label in each repetition, though the
statement had no `SKIP` or `LIMIT`.

**Cause.** A repetition always takes the plain route, and that starts at former keys, whether or not any page shows its order.

**Fix.** The first plan goes by no former key. If it met one and has a page, the statement is planned again as before.

**What stays.** In a statement with a page, such a repetition still scans, since another start would reorder its paths.

**Test.** `ReplannedPagesTest.aDroppedKeyMovesNoStartOfARepetitionWithoutAPage`.
