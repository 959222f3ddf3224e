# Where a size decides the work, and which work runs in the background

This list was made by reading the code (a model), after [two sets of requests](d2-limits-checked-after-the-work.md) had each ended a
process. *Charged* means counted against a budget, which refuses. *Yields* means that the loop lets other work run, and can be timed out or
cancelled. Where only a fixed limit holds, the table says so: that work is done in one step.

## Proxy

| What grows | Bound | Charged | Yields |
|---|---|---|---|
| A Bolt message | 32 MiB, or 16 KiB before signing in (`Dechunker`) | Yes | As it arrives |
| Its values | Each size is checked against the bytes left. 100 levels | Before decoding (`PackStreamReader.footprint`) | Yes |
| Queued requests, open results | 1,024 and 1,000 | Yes | |
| A statement's text, nesting, clauses, expanded tree and plan | [The limits](../../docs/cypher.md#limits) (`BoundedParser`, `Checker`, `Pipeline`) | Only in the plan cache | No. A long one is planned off the loop |
| Lists and strings that functions build | 2^24 items, 2^26 characters | As they grow (`Growth`) | Yes |
| Regular expressions, searches of text, long numbers | Steps, the product of the lengths, digits | No: they hold little | Regular expressions do |
| The table behind `IN` | The list's limit | Before it is built | Yes |
| Lists of keys and ids | The same | As they grow (`NamedVertices`) | Yes |
| Operands for storage nodes | 64 MiB, and 100,000 items of filters. Longer filters stay in the proxy | Their copy is bounded only | After each |
| Sorts, groups, `DISTINCT`, unions, subqueries, paths, writes | The transaction's memory | A batch at a time (`Memory`) | Between batches |
| A node's reply | 16,384 rows or 8 MiB, and then one row of up to 16 MiB | After decoding, but long lists stay packed until then | Between replies |
| Comparing, hashing or weighing one value | The limits on values | | Before each large one, but not within it |
| A commit | 96 MiB, and 64 MiB for a partition | Yes | |
| The status page's requests and answers | 64 KiB, and 500 rows | Bounded only | |

## Storage node

| What grows | Bound | Charged | Yields |
|---|---|---|---|
| A frame | `Message.MAX_BYTES`. The buffer grows only with what has arrived | Bounded only | |
| Counts inside a message | `ByteReader.readCount` checks them against the bytes left. A packed column's size is trusted, since only members reach these ports | | |
| A read | Refused by its head if too large. 8,192 may wait | While it waits | |
| Its lists and its own changes | As above. Lists of over 4,096 items, and changes over 1 MiB, stay packed | While it waits | No |
| Ranges in an index, and keys sought among unflushed values | 10,000, and the number of those values | | Between partitions |
| Rows examined, fetched and returned | `ReadLimits` | `FetchBudget`, and 32 MiB unsent | Between replies |
| One stored row or list | 16 MiB. A list stays packed | With its page | No |
| A prepare | 64 MiB, and the team's room | Before it is logged (`WriteRoom`) | |
| Unflushed changes, and their sorted values | A quarter of `--memory`, and 16 sortings of a partition | The sortings within a second after they are made | No |
| Footers, segments, cached pages | `--memory` (`Tiers`) | Yes | |
| Index files' references | `IndexRoom` | Before a file is built | |
| A flush, merge or backfill | What the heap can spare | Before it starts (`JobMemory`) | Every 50,000 rows |

## Directory and commands

| What grows | Bound |
|---|---|
| The catalog | 16 MiB, 16 KiB for a definition, 1,024 indexes, 65,536 names of each kind, and 10,000 users (`CatalogLimits`, `NameLimits`) |
| Partitions, pins, outliers, unsent deltas | 65,536, 16, 65,536 and 256 KiB |
| A CSV row, header or chunk | 8 and 1 million characters, and 16,384 columns. Chunks wait for room, at 16 bytes a character (`FileQueue`). A row of millions of one-letter items can take about three times that |
| A Parquet file | Its pages are weighed before any is decoded. Its footer is read whole |
| Imported rows, ids and uploads | Spilled, or held in shares of `--memory` |
| A `.backup` file | 64 MiB, unless it is one frame |
| A body sent to the blob service | 5 GiB, streamed to disk |

## Background work

| Work | If it fails |
|---|---|
| Flush, merge, backfill | It is retried each second through an outage, which `status` reports as the bucket's. After any other failure it is set aside, and `status` and `/health` say why |
| Deleting garbage | It is retried for ever. [A refusal is now reported](found-refused-deletes-go-unreported.md), and any failure is logged |
| Listing for garbage | It is logged, and left to a later sweep. `admin erase` does not end without it |
| Building a unique constraint, or deleting its entries | The batch halves, down to one. Duplicates drop the constraint. Otherwise it is retried. [`status` reports either](found-stalled-jobs-go-unreported.md) |
| A staged delete | The same halving. Another proxy takes it over, and `status` reports its failures |
| Expiring idempotency keys, and filters of outliers | Retried, and reported in `status`. No answer depends on either |
| Moves and repairs | A join that falls silent starts again. `status` reports a move of over 10 minutes, and counts the partitions that lack a copy |
| Counting an index's progress, retiring a session | They wait for the primaries, and `status` reports them after 10 minutes |
| Moving a retention's cutoff | `status` reports one that is behind |
| The directory's log and snapshots | An error of the disk halts the member, which `status` counts as absent |
| Filling the disk cache | Logged, and retried after 2 s. Reads go to the bucket |
