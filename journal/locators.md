# Lookups by value that ask two nodes

## The problem

An index is [a file for each segment](indexes.md), so an equality asked every partition. On 1,000 nodes that is 1,000 messages, and a wait for the slowest.
The aim was three nodes besides the hits' own, with a plain `CREATE INDEX`, blind writes that stay blind, and builds that get no dearer.

## Options

Only the last was built. The others were judged on paper.

| Option | Why, or why not |
|---|---|
| Exact entries, as [unique constraints](unique-constraints.md) have | A write must read the old value, so it is no longer blind |
| Postings that may be stale, written in the transaction. This came with the design | Each write gains a participant. A build is a transaction for every few thousand rows, at 12 to 40 µs a row where a file takes under 2. It needs a sweeper that erasure waits for, and imports, exports, backups and the feed must all know of it |
| Every proxy holds all files' filters | Memory that grows with the graph, in each proxy |
| **Locators: nodes gather the files' hashes by range, in memory, and commits list new values through the directory** | Nothing new is stored, so moves, restores and erasure are untouched. Whatever fails, the lookup asks everyone as before |

A locator only has to say *which partitions*, and may err towards more. The partitions then answer as they always did. The hard part is the newest writes.
Telling locators before each commit would make writes depend on them. But every proxy already hears of each commit before it uses that version, and
[outliers](common-values.md) ride on that. Values now do too, at 8 bytes each.

A Bloom filter cannot be cut by range, so each of 1,000 locators would have read every file. A run's filter is now its sorted 40-bit fingerprints. That is
about 28 bits a value in a full run and 36 in one of a thousand, against 24.

Arcs follow nodes and not partitions, because partitions move all the time, and each change of an arc asks the whole cluster.

Whether an index is selective is decided once, from the 32 least fingerprints of eight partitions. Distinct values for each row of one partition would not do:
a thousand risk levels look unique in a partition of a thousand rows. Deciding at the first lookup would spare indexes that serve only ranges, but the first lookups
after `db.awaitIndexes` would ask everyone.

## Three holes

| Found by | The hole | Now |
|---|---|---|
| 6 of the first 100 seeds | A blind patch of one property of a composite index has a partial fingerprint, and a flush makes it whole. The two lay in different arcs. One locator had gathered after the flush and the other before, so neither had the vertex. The proof on paper had assumed one locator | Every locator gets all partial fingerprints. A composite lookup therefore asks one, not three |
| A test that restarted 24 nodes | A locator chose copies by its own image, but a node hears only of placements that involve it. After a restart most partitions stayed unread. A copy that had left its set could have been read too | Each node says which copies it has in sync, by an image that is new enough |
| Seed 72, after two sweeps of 100 had passed | The rise of the fence named an edge index's type as a label. Until then only indexes of vertices had raised it. A write of edges that was planned earlier passed, unlisted | The rise names the type |

## Measured

`LocatorTest` counts two requests for a lookup on 24 simulated nodes. On 8 real nodes with 3 proxies, 128 partitions and a million vertices, four clients
read `NodesAsked`, which includes hedges. This was one run, on a machine with several times more work than cores. No answer was wrong.

| When | Lookups | Two requests | Three | More |
|---|---|---|---|---|
| Just after `db.awaitIndexes` | 400 | 395 | 5 | 0 |
| Each just after the write of its value | 800 | 766 | 29 | 5 |
| After an import | 400 | 397 | 3 | 0 |
| Just after a node was killed | 800 | 793 | 7 | 0 |
| Each after its write, with that node down | 800 | 759 | 36 | 5 |

Loads of 250,000 vertices with and without listing, in turns, took 3.6 to 10 s and 3.1 to 8.3 s. That is noise, so **the cost of listing is not known**.

## What is left

- A lookup takes two round trips. The first overlaps the wait for the version.
- Listing grows with writes times proxies, as commit decisions do. An index that was created empty is selective for good, even if it then fills with one value.
- Partial fingerprints grow with the whole cluster's unflushed patches. A partition with over its share of four million is asked by every lookup.
- Each round sends all unflushed values again.
- Files of earlier releases have Bloom filters, and their indexes are never declared selective.
