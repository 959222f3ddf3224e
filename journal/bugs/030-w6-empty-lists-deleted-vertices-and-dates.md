# Empty lists, deleted vertices and bad dates ended otherwise than in Neo4j

**Found by** the tester of indexes, and by earlier comparisons, all by models. About 210 statements around those reports were put to the engine
in memory, and to both runtimes of Neo4j 2026.08.

| Case | Keystone gave | Now | Cause |
|---|---|---|---|
| A full-text search for `*:*`, or `*:* -word` | No element whose only value is `[]` | Neo4j's hits | Index files list only rows with a text |
| `a:%`, where `a` is deleted | False | Neo4j's error | It was tested against an empty list of labels |
| A selector or `shortestPath` from a deleted vertex | A row or none | Neo4j's error | Nothing asked |
| `date({year: 2020, YEAR: 2021})`, and so for points and `truncate` | The last | Neo4j's error | A map overwrote the first |
| `duration({days: 1, DAYS: 2})` | The last | The same error | The same |
| A field of the wrong type | `ArgumentError` | `TypeError` | One code stood for every failure of `java.time` |
| `date('2020-13-01')`, `time('25:00')`, an unknown zone | `ArgumentError`, 22007 | `SyntaxError`, 22000 | The same |

**A wrong guess.** The known issue asked for one day, as if Neo4j kept the first spelling. It keeps `days` over `DAYS`, but `HOURS` over `hours`,
in either order. That is no rule to copy, and the input is ambiguous, so it is refused.

**What lost.** Listing empty lists in index files needs a new format and a rebuild of every full-text index, and could not work before
`admin finalize`. A query that needs no word now also scans for `= []`.

**Cost.** One filtered scan for each of the index's properties, for such a query only. Not measured. A program that tells bad dates by
`ArgumentError` must take the two other codes too.

**Kept, and now in the manual's table.** Neo4j gives an empty map for `properties` of a deleted vertex, zero for NaN days, and a negative duration
for too many years. Each hides a mistake. It refuses `P1.5DT1H`, `PT25:00:00` and `shortestPath((a)-[*0..]-(a))`, whose meaning is plain.
A `MATCH` that tests both a label and a property of a deleted element still drops the row, as the manual already said.

**Open.** Neo4j checks a statement with its parameters' types, so a mistyped one is a `SyntaxError` there and mostly a `TypeError` here. Keystone
checks each text once. Checking it again after a `TypeError` was weighed, and not built: it would change the code for programs that catch it,
and still differ where no row reaches the parameter. A duration that overflows may also have another status. Of 269 calls with
null arguments, 18 differ, and each has a literal that Neo4j refuses before it runs, as in `percentileCont(2, null)`. The averages of durations,
which may be 2 ns apart, were not run again.

**Refusals.** The manual already listed `OPTIONAL CALL`, `coll.sort`, `property_exists` and `UNNECESSARY` as not supported. The last now has
that error's code. It promised neither ids for `apoc.create.addLabels` nor a path for `fromJsonMap`, and now says so.

**Tests.** Five paragraphs of `known-answers.txt`, from "A search for everything", which failed before, and `GqlStatusTest`. The search was also
seen to fail and then to pass on real processes.
