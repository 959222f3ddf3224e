# The segment format and the read path

Every figure here was measured, unless it is marked as coming with the design. The machine was an AMD EPYC virtual machine with 1 MB of
L2 a core and one L3 for 32 cores, and the other cores were heavily loaded throughout. Times that depend on memory varied by up to 2x
between runs, so only large differences mean anything.

## The problem

One format has to serve four things that pull apart:

- A traversal looks up about 170 vertices, each in a different partition, and most lists have under 15 edges.
- A transfer's two halves hold about 21 bytes of information, plus an id in each (figure from the design). The aim was 30 with vertices.
- A cold lookup should be one small ranged read.
- A list of 50 million edges needs its degree, its newest edges, a time window and one far end, each without a scan, and must merge in
  bounded memory.

## Short lists: where the column bounds live

Bit-packing needs a minimum and a width for each column. At 15 rows, writing them down costs a good part of what packing saves.
`keystone bench list-encoding`, on one partition's outgoing transfers:

| Bounds are | Bytes a half |
|---|---|
| In each list | 17.3, before checksums and the footer |
| In a dictionary in the footer, counting from zero in half-bytes | 15.5 |
| In a dictionary, learned from the data | 14.6 |

The writer streams, so it cannot look at all the data first. It widens the current shape whenever a list does not fit, and rounds bounds
to powers of two, so it settles after a few lists. One outlier would widen every later list, so a list that would waste more than a
frame's size gets its own frame. The whole graph takes 27.4 bytes an edge.

Flushed segments use the second row, though it is larger. Each covers its own few seconds of times and ids, so learned shapes differ
in every segment, and each is one more cache miss. I did not measure this change apart from the next. Counting from zero, all partitions share a few.

## Heap arrays, not native memory

The design called for segments off the heap. They are byte arrays of 512 KB. `keystone bench off-heap`:

| | Byte array | `MemorySegment` in a shared arena |
|---|---|---|
| Unpack 45 values, cached | 23 ns | 23 ns |
| The same at a random place in 512 MB | 423 ns | 510 ns |
| With `-XX:+UseTransparentHugePages`, which covers only the heap | 260 ns | 460 ns |
| Freeing one | Nothing to do | 78 to 92 µs, in a process with no other busy thread |

I chose before measuring, and for safety more than speed. Readers take no lock, so native memory needs either a handshake with every
thread for each free or a scheme of epochs, where a bug is a crash or a wrong answer. An evicted array just stays alive for whoever
holds it. The collector never scans inside one. The price is that the heap must be sized for the data, and that new segments are copied
until they are tenured. The gain from huge pages was not something I had counted on.

## The read path is cache misses

The aim was 40 µs for a traversal's lookups. It is missed. The first cluster profile showed about 175 µs in the read threads, network
included, and three fifths of that was in loads. Unpacking and filtering were about a tenth. A throwaway loop over one
array of 512 MB showed why (`keystone bench off-heap` has a like test):

| A random load | 4 KB pages | Huge pages |
|---|---|---|
| That waits for the one before | 512 ns | 183 ns |
| That can overlap with others | 25 ns | 11 ns |

My guess had been 100 ns, and that per-partition objects would stay cached. With 1,024 partitions they are a megabyte of cache lines, and
a lookup goes through about a dozen in a chain before it reaches its record.

| Step | Expand, ns a vertex, 50 to a message: as imported, and after 12 flushes |
|---|---|
| Two prefetch passes, slots and then records | 696, 2,022 |
| With huge pages | 564, 1,327 |
| A pass for each link or two of the chain | 429, 1,246 |
| Two segments a partition, not four; shared shapes | 409, 787 |

The first three rows were run on shared cores, the last on reserved ones. In the cluster, at 16,000 traversals a second with writes, the
read threads then took about 146 µs a traversal under a profiler, and half of it was still in the loads that fill the cache. What is
left to try: one flat object for each partition in place of the chain, touching only the wanted list's lines, and keeping each
partition on one reader's core.

## Fewer segments, more writing

Tiered merging alone left four segments a partition after 12 flushes, and an expansion cost twice what it did with one. Lookups
outnumber new edges more than 200 to 1, so a flush now folds into the previous flush while that is small.

| | Segments | Written for each new edge | Processor time for each |
|---|---|---|---|
| Tiers alone | 4 | 109 bytes | 3.7 to 4.7 µs |
| Folding | 2 | 256 bytes | 4.9 µs |

It also makes one object where a flush and a merge made two. Large flushes are not folded, so partitions of gigabytes keep the tiers.

## Long lists: grouped by id, sorted by time within a group

These were reasoned out, and only the last was built.

| Order | Why not |
|---|---|
| By time | A tombstone does not know its row's place, so reading or merging a list that is being deleted needs all 50 million tombstones in memory |
| By id | Bounded, but an import's ids say nothing of time, so "newest 100" is a scan |
| Groups of ids, time within | A time query visits every group: about 400 for 50 million edges |

Ids never change, so a range of ids is a unit of work that means the same in every segment, on every replica, before and after a merge.
That gave more than bounded merges. The design let a broken stream resume only on the same manifest; here a cursor is an id, and holds
anywhere. The importer also needs no sort by time.

The reader does not know how many rows a range will yield. It tries everything, gives up when that is too much, and then adapts the
width. My first version narrowed the range whenever it took too much work. But a group is sorted by time, so a sliver of its ids costs
as much as all of them; the range shrank to two ids and crawled across a gap of 2^40. The model test ran out of memory on it, and the
simulator reported reads that never ended. Now only rows can narrow a range to less than a group.

## The cache

The first cache was Caffeine, holding whole vertex records. It was replaced for three reasons. Its admission is partly random, and cold
runs of the simulator did not replay. I estimate 160 bytes of overhead an entry, where a vertex's row is about 25. And a record
includes lists that no query reads. The cache now keeps single lists, ranked by uses for each byte. Its hit rate was not compared with
Caffeine's.

Without locality the cache is not enough. `fraud` at size 1 with `--memory 64m` and the disk cache, on 6 server cores, missed its p99 at
1,000 traversals a second (340 ms, with the profiler attached and the compiler still busy). The storage nodes spent 2.5 ms a traversal.
Three tenths of one node's samples were in the threads that read the disk, a system call for each missed list, and a quarter were in the
read thread, much of it waking and being woken. Submitting a round's disk reads together was [built later](cheap-misses.md).

## Holes in the protocol's prose

- An import is attached at a version above the snapshot, so a segment can be newer than a change in memory. A vertex deleted at version 5
  and imported again at 6 must exist. Changes therefore apply only if they are later than the segment that holds the row.
- When a merge splits recent from old edges, tombstones go in the upper part. A row that replaces an older one must go there too, however
  old its time, or its own tombstone hides it.
- Bounds may skip a segment's rows but not its tombstones (R7). A degree, which subtracts tombstones from counts, may not skip the rows
  either, or it subtracts for edges that it never counted.

## Does the model test notice?

`StoreModelTest` checks random histories against plain maps. I broke eight things, one at a time:

| Broken | Seeds that failed, of 80 |
|---|---|
| Bounds skip a segment's tombstones | 16 |
| Shared writes apply in the order prepared | 21 |
| A replacing row goes in the old part | 37 |
| Changes apply over a newer import | 14 |
| A merge keeps a tombstone that met its row | 7 |
| A limit's cutoff is one row short | 51 |
| A shared write ignores a pending exclusive one | 47 |
| A degree skips a segment by its bounds | 0; `LongListTest` now has the case |

## The layout as built

| Part | Holds | Class |
|---|---|---|
| Block, up to 4 KB as a rule | Vertex records, in order of hash. Only a block of one record crosses a page of the disk cache | `VertexRecord`, `BlockWriter` |
| Record | One vertex's row and its lists of edges, by direction and type | `VertexRecord` |
| Chunk, up to 512 rows | Bit-packed columns. Integers, floats and booleans are packed; other values, and columns of mixed type, go in a heap | `Chunk`, `Shape` |
| Long list, over 4,096 edges | Pages of its own, in groups of 131,072 edges | `LongList`, `GroupDirectory` |
| Key pages | Each label's keys, up to 512 to a page, which tell whether a vertex exists without reading its record. Flushes have none | `KeyPages`, `TextKeys` |
| Footer | Where each block and key page starts, a Bloom filter, the shared column shapes, each list type's bounds, and in an old segment, *pair filters*, which tell that two vertices have no edge of some type | `SegmentFooter`, `BlockIndex`, `PairFilters` |

While a segment's footer is in memory, any of its vertices is one ranged read away. Every page has a CRC32C. If a page is damaged, or its
object is missing, the node refuses the read and the proxy asks another replica.

A newer segment hides a row of an older one with a new row or a tombstone. An edge's tombstone hides exactly one half, so a vertex's degree
is its lists' counts minus its tombstones.

The memory table has one writer, and readers take no lock. A pending transaction is an entry without a version.
[Conflicts](../docs/protocol/writes.md#conflicts) are checked against this table alone.

A long list is read as follows.

| Operation | Reads |
|---|---|
| Degree, with at most a filter on the far label | The vertex's record alone |
| The newest *n* edges, or a narrow time range | A chunk or two of each group that can match |
| Finding, merging or deleting an edge between two vertices | One bucket of each group's index of far ends, then the chunks that it names |
| Everything | About 16,000 edges for each reply |
| Adding an edge | Nothing |

A reply's cursor is an edge id or a vertex hash, so it stays valid through flushes and merges, and on any replica.

- A footer takes about 0.3% of its segment, 10 bits a vertex, and up to 1% more for pair filters. It is evicted and fetched whole, so with
  memory for under about 4% of the data, some reads take two rounds.
- Pair filters take 7 bits an edge, and cover the outgoing lists of as many of the rarest types as fit. A `MERGE` of a commoner type reads
  the list.

`keystone bench store` times one store's reads, writes and merges.

## Measurements of release 0.1.0

`keystone bench store` loads the `fraud` graph at size 1 into one store of 1,024 partitions, and reads uniformly drawn accounts on one
thread. An expansion reads an account's 15 transfers and returns those of the last 180 days. The figures are processor time, the median
of five passes, on an otherwise idle 8-core virtual machine, with
`KEYSTONE_JAVA_OPTIONS='-Xmx5g -XX:+UseG1GC -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages'`.

| ns for each vertex | Expand, 50 to a message | Fetch, 50 | Expand, 4 | Fetch, 4 |
|---|---|---|---|---|
| As imported | 366 | 175 | 465 | 225 |
| With 250,000 unflushed edges | 444 | 169 | 582 | 227 |
| After 12 such flushes, and as many unflushed | 725 | 321 | 913 | 377 |

| For each edge, both halves | |
|---|---|
| Stored after `keystone import`, vertices included (`keystone bench fraud`) | 27.4 bytes |
| To check, prepare and commit in one store | 1.0 µs |
| Flushes and merges, over 13 flushes | 5.2 µs and 256 bytes written |

With `--memory 64m` and 480 MiB stored on each node, after an overloaded `fraud` run, a node's live heap was 75 MiB. Its resident set had
peaked at 1.5 GiB, because the collector uses all of the heap that it is given: 1.5 times the budget plus 1 GiB.
