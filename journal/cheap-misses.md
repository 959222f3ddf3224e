# Cheaper misses

All figures were measured on a 32-core AMD EPYC virtual machine whose other cores and disk were busy. Counts repeat to within 2%. Times vary by a fifth between runs, so only larger differences mean anything.

## The problem

With memory for 15%, a whole-history traversal read the disk 17 times and moved 135 KB for about 3 KB of lists. [Earlier attempts](tiers.md#the-disk-cache) were judged in a
cluster, whose profile is so flat that each looked like nothing. So I first wrote `keystone bench misses`: one store, one read loop and a real disk cache, with no sockets.
It gave the same 17 reads and 135 KB, at 30 µs a miss.

## What was tried

Each row includes those above it. The counts are the mean of three passes of 6,000 traversals, 32 at once. The CPU is each run's median pass, in two runs; the second ran on cores of its own.

| Change | Reads | KB from the disk | CPU, µs | A write's check beside 16 merges, p99 |
|---|---|---|---|---|
| Before (`c71e995`) | 16.9 | 134 | 563, 497 | 12.9 ms |
| Reads start and end on the read loop, and each priority has its own few threads | 16.8 | 133 | 505, 373 | 2.1 ms |
| Blocks end at the cache's page boundaries | 16.6 | 75 | 316, 260 | 1.2 ms |
| One future for each piece, and the cache asked before the filter | 16.6 | 75 | 268, 308 | 2.5 ms |
| Key pages | 16.2 | 73 | 236, 257 | 1.0 ms |

**Reads on the loop.** An eventfd among the loop's sockets reports the ends of its reads. The risk was a loop that blocks in `io_submit`, behind the lock of a file that is being
filled, or a full device queue. `RWF_NOWAIT` turns those into failures, which a thread then retries. One loop now does what two threads did, so its own peak was no higher.

**Priorities.** I had expected the order of our queue to matter. What mattered was the device's: 16 threads gave it 8 MB of merges' reads, and a lookup waited behind them.
Background work may now give it two reads at a time.

**Aligned blocks** gained the most, although the earlier estimate, from the disk's rate alone, was "at most a quarter". Each page is also pinned, checked and copied.

| Way | Cost | |
|---|---|---|
| Pad each block to a page | About a tenth more stored, estimated, since records average 300 bytes and vary widely | Not built |
| Blocks of 1 KiB, unaligned | A quarter still cross a page, and there are four times as many | Not built |
| Pad gaps of up to 128 bytes, and otherwise give the crossing record a block of its own | 0.4% more stored; 1.1 pages a miss | Kept |

That makes more blocks, whose index took 20 bytes each. Starting each range at the roundest hash between two blocks packs an entry into about 7, and footers fell from 4.7 to 3.3 MB.
The price is that a record alone in its block has no neighbours to be [cached with](tiers.md#the-disk-cache). In `TiersTest`, reading half of the rows had left under 2% of the others cold, and now leaves 9%.

**Less work for each piece** removed 11% of the read loop's profile, which was comparing keys in a map. The two runs disagree on its worth. It stays because it also split a long file.

The next two are in [cheap-misses.patch](cheap-misses.patch), and were run against the last row in separate runs.

| Tried | Reads | CPU, µs, in three passes | Outcome |
|---|---|---|---|
| Neither | 15.9 | 270 to 281 | |
| Once an attempt has missed, it only looks for what else to fetch | 15.8 | 214 to 290 | Dropped. Walking lists was 3.6% of the loop in both attempts together, so resuming a hop in place could gain no more than this does, and it was not built |
| A cached list is charged only its stored bytes | 12.7 | 258 to 263 | A ceiling, which overfills memory. Lists packed into shared arrays would still need about 27 bytes each for a slot and a header, of today's 60. That is an estimated tenth fewer reads, for a cache that must compact itself. Not built |

[Both were built later](packed-cache.md), and gained more than this.

A layout that keeps a hop's bytes together cannot exist while vertices are placed by hash: a hop's lists are in different partitions. Rows apart from lists would have helped
the fetch of one property from many vertices, but [an index on that property](../docs/indexes.md#common-values) now spares the main case.

## Writes that need nothing cold

Nearly every write checks that its vertices exist, and for a dormant one that read a block.

| Option | Why not |
|---|---|
| An exact set of keys in the footer | It would take about a tenth of the store's memory on the benchmark's graph, whether or not anyone writes to that label, and again on the next replica |
| Dense pages of whole rows | About three times the size, so they do not fit beside a recent window |
| **Pages of keys, which compete in the cache** | Built. 3.5 bytes for a scattered 40-bit key, and 1.1% more stored. One miss brings 512 keys, where it brought about eight rows |

A page says only that a row is there. A segment with row tombstones must still read the record for a key that its filter passes and its page lacks. I broke that on purpose, and
`StoreModelTest` did not notice, so `KeyPagesTest` has the case. Deleting an old edge still reads its list, since the statement must find the edge's id and report whether it deleted one.

Competing in the cache [did not last](steady-state.md#what-waits-for-the-blob-store).

## A flush that waited for the disk cache

`bench storm --restart` stopped all writes about ten seconds after the restart. I guessed that uploads were starved by the storm. The nodes' counters showed otherwise: two nodes
were idle, and the restarted one finished one flush in 55 s, and then 262 at once when its disk cache was full. A flush did not wait for its segment's copy on disk, but it did
for its index file's, and the benchmark had only just gained an index. Switching manifests also waited for copies of segments that were in use already.

With both fixed, the traversals' p99 was 8 to 34 ms in each second, through the kill and the restart (size 2, 500 partitions, a cap of 10 MiB/s, one run). In the twentieth second a healthy node was
benched for half a second. Its primaries went to the node that was still cold, and most traversals were refused from then to the end of the run.
