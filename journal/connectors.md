# Spark's pages, Parquet and APOC

## Pages by id

Neo4j's connector 5.3.8 reads partition `i` with `MATCH ... RETURN ... ORDER BY id(rel) SKIP i * n LIMIT n`. A top-N sort holds
`2 * (SKIP + LIMIT)` rows, so the last page held and sorted the whole graph.

The statement now matches twice. The first pass counts the ids into at most 16,384 buckets by their leading bits, and drops a bit whenever it
is full, so it suits dense edge ids and hashed vertex ids alike. The second keeps the buckets that the page touches. For `SKIP 500000 LIMIT 10`
of two million edges, 128 rows reach the sort. Holding all ids for an exact selection would take 8 bytes a row, and was not built.

`bench/peers/features.js`: pages of 100,000 rows from a million vertices and two million edges, best of five. The machine was shared and busy,
and the columns were measured at different times.

| | Two passes | And `id(rel)` from the id's column | Neo4j 2026.08 |
|---|---|---|---|
| Edges, first page | 7.8 s | 3.3 s | 0.47 s |
| Edges, last page | 6.3 s | 3.3 s | 2.9 s |
| Vertices, middle page | 1.1 s | 1.8 s (the change does not touch it) | 0.78 s |

`id(rel)` used to read and build the whole edge. What is left is the two passes, at 1.5 s each, so early pages are seven times as slow as
Neo4j's. A pass scans the label and expands each vertex. A scan of the type's edges took 0.66 s, but is far worse when the label is small and
the type large, and the planner has no statistics to choose by. Having storage nodes filter the second pass by edge id was not tried.

Spark 3.5.10 wrote two million edges, and read them back in eight partitions in 42 s, before the second change. Exporting them as Parquet took
13 s, and Spark read that in 0.8 s. Checksums agreed each time.

## Parquet

Hardwood, which import reads with, has no writer. Apache's wants Hadoop, and `parquet-floor` supplies stand-ins for that. Spark takes a
folder's schema from one file, so starting a new file for each new column, as the CSV export does, would hide columns. The graph is therefore
read once for its columns and once for its rows, at one version. Timestamps have microseconds, which is what Spark's have.

## APOC

The functions were written first and then compared with APOC 5.26.19 on about 300 calls, most of them on nulls and empty values. 29 differed.
Eleven were changed to APOC's answer. Most of the rest are calls on which APOC throws a `NullPointerException` or the like, or prefixes "null" to
a phonetic code. The digests also differ, in refusing nested lists.

`apoc.meta.stats` was meant to be sampled. But Spark's connector cuts its pages by these counts when the procedure exists, so an estimate that
is too low would lose rows without an error. It is exact, and reads each vertex only if the query uses the counts by pattern.

`apoc.merge.node` and its kin are converted to a subquery with [dynamic labels](dynamic-labels.md), so `MERGE` is not written twice.
