# A packed cache, resumed hops, and what a cold peak is made of

This follows [cheap-misses](cheap-misses.md), which had estimated three designs and built none of them. All three were built here. Every figure was measured on
32-core AMD EPYC virtual machines. Counts repeat to within 2%. Times are single runs, mostly on six cores of a machine whose other cores and disk were busy.

## Where the time went

In cold `fraud` at size 2 and 5,000 traversals a second, a traversal missed 11 times, at about 15 µs each. Of a storage node's profile, 14% was submitting reads
(nearly all of it the kernel), 14% was taking their results, and 21% was the hops themselves. The cluster saturated at about 60% of the rate in memory, but missed 50 ms
long before that. So there were two problems: the number of misses, and their tail.

## Cached lists no larger than stored ones

A list was an array of its own, at 60 bytes beside its data. Now lists lie end to end in shards of up to 512 KiB, at about 16.

| Layout of the cache | Why not |
|---|---|
| A new array for each bucket at each change | Every admission would give the collector a kilobyte to copy |
| One log, cleaned at its tail | Each entry needs its hash to find its slot, and eviction can only be approximate |
| **Shards that are compacted in place, each under its own lock** | Built. A hit copies its bytes out, so no reader can see a compaction |

The first version gained only 5%, and I had expected 20. So I replayed the graph's accesses against the cache alone: 200,000 accounts, 36 lookups a traversal from
uniform starts, and 31 from Zipf starts that are reshuffled.

| Policy | Misses a traversal: uniform, Zipf | Compactions, uniform |
|---|---|---|
| The old cache | 16.7, 11.9 | |
| Packed; take everything in, and keep the best seven eighths | 14.1, 10.5 | 6,988 |
| And a count-min sketch of the pieces that are out | 13.6, 10.0 | 6,840 |
| **And admit only what is worth more than the last evicted** (keeping 96%; it now keeps 95%) | 12.9, 10.1 | 2,065 |
| The same, admitting at half of that worth | 13.0, 9.7 | 5,395 |
| The best fixed set, learned from the first 70% of the trace | 12.2, 11.7 | |

Half of the gain was thus memory of what had been evicted, and not bytes. Slots kept as ghosts had given no gain at all, since they cost as much as a short list. In
`keystone bench misses` at size 0.5, the reads of a traversal fell from 15.2 to 13.3. They are 13.8 now that key pages are kept outside the cache, with the rule below.

Compaction was then 5% of a node, nearly all of it waiting for each entry's header. Sizes now come from the sorted offsets, and headers are read only now and then, to
find the entries of objects that have gone.

## Hops resumed in place

The estimate had been at most 3.6%, from skipping the walks of a lost attempt. It left out the second lookup of every list that had hit, which is several misses in the
processor's cache. A hop now keeps the rows of the targets that lacked nothing. A reply's groups may come in any order, so the proxy did not change. A cursor cannot name
holes, so a hop whose remainder does not fit starts again.

In one profile of each, attempts fell from 11.4% to 8.0% of all samples, while submitting, which should not change, fell from 9.8 to 9.1. That is about 8% of the read loop.

## A layout that keeps a hop's bytes together

A hop's vertices are in different partitions, so the nearest thing is a page that holds only the list that the hop reads. [layout-by-list.patch](layout-by-list.patch)
writes a segment for each type and direction, and one for rows.

| `keystone bench misses`, size 0.5 | Reads a traversal | Stored | Footers |
|---|---|---|---|
| **A vertex's lists together** | 13.3 | 262 MB | 1.7 MB |
| A segment for each list | 14.1 | 279 MB | 3.9 MB |
| That, with whole pages cached, which then hold nothing unwanted | 21.9 | 279 MB | 3.9 MB |

It lost. A hop's few dozen lists seldom share one of about 27,000 pages, each key and filter is stored up to four times, and a page's neighbours are not popular together.
What would help is a vertex's history in one slice and not four or five, and that is the rewriting which [the layout by time](time-layout.md) exists to avoid.

## The tail

Refusals came in bursts, two of three at the start of the benchmark's three-second periods, when a new vertex turns hot. I inferred two causes from that and from the code.

- Each traversal from a hot vertex missed the same lists until the first had filled the cache, and the longer the disk's queue, the more copies joined it. Reads of the same
  pages now share one. Each still waits in its own turn, so none inherits another's priority or refusal.
- By uses for each byte, a list of 1 KB needed about 25 misses to get in. A second miss within the shard's last few dozen now admits it.

Together they took the refusals of one overloaded run from 2,101 to 934, and those at half of that rate from 4,144 to none. The machine was noisy, so only the direction is sure.

## Small rows

Aligned blocks had left the record that crosses a page alone in its block, so that no neighbour's miss brought its row: 905 cold reads in `TiersTest`, where there had been
under 200. A row's miss can fetch that next block too, at the price of a second page. In a full cache that would cost about 40% more for each miss to save at most 8% of them,
by arithmetic. So it is done only while the cache has room, and the test has its old limit again.

## A window that does not fit

With a window of 12%, size 1 and 2,500 traversals a second, the nodes made 4,500 cold reads a second.

- I expected the packed cache to beat whole segments here, since it leaves out the incoming transfers that nobody reads. [cached-window.patch](cached-window.patch) leaves
  the cache half of the size of each window that is not resident. It made 5,800 reads, after 40 s of warming. Dropped; a longer run might favour it.
- In a profile, about half of the misses were started by the core loop, as writes checked that their vertices exist. A window had no key pages, since it was meant to be
  resident. It has them now. `TiersTest` counts the effect, and it was not measured in a cluster by itself.

## The disk's priorities

They work. Beside 128 whole-history traversals at once, a lookup's read had a p99 of 4.0 ms, and 38.9 ms with one queue for all ([cold-priorities.patch](cold-priorities.patch)).
Beside 2 it was 3.4 ms, and beside 16 streams of merges' reads, 2.6.

## The storm with a small disk cache

At size 2, with a cap of 10 MiB/s, traversals held and writes did not: even a new transfer had a p99 of 103 to 178 ms. A survivor's memory is full of windows, so the key pages
of the partitions that it had taken over came from the blob store. A successor now keeps the end of each old segment on its disk, where the key pages and the footer are.
New transfers then had 52 ms, and all writes 75.

What remains is deletes, which must read an old list: 176 ms there, and 63 ms at size 8.1 with 38 MiB/s. The restarted node has no lookups of its own, so it refills with its
longest target, and that queue is in the shared store. Shorter targets are in the same patch. They were not adopted, since a store whose large reads are slow would then get one
at a time, and their one run was cut off before it printed its latencies.

## The peaks

[Another entry](earlier-figures.md#tiers) has the table. Two attempts ran several clusters side by side on a machine that ran nothing else, and were spoilt by its one disk:
with five clusters, writes missed 50 ms even with everything in memory. The second had three, with 8 cores each, at size 4, in steps of 15 s.

| Workload | Step | Traversals' p99 | Writes' p99 |
|---|---|---|---|
| `recent` in memory, on three nodes and on four | 17,000 | 31, 34 | 42, 45 |
| The same with a window of 12% | 17,000 | 32 | 49 |
| `churn` | 9,000 and 11,000 | 41, 40 | 60, 60 |
| `churn` with a window of 12% | 7,500 | 34 | 52 |
| `fraud` in memory | 18,000, the last step | 27 | 33 |

Cold `fraud` held no step there, but its steps fell in a run from which the host withheld 141 s, and the other two clusters failed their first steps too. Both `churn` runs shared the
disk with a storm, and predate the change that lets writes outlive an expiry's cutoff.

So five runs were made in turn on six cores of a busy machine, load included, at size 2, in steps of 12 s. The last three have that change.

| Workload | Highest step held | The next steps: traversals' p99, writes' p99 |
|---|---|---|
| `fraud` in memory, and cold | 9,000, and 3,200 | Cold: 58, 47 at 4,000; 75, 45 at 5,600 |
| `recent` in memory | 11,500 | |
| `recent` at 15% on four nodes, with no moves or builds | 5,500 | 52, 61 at 7,000; 53, 62 at 8,500 |
| `churn` | None | 39, 53 at 4,000; 58, 68 at 5,000 |

I had taken moves and builds for the main cost. But half of the rate is gone without them, in a workload that hardly misses. Its storage nodes took 2.4 cores at 4,000 a
second, where three that hold everything took 1.9 at 7,000. A fourth node alone cost nothing in the first table. That leaves hops that go to each partition's primary, so that any
node's pause stops nearly every traversal, and a small memory's flushes. Those two were not measured apart, and are where the next attempt should start.

In a profile of `churn` at size 2 and 6,000 a second, 5.2 cores were busy. Index builds, flushes, merges, the disk cache and the blob service took 0.8 of them, which no cheaper
miss can reach, and misses themselves about 0.1. A hop also sent 1.7 requests, where three nodes that hold everything need one.
