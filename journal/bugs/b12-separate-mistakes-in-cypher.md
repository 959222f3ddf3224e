# Separate mistakes in Cypher

**Found by** independent testing of Cypher (a model), against Neo4j. Each answer below was checked on Neo4j 2026.08.

| How it showed | Cause | Fix |
|---|---|---|
| A shortest path that passed its start again skipped a test of its later edges | The start shared its state with a later visit, though its first step tests less | It has a state of its own |
| `MATCH (e) WHERE e.day =~ ... MATCH (y {id: date(e.day).year})` failed on a rejected row | The clauses were joined, and a key was computed before the filter | A later clause's terms that can fail on earlier variables wait until the earlier clauses are matched. Within one clause, filters come before such a key |
| `WHERE t.v > 10 / a.n` failed for a vertex with no edge | A hop's bound is computed before its read | On a failure the rows are halved, and one row fails only if it has an edge |
| Ten fees of 0.1 summed to 1.0, not 0.9999999999999999 | Merged rows were multiplied | Below |
| `UNION` of parts without columns was not distinct | There was no key | A constant key |
| `any(n IN [1, 0] WHERE 10 / n > 5)` failed | All elements are tested at once | After a failure they are tested in order, until the answer is settled |
| `range()`, `substring()`, `left()`, `right()` and slices refused floats, which JavaScript sends | | They drop the fraction. A float that the text shows is still refused, as by Neo4j and the TCK |
| A byte array was no list | | It is one for operators, functions and `UNWIND` |
| `MATCH ({x: 2, x: 1})` matched 1 | The map kept the last value | Both must hold |
| `allShortestPaths()` with a null end gave `[]` | | Null |
| `SET` of a property of a deleted element failed | | It does nothing. Setting a label still fails |

**Sums.** Types are unknown until the run, and never merging beneath a `sum` would make integer sums over several hops exponential. So a
statement that only reads still merges beneath its top-level sums, and starts again without merging if a sum meets both weights and floats.
It has returned nothing by then. Any other sum does not merge. Adding a float as often as its weight was rejected, since merging also changes
the order of terms. Integers that came in an earlier batch than the first float were added last, and are now added in their turn.

**A first fix that was too wide.** It refused to join the whole clause. Independent testing (a model) found that one `toLower()` then turned
`MATCH (a) MATCH (b) MATCH (a)-->(b)` into a cross product that timed out. `CrossProductsTest` now covers that.

A byte array came to [equal a list](found-byte-array-is-a-list.md) only later.

Neo4j fails on `MATCH (a) WHERE a.n <> 0 MATCH (a)-[r]->() WHERE r.n < 4 / a.n` when it joins the two clauses, and Keystone answers. The
differential test [asks it again](../differential.md) with the clauses kept apart.

Independent testing of the fix (a model) then found that a key computed from an `UNWIND` row also waited, so the first `MATCH` was matched in
full for each row, and 50 ms became a timeout. Only variables that the earlier clauses bind or mention now make a term wait. `CrossProductsTest`
has the case. A bad row could then fail even if an unrelated earlier `MATCH` found nothing, which [a later fix](found-term-fails-on-a-dropped-row.md) closed.

**Cost.** A float sum over merged rows reads its first rows twice. A term that waits cannot choose where its `MATCH` starts. Not
measured.

**Tests.** Nine paragraphs of `known-answers.txt`, `FailingBoundTest`, `ByteArraysTest`, and the differential test's stories.
