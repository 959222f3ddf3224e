# The Cypher front end

The aim: queries written for Neo4j work unchanged, and whatever we lack is refused, never answered wrongly.
All figures here were measured on a busy shared machine, as thread CPU time, unless they say otherwise.

## The grammar: Neo4j's, converted once

The choice of the Cypher 25 ANTLR grammar came with the design (Apache-2.0; the older JavaCC parser pulls in GPL
code). We did not try a hand-written parser. The reason to stay with the full grammar is the refusals: text that
is valid in Neo4j parses here too, so `LOAD CSV` gets "not supported yet" with a position, where a grammar of our
own subset could only say "invalid input". Each converter switches over the rules that it knows, and its default
refuses the rule by name.

The price is small, because plans are cached by text: 25 µs to parse and check a two-hop fraud query, and 310 ms
for a process's first parse, which loads the grammar. Long texts cost 0.5 to 1 µs a character, so the proxy compiles
those off its loops.

## The tree

- **Positions are kept aside**, in an identity map. Records then compare by meaning, which grouping and ORDER BY need.
- **Shorthand is expanded during conversion.** Pattern predicates, pattern comprehensions and `shortestPath` as an
  expression all become one `Subquery`; `SHOW` becomes a procedure call; `REMOVE` assigns null; simple `CASE` and
  chained comparisons become plain comparisons. The planner has 18 expressions and 11 clauses to handle.
- Expansion copies the subject of a `CASE`. That would evaluate `rand()` twice, and grow exponentially when nested,
  so a subject that is random, large or a subquery is bound once through a one-element list.
- **Static types are sets.** An expression is refused only if no value could make it right. One signature for each
  function serves both this check and the one at run time.

## Limits: the first guess was wrong

We expected the danger to be the parser's lookahead on nested brackets, and bounded that first: 64 levels, and a
count of token reads. Twenty forms nested 60 deep then took at most 80 ms each. The real holes were in our own code,
and only texts that were wide, not deep, showed them:

| Text | Before | Cause | Now |
|---|---|---|---|
| `RETURN DISTINCT` of 20,000 columns, sorted by all | 41 s | each sort key looked at each column | refused: at most 1,000 columns, and a budget for all checking |
| 40,000 predicates joined by AND, or by OR, on different properties | not finished in 45 s | the planner's lists of predicates and of properties | refused: each AND and property name counts toward 2,000 |
| 1,900 such predicates | 1.7 s | the same | unchanged; it is the worst accepted text that we found |

Mutation fuzzing found none of these, since it keeps statements small. Reading the code found one more: ANTLR's
prediction cache is static and never shrinks, and one nested form added up to 900 states. We keep our own, and drop it
at 20,000 states.

Values had two holes of the same kind, which held a proxy's thread past its timeout. A map nested in itself twice, a
hundred times over, is tiny on the heap and endless to compare, so memory budgets now count a shared part each time
that it appears. And `CONTAINS` is quadratic at worst, so the product of the two lengths is limited. The size of a
list longer than eight is still estimated from one element, so a value built to hide from that estimate can get through.

## What the comparisons found

The TCK runner was first run against Neo4j itself (3,821 pass), so that a failure would be the server's and not the
runner's. Keystone's first run had one wrong answer: `labels()` of a deleted vertex.

The seeded generator found no fault in Keystone in its first 24,000 statements. About 130 hand-written awkward
queries and 3,800 calls of functions and operators on extreme values found these, all since fixed:

- `SET a.x = 1, a.y = a.x + 1`: neighbouring assignments to one element see its old values in Neo4j. We ran them in turn.
- `coalesce(a.id, 6 / a.n)` evaluated its fallback, and failed, when it had no need of it.
- `percentileCont` returns an integer when it lands on one; `toInteger` reads `0x1F` and `1_000`.

So a generator is good at the planner's combinations and poor at corners that its author did not think of. The
differences that we kept on purpose are listed in docs/cypher.md.

### Neo4j as an oracle

Every difference that the generator reported was Neo4j 2026.08.1's. The first runs showed three habits, which the
generator now avoids, so it does not test them:

- Neo4j returns `id: 3.0` for a vertex stored with `3` and sought with `3.0`. The same row shows `3` inside a path.
- It sorts computed strings by UTF-16 unit, and stored ones by code point.
- It refuses `*1..2` in one clause with a quantified pattern.

Seeds 100 to 299 are 100,000 statements, and gave 31 differences. We read the 22 that the test could not explain by
itself. A second run, after many changes to the planner, gave the same 31.

| Count | What Neo4j did | How we know that it is wrong | Seeds |
|---|---|---|---|
| 9 | Gave different answers in its two runtimes | The legacy runtime agrees with Keystone. The test asks it by itself | |
| 9 | A failed `OPTIONAL MATCH p = (a) ...`, with `a` bound, gave a path | An optional match that fails binds null | 100, 125, 167, 170, 188, 202, 214, 266, 289 |
| 4 | `DISTINCT` returned equal rows | They are equal | 188, 192, 208, 246 |
| 3 | `OPTIONAL MATCH` with a subquery in its `WHERE` lost a row | Plain `MATCH` finds the row, in Neo4j too | 147, 215, 234 |
| 3 | An expression on an unmatched variable was null as a whole | `coalesce(v.l, [4])` cannot be null | 154, 187, 269 |
| 1 | `OPTIONAL CALL` returned an empty vertex | Every vertex has a property | 161 |
| 1 | `OPTIONAL MATCH p = (a), (b)` lost a row | It agrees with Keystone without the bound `(a)` | 274 |
| 1 | Made a later `WHERE` a condition of `allShortestPaths`, and searched past its own timeout | It agrees at once with an aggregation between the two clauses | 186 |

We hoped that a second opinion from Neo4j's other runtime would settle every difference without anyone reading it.
It settled 9 of 31: most of these faults lie before the runtime. We did not teach the test to excuse the rest by their
look, since such a rule could hide a fault of ours. The short run in `keystone test` meets none of them.

Reading was not enough either: the long run always failed, so a new difference would have hidden among the old, and it
hung on seed 186. Now `restatements.tsv` gives each of the 22 an equivalent form that avoids Neo4j's fault, tied to its
seed and its text. Neo4j's answer to that form must equal Keystone's to the original, and all 22 did at the first try.
The test fails if an entry goes unused. Excuses by the other runtime had no limit, so a fault of ours that it shared
could have passed any number of times; they are now capped at one in 5,000 statements, and so at none in the short run.
Other seeds will show new cases of the same faults, about one in 4,500 statements, and each needs its entry.

## Wrong answers that the generator missed

Release 0.1.0 passed those 100,000 statements and still had about ten kinds of wrong answer, such as an overdraft guard in a `FOREACH` that ended at -50. Most were
an optimisation applied outside its bounds. The generator's writes had been made independent of the order of rows on purpose, so it could not see them.

- Each of the 15 optimisations can now be turned off (`CYPHER disable=...`), and each generated query also runs with all, or a random half, of them off. That needs no
  outside oracle, and it covers shapes where Neo4j is wrong.
- `RandomSequence` makes statements whose rows come in a fixed order and read what earlier rows wrote. `RandomCorners` makes the other shapes that had failed.

The guess was that Neo4j would be the oracle for such writes as it stands. On seeds 1000 to 1015 it differed on 28 statements that both ran, while Keystone agreed with its own plain
plans on all. Of the 14 that were read, most were clauses that Neo4j lets overlap when two variables hold one vertex: after `SET (CASE ... END).c = i REMOVE b.c` the property
was still there. It also runs a `SET` of two targets item by item, makes an edge before it works out the edge's properties, repeats matches of a bound list, and refuses subqueries in a
`MERGE`. It is now asked with `updateStrategy=eager`, and those forms are put to it in other words.

| Seeds | Generator | Statements | Keystone wrong | Neo4j's runtimes disagree | Neo4j wrong in both |
|---|---|---|---|---|---|
| 1000 to 1011 | with these shapes | 8,880 | 0 | 0 | 0 |
| 2000 to 2015 | and second labels | 13,760 | 0 | 2 | 2 |
| 3000 to 3019 | and batches | 17,600 | 0 | 1 | 4 |

Five of the six are the failed `OPTIONAL MATCH p = (a)` again. The other is new: `MATCH p = (a)-[]->(b) RETURN count(b.n)` counts the nulls too, though `size(collect(b.n))` does not.
Each has a restatement, and the last four were run again with it. [Later runs](differential.md) cover seeds 100 to 299 with the larger generator.

## Time that grew faster than the job

A regular expression's limit counted characters read, so backtracking that read none, as in 40 optional groups against `''`, was never stopped. It now counts every step.
`IN` walked its list for a null, for a list that was not a constant, and always on storage nodes, which made `UNWIND ... MERGE` on an indexed property quadratic: 18 s
for 40,000 rows in release 0.1.0, as it was reported. With the list hashed, 4,000 rows took 0.12 s and 40,000 took 1.1 s (one run, on a busy machine).

## The checks, and how to run them

All but the fuzzer run on a real cluster through the official Java driver. `./keystone test` runs each, the generator and the fuzzer for a
short share.

| Check | Test | Result |
|---|---|---|
| openCypher TCK 1.0.0-M23 | `TckTest` | 3,847 of 3,897 scenarios pass and none is wrong. The other 50 define a procedure, and are refused |
| Generated graphs, updates and queries, against Neo4j, and against Keystone with all or half of its optimisations off. Half of each graph is imported and half written | `DifferentialTest` | 17,600 statements, and no unexplained difference. On 1, Neo4j's default runtime is wrong and its other one agrees; the test allows one such in 5,000. On 4 [both are wrong](#neo4j-as-an-oracle), and agree once the statement is put in other words |
| Generated writes, lookups, and creations and drops of unique constraints, against Neo4j | `DifferentialTest` | 3,600 statements, with the same rows or the same error code |
| IBM's AMLSim sample and LDBC FinBench's example, imported, against Neo4j | `RealDataTest` | six traversals and FinBench's 18 reads agree |
| Mutated statements, and extreme values in every function | `FrontEndFuzzTest` | 100,000 statements and 500,000 expressions: no crash or hang |

```sh
./keystone build
mvn -pl acceptance -am test -Dtest=DifferentialTest -Ddifferential.firstSeed=3000 -Ddifferential.seeds=20
mvn -pl cypher -am test -Dtest=FrontEndFuzzTest -Dfuzz.cases=100000
```
