# The window in memory: still a stack, but without the lists that nobody reads

Figures were measured on a 32-core Xeon virtual machine whose load average from other work was 45 to 110. So clusters were used for counts, and times come from
variants that ran side by side.

## The problem

A hop looks for a vertex in the window's segment and in every flush above it. The design had estimated 50 µs of a traversal for that, and
[an earlier profile](node-loops.md#is-it-the-stack-of-segments) far less, but nothing had been built. Runs on many machines also made 0.4 to 0.7 cold reads a traversal,
in a workload that is meant to stay in memory.

## What a read visits

Counters in the nodes, under `bench churn --size 2 --nodes 4` at 6,000 a second, after about two minutes of writes:

| A traversal makes | 4.7 requests and 11 lookups of lists |
|---|---|
| Young segments whose filter a lookup asks | 5.1 |
| Those that it opens | 2.1 |

The depth does not grow with a partition's size as I had feared. In the timer below, after flushes of two fifths of the window, it was 6.1 with 56,000 edges in a window and 6.5 with two million.
No cluster was counted after ten minutes: the one long run lost its counts.

## One lookup

[window-table.patch](window-table.patch), against 18ada371, has a timer and one hash table over all of a stack's young segments, which leads from a vertex's list straight to its records.
"Merged" folds every flush into the window before the reads, at no charge, so it is the ceiling for any layout with one list a vertex. The timer reads uniformly drawn vertices, and empties
the second-level cache after every 180.

| ns a vertex | 16 partitions of 56,000 edges, 3 vertices a request | 60 a request | 2 of two million, 3 a request |
|---|---|---|---|
| **The stack** | 1,724, 1,705 | 1,474, 1,457 | 1,874 |
| One table | 1,762, 2,055 | 1,468, 1,677 | 2,009 |
| Merged | 1,098, 1,195 | 853, 917 | 1,276 |

**The table gained nothing.** I had expected about 300 ns. It seems that the filters' misses already overlap, and that what costs is opening several records and chunks in place of one.
It also took 403 KB for each small partition, and 4 ms to build.

**Merging could gain 600 ns a vertex, or 7 µs of a traversal's 294.** It would have to be paid for by rewriting, and even [a short stack](node-loops.md#is-it-the-stack-of-segments) cost more than it saved.

Two small things in the timer's profile were kept. They ran together, beside the unchanged store, three times and on a yet busier machine. One touches only reads, and the other only writes.

| ns | Before | After |
|---|---|---|
| A vertex, when expiry is not tested where the hop's own bound on time implies it | 2,717, 2,869, 2,981 | 2,641, 2,597, 2,787 |
| A written half, when its shape is first compared with the last one's | 930, 912, 966 | 887, 883, 916 |

Sending a read's description once was not built either. In a node's profile at 22,000 a second on quiet cores, decoding descriptions took about 2 µs of a traversal. A description holds the
query's parameters, so in most workloads few would repeat.

## Which reads go cold

The same cluster, in its last 30 s:

| For each traversal | |
|---|---|
| Old edges, for hops with no bound on time: mostly the 1% of traversals that read the whole history | 0.25 |
| Old edges, for hops with a filter, such as deletes and that 1%'s 180 days | 0.05 |
| Rows and key pages | 0.02 |
| A primary's window or flushes | 0 |
| A standby's, for hedges | 0.03, and 0.24 in the 30 s before |

So apart from hedges, no read went cold that should not. That is near enough to 0.4 to 0.7 to suggest the same causes on many machines, where they were not counted.

## A window that does not fit

With `--window-percent 12`, a third of the windows had no room, and every hop into them went to the disk. But incoming transfers, which take about a third of a window, had 2.4% of the lookups.
Each edge is stored at both ends, and most workloads follow most types in one direction.

So a node now samples its lookups by type and direction (`ListHeat`). A window that does not fit keeps copies of its records without the lists that are cold for their size (`PartialCopy`), and gives up
whole segments only after that. No stored format changed. One run of each, at size 2 and 2,000 a second, after about 90 s:

| | Whole segments or none | Partly resident |
|---|---|---|
| Windows with nothing in memory | 32% | 1% |
| A traversal's cold reads of a primary's window and flushes | 1.4 | 0.12 |
| All of its cold reads at primaries | 1.8 | 0.46 |

CPU and latency could not be compared: the second run had the busier machine, and was the worse in both. No peak was measured. Flushes were still only 5% of the windows. As they grow
to their usual 40%, the lists that are read will no longer all fit either, by arithmetic, so this moves the limit from about 5% of the edges to 8%.

| Choice | Why |
|---|---|
| Not [a segment for each list](packed-cache.md#a-layout-that-keeps-a-hops-bytes-together) | It stores keys and filters several times, for everyone, and lost for cold reads |
| Not [a larger cache](packed-cache.md#a-window-that-does-not-fit) | It lost too. It must miss each list once, and again after every merge |
| A copy is made slab by slab | A whole segment may be many times the room that was found for its copy |
| Long lists' pages are left to the cache | They are addressed by their place in the object. Reads of them count against the gain, so a workload of hubs keeps whole segments |
| Heat is counted on a read's first attempt | I first reused the sample of one attempt in sixteen. Reads that each take two attempts in turn would then never be counted |

A merge reads a partly resident segment from the disk cache, as it does one that is not resident.
