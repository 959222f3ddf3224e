# The comparison with Neo4j, over hundreds of seeds

[The front end's entry](cypher-front-end.md#neo4j-as-an-oracle) has the earlier runs. This one has the runs after the fixes to release 0.2.0's
bugs, and a review of each way in which the test asks Neo4j 2026.08.1 in other words. A model read the differences.

```sh
./keystone build
mvn -pl acceptance -am test -Dtest=DifferentialTest -Ddifferential.firstSeed=100 -Ddifferential.seeds=200
```

A seed is 880 generated statements on a standing graph, and 30 stories of 11 statements on fresh names. The first took about 40 s a seed on a
busy machine, mostly in Neo4j's planner. `keystone test` runs seed 1. Each difference is printed with its verdict as it is found.

## How a difference is judged

The test used to ask Neo4j *only* the restated form. So nobody knew whether a restatement was needed, nor how often the two really differed.
Neo4j is now always asked the very statement first. Its answer is set aside only if it then gives exactly Keystone's: the same rows, counters
and resulting graph. Keystone is never asked a restated form, and must also agree with its own plainer plans.

| Verdict | Neo4j gives Keystone's answer when |
|---|---|
| `EAGER` | It is told to end each clause before the next (`updateStrategy=eager`) |
| `RESTATED` | It is asked in other words |
| `OTHER_RUNTIME` | It uses its legacy runtime. At most one statement in 5,000 may need this |
| `DIFFERENT` | Never. The test fails |

## The runs

Generated statements ran on 256 different seeds, and stories on 42. The first run of each is of the code before that day's fixes.

| Seeds | `EAGER` or `RESTATED` | `OTHER_RUNTIME` | `DIFFERENT` | Of those, Keystone's fault |
|---|---|---|---|---|
| Statements: 100 to 299, but for 229 | 503 | 9 | 3 | 0 |
| Statements: 1 to 26 | 58 | 0 | 3 | 0 |
| Statements: 51 to 74, and the 11 that had entries or had been cut off | 64 and 28 | 2 | 5 | 0 |
| Stories: 1 to 40 | 0 | | 77 | 11 |
| Stories, with the new shapes: 1 to 4 | Not counted | | Not counted | One kind |
| Stories, after that fix: 1 to 42 | 55, in seeds 2 to 42 | 0 | 0 | 0 |

- Every `DIFFERENT` and `OTHER_RUNTIME` of the statements was read. The 11 are `DISTINCT` giving equal rows (4), a failed `OPTIONAL MATCH p = (a)`
  giving a path (3), a selector missing a cycle (2), an `OPTIONAL MATCH` losing a row (1), and an internal error (1). Each now has an entry. Eight
  were run again with theirs, and agree. Those of seeds 70 and 72 were only read, and in seed 215 Neo4j itself agreed the second time.
- Ten of the 11 `OTHER_RUNTIME`s are `OPTIONAL CALL`'s empty vertex, and one is an internal error.
- Of the sequences of writes that agreed only under the eager strategy or in a `FOREACH`, about ten were read, and the rest only compared. In the
  last run of statements the strategy settled 64, and 10 needed the `FOREACH`.
- The stories' 77 all repeat a grouping key. In 11 Keystone [was wrong](bugs/found-repeated-comprehension-taken-for-key.md). In 56 Neo4j refuses
  what Keystone answers, and in 10 all of Neo4j's rows tie, so the generator now breaks those ties. The new shapes found
  [a guard that a fix had begun to skip](bugs/found-unread-item-undid-a-good-write.md).
- The first run stopped at seed 229, when an import into a cluster that was starved of CPU took its own bucket for a rival's.

## Where Neo4j contradicts itself

| One answer | The other |
|---|---|
| `REMOVE a:M SET a:M`, over rows that repeat a vertex, counts 4 labels added and 4 removed | 2 and 2 with `updateStrategy=eager`, which should change only the plan |
| `ALL SHORTEST (a)--+(a)` finds no cycle where three edges join two vertices | `MATCH (a)--{2}(a)` finds six (`DisputedAnswersTest`) |
| Seed 215's `ALL SHORTEST` missed a cycle after 55 other seeds | It found it after one other seed. Its plan follows its statistics |
| `RETURN DISTINCT` gives two rows | The rows are equal, and it gives one if they are collected and unwound first |
| `OPTIONAL CALL` gives a vertex with no label and no property | Null in its legacy runtime, and the graph has no such vertex |
| A `WHERE` that repeats a key `COUNT { }` is a syntax error | It is accepted if the key is `toInteger(0 < COUNT { } < 2)` |
| A failing item undoes a write before `WHERE k.id = 4` | [It does not](bugs/found-unread-item-undid-a-good-write.md) before `WHERE k.id > 3`, on the same rows |

## The restatements

A restatement can hide a fault only if it does not mean the same as its statement, and Keystone's fault gives exactly the other meaning's
answer.

| Restatement | Kept | Why it hides nothing |
|---|---|---|
| `updateStrategy=eager` on every generated sequence of writes | No | It is now a second opinion, with a verdict of its own. It changes no word of the statement |
| The same on writes of labels | No | Never needed in 200 seeds |
| The entries of seeds 154 and 186 | No | Not needed in either of two runs |
| A bound list of edges, `[rs*]`, as `[own*] WHERE own = rs` | Yes | That is what a bound variable means. Neo4j follows the list twice from a self-loop, or backwards |
| `OPTIONAL MATCH x` as `OPTIONAL CALL (*) { MATCH x RETURN ... }`, 22 entries | Yes | Both give the matches, or one row of nulls. Each names the variables that are used later |
| `DISTINCT` after `collect` and `UNWIND`, 8 entries | Yes | Values are boxed in lists, so nulls survive, and the same rows reach the same `DISTINCT` |
| A value passed through a list of one, 4 entries | Yes | It gives the same value, null included, once for each row |
| `count(x)` as `size(collect(x))`, 1 entry | Yes | Both leave out nulls |
| A selector as a plain `MATCH` with the least length for each pair of ends, 2 entries | Yes | That is its definition. The entry of seed 215 has not been needed since it was written |
| `WITH a SKIP 0` between two `MATCH` clauses | Yes | It drops no row. None of these runs needed it, but an earlier one saw Neo4j divide by zero there, and its plans vary |
| A repeated key by its alias | Yes | Only for `COUNT { }`, which Neo4j refuses. A pattern comprehension, where Keystone [was wrong](bugs/found-repeated-comprehension-taken-for-key.md), is never restated |
| `SET a.c = x, b.n = y` inside a `FOREACH` of one element | Yes | **It does hide a difference**, as follows |

That last is no fault of Neo4j's. Over several rows, Neo4j runs the first item for all rows and then the second, under either strategy.
Keystone goes row by row, as its manual has always said. With `UNWIND [1, 2, 3] AS i SET a.c = i, b.s = coalesce(b.s, 0) + a.c`, Neo4j ends at 9 and
Keystone at 6. Changing it would silently change what programs that follow the manual write, so it stays among the listed differences. The
`FOREACH` is Neo4j's way to say row by row, so any departure from the manual still shows.

## What the generator has

The stories cover the shapes behind the wrong answers of release 0.2.0: more rows than one batch, second labels, first uses of names, subqueries
beside `DISTINCT` and aggregates, writes whose order matters, and expressions that can fail. The two shapes that had been taken out are back.
New are selectors over two long links, guards before `ORDER BY ... LIMIT`, properties of deleted vertices, a key that a `UNION` uses again, and a
`DELETE` of more than one batch that counts its own targets.

It has no byte arrays, no vertex that is given its key by a later subquery, and no dates built from dates. Testers found a bug in each.
