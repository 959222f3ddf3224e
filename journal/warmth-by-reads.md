# Warmth is what is being read

Every figure is one run, on a 32-core virtual machine whose other cores and disk were busy. Latencies are rough.

## The problem

Failovers had been made warm for a declared recent window ([warm-failover](warm-failover.md)), and most users declare none. A stress test
then found three cliffs: a node's death got most traversals refused for half a minute, its return did so again, and a small disk cache
was worse than none. `keystone bench cold` reproduces all three:

```sh
# 18 million edges (510 MB) on four nodes, memory for 15%, and a bucket at 25 ms
./keystone bench cold --writes 0.1 --warmup 24 --hot 100 --rate 200 --cold 3 --disk-percent 160 --blob-mib 10 --at 5-35:kill:storage-1
./keystone bench cold --writes 0.1 --warmup 24 --rate 100 --cold 0.2 --disk-percent 15 --blob-mib 50
```

| Cause | Seen as |
|---|---|
| Standbys reached the disk only if all of them fitted | A successor had nothing, with a third of its disk empty |
| The refill was background work, so the misses that it would end starved it | The bucket at its cap for as long as the load lasted |
| After 8 s a repair put an empty node in the dead one's place, which was *first* | A second wave, 20 s after the kill, as the successors that had just filled handed on |
| A hand-over waited 1 s for each MiB of its own partition, although 32 were arriving. A cache full of standbys counted as warm | The outage after the return |
| Four misses of 4 KiB fetched 256 KiB, and evicted an equal | 18 times the bytes of no cache |

## What a successor should keep

The first plan was a list of hot blocks. Arithmetic ruled it out as the main cure. Vertices are placed by hash, so 100 hot starts with 250
vertices each touch all 2,000 blocks of this graph. And the hottest lists are hits in the primary's memory, so its disk never sees them.

| Option | Cost | |
|---|---|---|
| Hot blocks | The whole graph | Kept for what memory misses, where it suits ranges that are hot together |
| Hot pages, in a disk cache of pages | 4 KiB and a GET for each list of about 150 bytes, and a new format for the cache | Not built |
| Repeat a sample of the reads at the successor | The same GETs, and it learns a tail slowly | Not built |
| The lists, packed on the successor's disk until it takes over | No memory. But hedges stay cold, and erasure must find the files | Not built |
| **The lists themselves, into the successor's cache** | No GET, and some memory | Built (P8d) |

Objects never change, so a list cannot go stale. The successor *asks*, since only it knows when it has the manifest, and one request at a
time is all the flow control that it needs. Sending everything again and again would take hours to go round a cache of gigabytes. So a slot
has one more bit, which is set whenever its uses reach a power of two. Ageing halves the uses, so what stays hot is told again by itself.

## The disk

Copies have four ranks, and a fill evicts lower ranks at once. That replaced the all-or-nothing test and a wait of 30 rounds.

Each 64 pages of misses buy one block at the priority of recovery, if it has room. The block is the one whose miss came last, which samples
by heat. So a refill gets half of a store that is just full, and more as the overload grows, since refused misses count too. The scheduler
did not change. Within a rank, a block needs twice its victim's reads plus 64.

## Results

A node of four is killed, and returns 25 or 30 s later. There are 200 hot and 600 uniform traversals a second, and the cap is 10 MiB/s.

| | Hot refused | Uniform refused | Hot p99 in the first three spans of 5 s, ms | After the return |
|---|---|---|---|---|
| Before (75 s) | 1,115 | 11,581, still 27% at the end | Refusals, refusals, 537 | 27 to 40% of uniform refused |
| Hot data, ranks, refills and the order of repairs (75 s) | 12 | 571, all in the first 10 s | 1,196, 1,573, 208 | None refused |
| And warm hops first, and even successors (60 s) | 0 | 0 | 93, 29, 9 | None refused. The worst second's hot p99 was 26, against 10 before the kill |

With 200 uniform traversals a second and a kill of 40 s, the refusals of the first two rows fell from 884 hot and 3,271 uniform to none and 14. The changes within a row were not
measured apart, and the third row's gain is more than the priority can explain, since that does nothing for uniform starts. Which node has
which successors differs from run to run, and a survivor that gets too many runs out of disk, so even successors are the likely cause.

| A disk cache of | KiB fetched for each uniform traversal | Their median, ms |
|---|---|---|
| Nothing, before | 150 | 108 |
| 15%, before | 2,660, at the cap | 181 |
| 15%, after | 132 | 100 |

Those bytes include the hot stream's misses.

`churn` at size 1 and 6,000 traversals a second, on six cores, was run before and after with one seed. It took 762 and 756 µs a traversal,
and 2,043 and 2,216 bytes from the bucket. The machine was too busy for either to hold 50 ms. An earlier pair at 10,000 a second, which still had
the patch below, took 545 and 664 µs, and the later code did not keep up. Other work on the machine grew during that pair, and the earlier code
fell behind in the same way in another, so its cause is not known. A quiet machine should repeat this.

## What failed

- **A successor's key pages ranked as served.** They had always been allowed to evict anything. On a survivor with a nearly full disk they
  then pushed out served blocks, and uniform traversals kept a p99 of 150 to 350 ms for a minute. They now evict only their own rank.
- **No old edges on the last replica** ([last-in-line.patch](last-in-line.patch)). On 48 machines, moves were most of the bucket's traffic, and
  this should have saved a third. In three pairs of `churn` runs on four nodes it fetched 12 to 60% *more*. The last in line soon moves up, and
  then fetches during the run what it used to fetch before it. It might still pay on a wide cluster. A move still fetches its whole partition.
- The first test of told lists against the store's model passed without using any, because its data was small enough to be loaded whole.

## What is left

- A node that is away for over 8 s drops its copies, and with them its disk cache, though it gets most of them back.
- A hand-over compares bytes on disk, and not the misses that they would cause. Old edges of a window still get only six seconds.
- A shed read may ask again for 0.7 s, so a refusal is not immediate. The benchmark now prints how long refusals take.
- What told lists cost a cache that is full of lists of about equal worth, as in cold `fraud` at its peak, was not measured.
