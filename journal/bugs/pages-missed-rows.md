# Pages taken by SKIP and LIMIT missed rows

**How it showed.** Four connections read 20,000 vertices of an unchanging graph in pages of 5,000, as Spark does. They got 20,000 rows, of which 13,315 to 15,000
were distinct in three runs, and no error. Edges gave 13,272 to 15,000.

**Cause.** Nothing below a `LIMIT` had an order. There were eleven separate reasons:

| Where | What decided the order |
|---|---|
| A scan at the proxy | Which node answered first |
| A scan at a node | The layer that held a row, and whether an index served it |
| A list of edges | Newest layer first, and by time within a long list, so each flush and merge changed it |
| A pushed limit | It kept any rows, so pages of different sizes were cut from different sets |
| A hop, a join or a subquery for many rows | Where replies and batches ended |
| An undirected hop | Whether it had a limit, which splits it in two reads, and which side closed a cycle |
| Merged rows | A row took over the weaker bound of a later one, and so gave that one's results early |
| A variable-length pattern | Where its stack of paths was cut into batches |
| A path selector | Which end an edge had been read from, which depends on the other rows of the batch |
| A sum of floats | Its last bits follow the order of its terms, so two groups could swap places under an `ORDER BY` |
| The planner | An index or a constraint becoming ready moved the start of a `MATCH`, and a unique seek came in the order of its list |

## The order

Vertices come by hash, edges by start, type, direction and id, and each step gives one row's results before the next's. We chose it because the store
nearly has it already. Partitions are ranges of hashes, a scan advances by ranges of hashes, and a long list by windows of ids, since cursors must hold on
any replica. So a node sorts only one step's rows, and the proxy only takes partitions in turn. The order does not depend on the number of partitions either.

The backward pass that decides push-down carries the demand, so reads that feed no `SKIP` or `LIMIT` are unchanged. For many rows we reused `InOrder`, which
kept the order of an `UNWIND`, with each row as a rank of its own. That leaves each step a small duty: one row's results must not depend on the other rows.

## Options that lost

These were weighed on paper, and none was built.

| Option | Against |
|---|---|
| Sort the result before the slice | A bare `LIMIT` would read the whole graph |
| Be stable only with a `SKIP` | The first page often has only a `LIMIT` |
| Interleave the partitions, so that all nodes stream at once | Each `LIMIT 10` would have to read from every partition |
| Break the ties of an `ORDER BY` by the other columns | A second mechanism, and values such as 1 and 1.0 tie but differ |
| List variable-length paths strictly depth first | `(a)-[*]-(b) LIMIT 1` could wander for ever past a short path. The old walk stays, with groups cut at a fixed count of each row's own paths |
| Plan without regard to indexes under a `LIMIT` | A selective index on the far end would go unused, and the statement would scan a label |

So one dependence remains. An index counts in planning from its declaration, so the end of its build changes nothing. But creating or dropping one can move
the start of a `MATCH` that tests several variables. Only a sort or a plan that ignores indexes could hide that.

## An index that moves the start

That dependence was removed later. Pages have the order of the *plain* plan, which chooses its starts as if there were no indexes. A statement
whose page shows a `MATCH` that consulted one is planned both ways, and where the two routes differ it is planned a third time:

| The plain route's differing stretch has | The plan |
|---|---|
| Only scans and single hops | Takes the index, and sorts by the keys of the plain order. Before a `LIMIT` or an `ORDER BY`, only the first rows are held |
| A variable-length link, whose order no key gives | Takes the index only to find the plain route's starts that have matches, and follows that route from them |
| A start from a list of keys or ids, such a link after another start, or one whose paths are too many to list, as with `*2..` | Is the plain one |

These were weighed and not built:

| Option | Against |
|---|---|
| Sort whenever an index *could* move the start | It needs no second plan, but `MATCH (a {x: 1})-[r]->() WHERE r.y > 0 ... LIMIT 25` would read everything in a graph with no index at all |
| Always find the starts by the index, and go forward again | One mechanism, but `(m:Merchant {kind: 'x'})<--(a {iban: $i})` would read a supernode's list to find one account |

**Cost.** Where an index moves the start, a `LIMIT` no longer ends the reading early. Other statements have the plans that they had. Not measured.

`ReplannedPagesTest` compares 28 statements before and after four changes of the schema. It caught one mistake: the sort told earlier steps that their
order did not matter, though it ranks their rows.

A search over several long links at first still started from an end that a unique constraint names, since the one such statement in the test kept its order.
Of eight more, four did not, all with arrows. Before a page it now goes by keys and bound ends alone. The exception is a search for one path between two
named ends, which has no order to keep, though it may choose another among equally short ones.

## Keeping the benchmark out of it

Its top payees end in `sum(...) ORDER BY total DESC, id LIMIT 10`. Groups that are sorted by all their keys cannot tie, so their order of arrival does not matter,
and nor does that of integer terms. On the first float the statement starts again with stable reads, by the route that merged rows already used, and remembers
to begin there next time.

`keystone bench executor --size 0.3`, three alternating runs on a busy machine, in µs. Reads, vertices asked and reply bytes were the same. In the last run of
the new build every statement was slower, the writes too.

| | Before | After |
|---|---|---|
| Top payees | 11.1, 11.2, 11.4 | 11.5, 10.9, 13.3 |
| Reach | 35.2, 36.2, 37.4 | 36.1, 35.2, 43.3 |
| Rings | 21.6, 22.5, 23.5 | 22.0, 22.1, 27.5 |

## What pages cost

Two local clusters of three nodes, with 400,000 vertices, 2 million edges, and one vertex with 400,000 more. Each statement went to the old and the new build in
turn for 5 s. Medians in ms, on 32 cores with a load of 47 to 71, so differences under 15% are noise.

| Statement | 64 partitions, before | After | 1,024, before | After |
|---|---|---|---|---|
| Edge scan, `LIMIT 10` | 8.5 | 3.4 | 17.0 | 3.3 |
| Index seek, `LIMIT 10` | 2.2 | 2.3 | 1.9 | 1.5 |
| Scan for one match, `LIMIT 1` | 20.5 | 22.4 | 22.2 | 23.8 |
| Scan, `ORDER BY` and `LIMIT 10` | 28.3 | 28.3 | 23.1 | 23.2 |
| Three hops, `LIMIT 100` | 1.9 | 2.0 | 2.1 | 2.3 |
| `*1..6`, `LIMIT 100` | 1.6 | 1.8 | 1.9 | 1.9 |
| Supernode, `LIMIT 10` | 2.1 | 7.6 | 1.2 | 1.2 |
| Supernode, newest 100 | 7.2 | 7.4 | 2.0 | 2.0 |
| Groups of a scan, `LIMIT 10` | 45.8 | 58.2 | 40.7 | 51.7 |
| Last page of the vertices | 37.6 | 43.3 | 34.1 | 44.8 |
| Last page of the edges | 376 | 575 | 231 | 308 |
| Last page of the supernode | 80 | 123 | 17 | 32 |
| Sum over all edges, with no limit | 447 | 454 | 298 | 268 |

A limited scan got quicker, since a node now stops at the limit for all its partitions together. A limited list must find its least ids, which costs as much as
finding its newest edges did. We did not find out why the supernode was so much quicker to read with 1,024 partitions, in both builds.

Long pages are slower. We guessed that moving rows which were sorted already was the cause, but with that removed the last page of edges still took 1.5 times as
long as before, where it had taken 1.8 times, which is within the noise. The likelier cause is that nodes read at most 32,768 rows ahead, so large partitions stream
one at a time. That was not tested. Selective scans hold few rows, and stay parallel.

## Tests

`PagingTest` pages 38 statements over reads that are shuffled anew each time, and 44 of its 48 cases fail without the demand for a stable order. The other four
check that reads which need none have none. `StoreModelTest` now holds stable reads to the model's order, and `PagedReadTest` pages through simulated nodes
across writes, index builds, both proxies and a dead node. We also removed seven parts of the fix. Six were noticed. Four versions of a statement all missed the fixed groups of
paths, probably because `InOrder` had already cut the batch down to a few rows, so `PendingPathsTest` checks them directly.
