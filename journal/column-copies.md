# What an index build reads

## The problem

A vertex's row lies in one record with its edges, so that a cold hop is one read. An index on a vertex property therefore read every edge: 3.6 GB to
write 13 MB, on a partition of 5.6 GB. It did so once for each index, and again after every merge.

It was also most of the main job's background work. In `churn --size 4 --nodes 4` at 6,000 traversals a second, the store's threads, the disk caches
and the blob clients and service took 0.93 cores. The index build was 84% of the samples on the store's threads, and 60% of those on the disk caches' were
reads. The first guess had been flushes and merges, which were 11%.

## Options

Only the last was built. The others were judged by reading the code.

| Option | Why, or why not |
|---|---|
| Tune the scan | Copying and checking each page, and sorting, might shrink threefold. The bytes would not, and from a bucket they are what takes the time |
| Split a segment into blocks of rows and blocks of edges | Nothing is stored twice, and scans of a label would gain too. But a cold vertex with its edges becomes two reads, every reader changes, and an index on one property of a 1 KB row still reads the kilobyte |
| Store rows by column only | An index reads just its property, and a cold lookup needs a read for each property |
| A copy of whole rows, if they are under 1/16 of the segment | The first plan. Wide rows lose it altogether, at a threshold |
| **A copy of the narrow columns** | No reader changes, and an index reads keys and its own properties, however wide the row is |

## As built

A writer gathers each label's keys and properties by column, for a *stretch* of about 4 MB of them. It then keeps the smallest columns that fit in an
eighth of the bytes that the stretch's records took. A build uses the copies of each stretch that has all its properties, and scans the records of the others.

So no segment or label is all or nothing. A column misses a stretch for one of these reasons.

| Reason | What the scan then costs |
|---|---|
| Records are mostly rows, with few properties | At most about eight times the copy |
| The segment is within its first 4 MiB, or is a flush | A few requests. Small segments are the ones that stay in memory, where a copy would take room |
| Its values average over 128 bytes, or the label has over 256 properties | The whole stretch |
| Smaller columns have used up the eighth | The whole stretch. This is the cliff that is left: with hundreds of narrow properties and few edges, the widest go without |

After a stretch of which nothing was kept, the writer gathers nothing until the segment has doubled, so a graph with no edges pays little.

**One pass for all indexes.** Flushes and merges hand their rows to the index writers as they write them, and a backfill feeds all missing files at once.
A thousand writers cannot all be in memory. Ending their runs early would have cost every later lookup, so a writer that does not fit is given up, and
gets a later pass.

## Measured

One partition of eight segments, with 75 edges a vertex, in the real store over a bucket in memory. Single runs on a busy machine, so times are the worker's CPU.

| 200,000 vertices, 464 MB | Before | After |
|---|---|---|
| One index | 276 MB read, 0.41 s | 1 MB, 0.08 s |
| The same, by the clock, with 25 ms a request | 8.1 s | 0.8 s |
| Three indexes | 829 MB, 1.06 s | 2 MB, 0.40 s |
| A purge with three indexes | 1,293 MB | 467 MB |
| Stored | 464 MB | 468 MB |

| After, with 25 ms a request | One index | Three |
|---|---|---|
| 2.44 million vertices, 5.69 GB | 31 MB, 0.43 s, and 2.9 s by the clock | 104 MB, 2.0 s |
| 600,000 vertices with 44 narrow properties and a text of 700 bytes, 2.08 GB | 31 MB, 0.27 s | 50 MB, 0.68 s |

The second table counts all reads of the bucket, footers too. In `churn` the graph grew from 28.8 to 29.4 bytes an edge, and the background fell from 0.93 to 0.56 cores
while the builds in a run rose from 10 to 14. The copies and the single pass were not measured apart there.

## What is left

- An index on edges still reads every byte.
- Scans of a label, and builds of unique constraints, could read the copies too.
- Segments of earlier releases get copies only when a merge or a purge rewrites them.
