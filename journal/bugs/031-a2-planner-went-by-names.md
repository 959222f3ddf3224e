# The planner took two variables with one name for the same

**How it showed.** `UNWIND $rows AS node WITH node.name AS name CALL db.index.fulltext.queryNodes('names', name) YIELD node SET node.hits =
node.hits + 1` stored 1 for three rows. A guarded payout of 60 was made three times from a balance of 100.

**Cause.** `DataVariables` decided for each *name* whether it held only parameters' data, and overlooked what a procedure yields. The vertex
passed for data, so its property was no read of the graph, and all rows were computed before any was written.

**A relative.** `Effects` read the `WHERE` and `ORDER BY` of a `DISTINCT` or an aggregation in the scope before it. In
`CALL { WITH x WITH DISTINCT 1 AS one WHERE NOT EXISTS { (x:Once) } CREATE (:Once) }` the second `x` passed for bound, so no scan was seen, and
each row made a vertex.

Four more places had a guard of their own against reused names: `Effects.inLocalScope`, the set of local names in `AggregationPlanner`, and
tests in `Succession` and `StridePlanner`. They were right, but gave a statement a slower plan for its choice of names.

| Option | Verdict |
|---|---|
| Count yielded names as no data | Leaves the relative, and the next analysis must remember scopes again |
| Give `Variable` an identity beside its name | The cleanest, but every pattern, projection and map of the planner is keyed by a string |
| Rename in the checker | It compares expressions as written, to find grouping keys, so renaming must come after it |
| **Rename once, between the checker and the planner** | Chosen |

`ResolvedQuery` gives the second and later variables of a name a suffix that no text can hold, and `Plans` takes no other kind of query. `EXPLAIN`
and messages leave the suffix out. The four guards and `mapChildrenInScope` are deleted. `DataVariables` is one pass, and a variable that it has
not seen defined from data is no data, so a clause that it overlooks is safe.

**Cost.** One more copy of the syntax tree for each text that is compiled, which was not measured. Two aggregates that are written alike and
declare a local variable are now computed apart. The planner's two refusals of what the checker already refuses have lost their positions.

**Tests.** `ReusedNamesTest` runs 23 statements with a name reused and with names apart, and compares answers, graphs and plans. Eleven failed
before, some by their plans alone. `RandomScopes` writes statements with only three names, over `WITH`, `CALL`, `YIELD`, `UNION`, `FOREACH` and
comprehensions, for `DifferentialTest`. Of the 750 of its first five seeds, 0.3.1 differed from Neo4j 2026.08 on 107, and this code on none. It
is a generator of its own, since new throws in the old ones would have changed every seed's statements and outdated their restatements.

**Not checked.** The generator has no edges or paths, which only the listed statements cover. A variable of a quantified pattern still has one name
for the element inside and the list outside, on which `StridePlanner` counts.
