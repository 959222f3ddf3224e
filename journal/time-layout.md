# Laying storage out by time

## The problem

At 300,000 writes a second, three trillion edges are four or five months of data, so the normal state is a window that slides. Release 0.1.0 merged by size
alone, folded each flush into the one before, and took every young segment into any merge that reached the bottom. These figures came with the request, and
were not measured again: an edge of 21 bytes was uploaded as 385 once the window had turned over 16 times; deleting 2 million edges of 4 million raised the
stored size; and a queue that had been emptied of 1.5 million edges took 200 ms to look at.

## The layout

Old slices, in order of time; one segment with the window; flushes on top. A slice merges only with its neighbours, so each keeps to one stretch of time.
`keystone bench merge-policies` runs every policy below. One partition, a window of 350,000 edges, 90 flushes a window, 16 turnovers. Bytes and segments are
counts. The times are single runs on a machine that was busy with other work, and are good only for their order of size.

| Policy | Bytes an edge: flushes + window + old | Times 21 | Young segments | Slices | Young bytes an edge | Jobs, µs an edge | Expand, ns |
|---|---|---|---|---|---|---|---|
| `eager` (the old rules, on the new layout) | 200 + 60 + 89 | 16.6 | 2.6 | 2.3 | 34 | 17 | 1,700 |
| `4/0.5/4` | 98 + 66 + 74 | 11.3 | 4.1 | 3.5 | 34 | 14 | 2,400 |
| `7/0.5/7` | 73 + 70 + 61 | 9.7 | 5.5 | 4.8 | 34 | 6 | 2,100 |
| `7/0.75/7` | 89 + 42 + 38 | 8.0 | 5.9 | 4.5 | 40 | 11 | 2,900 |
| `7/1/7` | 88 + 32 + 36 | 7.4 | 6.2 | 4.0 | 46 | 6 | 2,200 |

The first guess was that old data caused the uploads. It was the flushes: over half of the eager policy's bytes are young data, written again and again to
save a read one or two lookups in memory. Those lookups cost well under a microsecond a vertex.

The second was that a wider fan-in would do. It stalls near ten times, because refilling a window at half its size writes it three times over. Refilling
later is the only knob left, and it costs memory, which is the scarce thing. `7/0.75/7` is the least memory that reaches eight times. Lending the idle part of
the room for unflushed writes to the store (9% of `--memory`) pays for it. The price that remains is in whole-history reads, which meet about twice as many cold slices.

Not built: a window of two sealed halves, each written once and once more as it ages. By arithmetic from the table it uploads about 7.5 times in the memory of
`7/0.5/7`. But vertices' rows would have to be carried from half to half, which adds two young segments.

Flushes were no larger than before. [That came later](steady-state.md#fewer-larger-flushes).

## Space

Each segment's reference counts its rows and tombstones, so a primary knows without any read when a fifth is dead. That alone missed the queue: its
deletes sat in memory, and a tenth of a partition can be one list that every read walks. So unflushed deletes count, and readers count the dead rows that they
pass over. A purge starts once they have spent as much as it would cost. The emptied queue now takes 5 ms (one run of the reported case, on a local cluster).
Deleting 2 million edges of 4 million there took the stored size from 80.5 MB to 48.9 within 15 s, and the bucket followed 30 s later. Meanwhile the bucket
held 268 MB, since a long delete crosses the fifth several times and each replaced copy waits out its grace.

The first purge wrote all old edges to one segment, which undid the layout just where deletes are common. It now keeps an output for each slice, in one pass.
Rewriting one slice at a time was rejected: a tombstone and its row must go in the same manifest, or degrees are wrong.

## The end of the window

It was the latest time in the data, so one edge in milliseconds made everything else old. A percentile alone lags behind honest data. The merge now
makes a histogram, steps back over the latest tenth, and walks forward again for as long as there is no gap. No clock is used, so history can be replayed at any speed.

## Expiry

A reference holds nine quantiles of each type's times. Bounds alone would not do: one late arrival makes a new slice look wholly expired by interpolation.
Slices also hold the rows of idle vertices and the edges of other types, so few can be dropped unread. Most are read once, and only their survivors are uploaded.

A merge uses the cutoffs of its manifest's version, since readers may be that old. An idle partition's version never moves, so it is given an empty flush.

In one local run of 140 s, at 10,000 edges a second with a retention of 50 s, the stored size stayed between 9.8 and 11.1 MB once the first edges had expired.
Both directions agreed with the writer's count at all 14 checks. The bucket, which also holds 30 s of replaced objects, was still rising, from 30 to 36 MB.

## The jobs as built

With a recent window, a partition's stack is laid out by time. At the bottom are *slices*, each holding one stretch of old time. Above them
is the window, and above that the flushes.

| Job | Runs when | Does |
|---|---|---|
| Flush | A node needs [room](../docs/storage.md#memory) and this log is among its longest, the log passes 32 MiB, or one vertex has many changes | Writes the changes up to one version. Without a window, it absorbs the previous flush if that is small |
| Merge, with a window | About seven flushes, or seven slices, are of similar size | Rewrites them as one, except slices that expire more than a quarter of their remaining life apart |
| | The flushes reach about three quarters of the window's size, give or take half, so that partitions fall out of step | Merges them into the window. Edges that have left the window become a new slice |
| Merge, without a window | The oldest of three or more adjacent segments is at most twice the size of the rest. Two suffice under 4 MB | Rewrites them as one |
| Index | A segment lacks an index's file, or has one for a dropped index | Writes or drops the file. A segment's first 2 KiB of files go in the manifest, and need no object |

Jobs' reads bypass the cache, and their output is warmed before it replaces their input. A partition with segments from release 0.1.0 is
rewritten once, in the background.

`keystone bench merge-policies` counts the uploads. With a window that turns over every 90 flushes, each edge is uploaded 7.9 times.
The count grows with the logarithm of the flushes in a window, so expect about two more at 2,500.

Tombstones go only in a merge that reaches the oldest segment. A *purge* is such a merge of the whole partition. It keeps the slices apart,
unless their outputs would not fit in a quarter of the spare heap.

The window ends at the latest time in the partition's data. So that a few wrong times cannot move it, it ignores up to a tenth of the recent
edges if they lie beyond a gap of a tenth of the window. Those edges count as recent.

The recent window and the flushes above it take about 1.4 times the window's own size across a node, and up to 2.1 in one partition.
Without a time property, lists are in order of creation, which works as well if times rise with it.

Each job reserves the most heap that it can need. If the heap runs out anyway, the running jobs fail and the process survives.

Purges, merges and index builds have since come to [run side by side](background-jobs.md).

## Jobs that fail, and writers that fill a node

A job claims a bound on its heap before it starts, computed from its inputs' references, and a soft reference is the last defence. A failure that is not an
outage is retried at doubling intervals, and reported. A partition that cannot flush gets a thirty-second of the room, not all of it.

A transaction that was too large used to be refused after the node had been full for two seconds, during which nobody else could write. Refusing as soon as it is
full is no cure, since aborted changes stay until a flush. Each primary now adds up a transaction's shares as they arrive, and refuses before they are logged.

## The pace of jobs, as built

A node works on twelve partitions' index files at a time, as far as its memory allows. A build claims little for a segment with column copies.
A dropped index's files are given up over ten seconds. A primary that only stands in for another begins no merge of over 64 MiB until it has
led for five minutes.

After an outage of the blob store, one more job may run with each second. The flushes that were held back take turns over half as long as the
outage lasted, from 6 to 60 s, unless room is short. Merges follow their flushes, and deletes catch up at twice their usual rate.
