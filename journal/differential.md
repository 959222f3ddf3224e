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
| `EAGER` | It is told to end each clause before the next (`updateStrategy=eager`). Only a sequence of writes may need this, and at most one in 30 |
| `RESTATED` | It is asked the same read in other words, with no option |
| `OTHER_RUNTIME` | It uses its legacy runtime for the very same read. At most one statement in 5,000 may need this, and no story |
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

## Fresh seeds, with every difference read

Few of the excused differences above had been read, and an independent review (a model) found two verdicts too lenient. `EAGER` had no limit and
could excuse any statement, and the stories never counted `OTHER_RUNTIME`. Both are now as the table says.

Statements then ran on 145 fresh seeds, fewer than the few hundred that were wanted, since the machine was busy. They were 5000 to 5033, 5200 to
5244, 5400 to 5413, 5600 to 5613, 6000 to 6019, 6200 to 6208 and 6400 to 6408. The first 34 ran before that day's fixes, and the last 38 after all
but two small ones. A model read all 374 differences, each as its statement and the first values that differ. It did not work the long sequences
out by hand: for those the evidence is that Neo4j's eager strategy gives Keystone's whole graph.

| Verdict | Count | What they are |
|---|---|---|
| `EAGER` | 283 | Neo4j lets clauses overlap. Most read `keys()` or `properties()` of a vertex that another clause writes, which its planner does not take for a conflict. Nearly all the rest write one property or label in two clauses |
| `RESTATED` | 53 | A bound list of edges, of which Neo4j gives extra rows |
| `RESTATED` | 12 | A `SET` of two targets. **Keystone's fault**, and since mended |
| `OTHER_RUNTIME` | 8 | `OPTIONAL CALL`'s empty vertex (6), and internal errors (2) |
| `DIFFERENT` | 10 | A failed `OPTIONAL MATCH p = (a)` gives a path |
| `DIFFERENT` | 7 | An expression over an unmatched variable is null as a whole (2). `DISTINCT` gives equal rows, `count()` counts nulls, a selector misses a cycle, `OPTIONAL MATCH` makes a bound vertex null, and a returned vertex lacks a property that it has |
| `DIFFERENT` | 1 | The run was being stopped |

Each of those 17 now has an entry. All but that of seed 6208 were run again, and Neo4j then gave Keystone's answer. Stories ran on seeds 5000 to
5027. Their 38 differences are all a `WHERE` that repeats a key `COUNT { }`, which Neo4j refuses.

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
| `SET a.c = x, b.n = y` inside a `FOREACH` of one element | No | It hid a difference, and Keystone now [gives Neo4j's answer](bugs/found-set-ran-row-by-row.md) |

## What the generator has

The stories cover the shapes behind the wrong answers of release 0.2.0: more rows than one batch, second labels, first uses of names, subqueries
beside `DISTINCT` and aggregates, writes whose order matters, and expressions that can fail. The two shapes that had been taken out are back.
New are selectors over two long links, guards before `ORDER BY ... LIMIT`, properties of deleted vertices, a key that a `UNION` uses again, and a
`DELETE` of more than one batch that counts its own targets.

It has no byte arrays, and no vertex that is given its key by a later subquery. Testers found a bug in each. Dates built from dates now have
[a generator of their own](bugs/found-dates-built-from-fields.md).
