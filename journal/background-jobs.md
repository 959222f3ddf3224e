# Background jobs that can run beside each other, and stop

## The problem

Jobs were tuned on partitions of 40 MB, and a large cluster's have 5 GB. A partition ran one background job at a time, so a purge of minutes held up its
merges and [its index builds](bugs/first-expiry-rewrote-everything.md). A job whose term had ended ran on and was thrown away, and the stand-in began it
again from a cold disk.

## What changed

| Change | What it gained |
|---|---|
| Each kind of job has its own slots, memory and record of failures. A merge keeps above whatever is being rewritten | In `LongPurgeTest` an index becomes ready, and flushes are merged, while a purge's upload hangs |
| A merge of over 64 MiB is a kind of its own | The first plan had only purges apart. A merge of old slices takes as long, and flushes would have piled up behind it (`LargeMergeTest`) |
| A job stops at its next pause when its term ends | The former primary of `LargeMergeTest` gives up its merge, and never ends its upload. Flushes are short, and are left to finish |
| A stand-in starts no large rewrite for five minutes | No upload in that time. Index builds are exempt: a partition that is always moving would never build one. They publish after each large segment instead |
| A flush within five minutes, and at about 2,048 changes of one vertex | It bounds the chain that a read walks, where the bound was 16,384 changes after the first megabyte. Counting in shared buckets could not tell so short a chain, so one write in 509 walks its own |

These were shown in the simulator, and not timed on real processes.

Rooms of memory for each kind could together exceed a small heap, so large jobs other than flushes also share one of two thirds of the working heap.

## Where a merge's time went

A profile of a purge was flat. Each cell was unpacked into one buffer of rows, copied to another, searched for three times by its token, and gathered
into columns again. Hoisting the searches looked worth a third, and was not tried. But nearly every list is short, has no tombstone and holds only numbers, and such a list
never needs to be rows (`ShortListMerge`). The same buffer now holds an index's integer entries while they are sorted.

| Purge of 234 MB, 15 million halves, side by side on a busy machine | Worker's CPU |
|---|---|
| By rows | 8.7 and 8.4 s |
| By columns | 3.6 and 3.6 s |

Both uploaded 234.0 MB. Lists with strings or datetimes, among them any whose far ends have string keys, still go by rows. The largest cost left is
writing frames for lists that fit no shared shape, at a seventh.

## The main job afterwards

`churn --size 4 --nodes 4` at 6,000 traversals a second for 45 s, on 8 quiet cores, with a seed that had not been used. One run each, by one build of the benchmark.
"Before" is the last commit on which `churn` built its index, and "after" has these changes, [the column copies](column-copies.md) and all other work until then.

| | Before | After |
|---|---|---|
| Index builds, and their average | 9, of 9.7 s | 10, of 8.6 s |
| Cores of the store's threads | 0.40 | 0.15 |
| Of the disk caches | 0.17 | 0.06 |
| Of the blob clients and service | 0.17 | 0.22 |
| Those together, for each traversal | 124 µs | 71 µs |
| PUTs for each write | 0.0048 | 0.0071 |
| All CPU for each traversal | 831 µs | 828 µs |
| p99 of traversals, and of writes | 7.3 and 19.2 ms | 6.9 and 17.4 ms |

The total did not fall: the proxy, the directory, the nodes' core loops and the compilers each took 0.04 to 0.06 cores more. That was not traced, nor were the
added PUTs, which were already at 0.0064 before the column copies.  Uploads were 718 bytes a write against 634.

A build is now held back by its pace and by round trips, no longer by reading. It still runs all the time, so making it cheaper partly just makes more builds. The pace
was left at 250,000 rows a second. No burst was found that could be tied to p99, on a machine that was mostly too busy to show one.

A purge was still one job for a whole partition. [It was cut up later](merges-in-steps.md), and [the pace was changed](deep-partitions.md).
