# The steady state, and the write side of cold data

All figures were measured, on AMD EPYC virtual machines. Counts come from a machine that was busy with other work, so its latencies are left out.

## The soak

Nothing had run for longer than a few minutes, or past the loaded history. `churn` cannot simply be left on: its writes go to a tenth of the accounts, which
after a year would hold ten times as many edges each, and a whole-history traversal would grow a thousandfold. In `bench soak` the active tenth moves through
the accounts once a year. The price is smaller traversals, since an account is new to the window for half of its turn.

It is one run, checked afterwards. Rounds of a minute would bound the benchmark's memory, but the pauses between them would let flushes catch up.

Resident memory shows no leak, since garbage fills any heap. So the soak forces a collection in each period, and reads the class histogram. That misled us twice.
The serial collector leaves dead space in place and lists it as live, which looked like 50 MB of growth. And eight pinned versions for each partition looked like a leak
of manifests, when they belonged to transactions that were waiting.

The first soak, of 25 minutes at 3,000 traversals a second, found three defects.

| Seen | Cause | Cure |
|---|---|---|
| After 150 s, 70% of requests failed, to the end of the run. The servers were half idle | A write that found no room waited with its snapshot, and pending in its other partition. Both hold flushes back, so waiting writers kept the room full | It aborts, waits about 100 ms, and is replayed. In `FullRoomTest` a blob outage of 4 s had stopped all writes for good; now the backlog clears in 2 s |
| Each node gained 100 objects a second, at about 400 bytes each | One live copy keeps a file of the disk cache until the cache is full, and the file kept the handles of all its dead copies | They leave at once |
| Flushes were cut at pins all the time | `db.awaitIndex` is a transaction, so it held flushes back and then pinned its version. In `churn` one is always running | A first statement that has read nothing gives up its snapshot while it waits, and starts again afterwards |

The stall did not show with a backlog of 100 writers, which fits in the room at once. It took 800.

The log of that run looked healthy: cores, uploads and stored bytes were all flat, at a third of the load. Only the latencies at the end gave it away.

### The hour

It ran on `fc775a4`, with those three cures, on a machine of its own: size 0.1, 8 MiB a node, 4,480 traversals a second, which was 60% of a peak of 7,466. Every edge was replaced six times, beside 1,202 index builds.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Traversals' p99, ms | 10.9 | 6.6 | 6.2 | 34 | 40 | 36 |
| Writes' p99, ms | 24 | 16 | 15 | 64 | 70 | 63 |
| Cores | 4.53 | 4.12 | 3.97 | 5.21 | 5.24 | 5.24 |
| Live heaps, MB | 339 | 339 | 339 | 343 | 345 | 343 |
| Resident, MB | 5,828 | 5,940 | 6,090 | 6,275 | 6,318 | 6,337 |
| Stored, MB | 100 | 101 | 103 | 102 | 102 | 102 |
| Uploads, MB/s | 1.30 | 1.32 | 1.33 | 1.32 | 1.32 | 1.32 |

No request failed, none of 16 million answers was wrong, and the audit found 1,786,207 halves in each direction. A traversal met 21 vertices and 83 edges, well under `churn`'s size.

The soak failed on p99 and CPU. Both rose within the 31st minute and stayed level, and from then on a node was benched about every 12 s.

The likely cause is the shared host, and not the cluster's age. Minutes later we ran `churn` at the same rate on that machine, for three spells of up to 20 s each. The aged cluster took 5.2 to 5.4 cores, with a
traversals' p99 of 22 to 29 ms. A new one, after 90 s of warm-up, was no better: 5.4 to 5.5 cores and 41 to 79 ms. Before the hour, a new cluster there had held 4,500 a second at 17 ms, and 11,205 in a probe.
That is no proof, and the soak should be repeated on a host whose speed is steady.

**The second hour** ran the same command on 96d5e9e0, with other load cores, on a 32-core machine whose other cores ran tests. The peak there was only 2,711, so the
rate was 1,627 and every edge was replaced 2.2 times, beside 928 index builds. That machine is slower for this work: on an idle one like it,
[271d43c0 and the fixed code](cost-of-fixes.md#beside-flushes-moves-and-index-builds) both take about five cores at 3,000.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Traversals' p99, ms | 32 | 23 | 22 | 17 | 18 | 16 |
| Writes' p99, ms | 57 | 38 | 36 | 27 | 30 | 27 |
| Cores | 4.19 | 4.15 | 4.37 | 4.29 | 4.35 | 4.22 |
| Live heaps, MB | 337 | 343 | 343 | 345 | 346 | 348 |
| Resident, MB | 6,287 | 6,430 | 6,585 | 6,615 | 6,625 | 6,645 |
| Stored, MB | 80 | 82 | 82 | 83 | 83 | 84 |

It was steady. No request failed, none of 6.9 million answers was wrong, and the audit found 1,777,164 halves in each direction. The slowest write took 1.3 s.

Resident memory rose as in the first hour: by 300 MB in the first half, and by 60 in the second. Live heaps rose by 11 MB. That fits heaps and code that are still
being touched for the first time, but an hour cannot rule out a slow leak, and the cause was not traced.

## Fewer, larger flushes

A flush is the room for unflushed writes, over the number of copies and the size of a write. We expected the rule for choosing flushes to be the large gain. It was the smallest.

| In `FlushSizeTest`, each row with those above it | Writes a flush | Room in use: mean, most |
|---|---|---|
| Before: past half of the room, every log above the mean; and a hand that went round ahead of that | 48.6 | 36%, 52% |
| Logs counted at their real size, and arrays that grow by a quarter instead of a half | 55.6 | 35%, 52% |
| Only as many of the longest logs as the excess needs, and no hand | 57.8 | 36%, 40% |

The hand had already made a sawtooth, in which a flush is nearly twice the mean. What the new rule gains is evenness, so nine sixteenths of the room can be lent to the
store where three eighths were.

Most objects were not segments at all. Each flush also wrote a file of a few hundred bytes for each index, one after another, and other replicas fetched them. Up to 2 KiB of
them now ride in the manifest. Putting them inside the segment's object would serve any size, but an index is built from the finished segment, and the caches, backups and
garbage all go by objects. Large flushes are rare enough not to need it.

| `churn --size 2 --no-disk-cache --rate 3000`, one run each, 36 MB a node | Before | With all of this entry |
|---|---|---|
| PUTs for 1,000 writes | 27.6 | 6.3 |
| Flushes a second | 9.6 | 4.9 |
| Footers | 6.4 MB | 5.2 MB |
| Room that is not lent | 5.7 MB | 4.0 MB |
| Those two, of the memory | 33% | 25% |

The rest of the fall in flushes is probably owed to `db.awaitIndex`, which had kept the last two seconds of writes out of every flush.

| Not built | By arithmetic |
|---|---|
| A shorter header for an entry of the memory table | 8 to 12 of about 190 bytes for half an edge. The transaction's id cannot share the version's place, since readers take no lock |
| No memory table on the third copy | A fifth, for a replay on the core loop whenever that copy is read |
| Small flushes kept in the manifest until seven can be uploaded as one | Objects seven times as large, for twice the memory and 2.5 times the log |
| The log on disk alone | Nearly half, but joins, cuts and truncation would all wait for the disk |

**Windows in step.** All partitions are loaded together and fill at one rate, so all reached 1.75 times their window at once. Each now draws its limit afresh, from 0.38 to 1.13 windows.
`bench merge-policies` then uploads an edge 7.9 times, against 8.0. One partition peaks at 48 bytes for each edge of its window, against 40, and by arithmetic a node stays near 32.

## What waits for the blob store

We counted every round of cold reads by its kind, with [count-misses.patch](count-misses.patch). These are 40 s of the runs above, with 90,000 writes.

| Rounds | Before | After | |
|---|---|---|---|
| A write's check of a vertex, for a key page | 5,984 | 1,040 | What is left follows moves and merges, whose key pages start cold |
| A delete's search for an old edge | 3,174 | 3,006 | |
| A hop or a check in a served window that was not resident | about 33,000 | under 100 | The run before also had six benchings, which add to this |
| A whole-history hop, on a standby that lacked footers | about 1,200 | about 60 | |

**Key pages** were meant to compete in the cache, and lost. The cache goes by uses for each byte, so a page of 1.8 KB needed 18 uses to outrank a list that was read once. That is
right for the number of misses, and wrong for their cost: a write has a deadline, and a whole-history query has none. Pages that a write has asked for now come after the served windows in
the plan, and before anything of a standby's. Keys in the footer would never miss, but a slice whose edges have expired is nearly all rows, and its footer would be a quarter of it.

**Footers.** A hop in the window needed each old slice's whole footer, only to read its time bounds. Those bounds now outlast the footer, so a successor spends its room on windows.

**String keys** got pages too, sorted and prefix-coded within a range of hashes. For 5,000 keys like `account-00001234` they take 4.1 bytes each, and checking 500 takes 19 reads instead
of 501. A random UUID would take its full 36. A hash would be shorter, but not exact.

**Deleting an old edge** still reads one block, and we found no way round it. The statement reports how many edges it deleted, and the tombstone needs the edge's id. Anything that could
answer both from memory holds each edge's ends, time and id, which is most of the graph. A tombstone that names a condition instead could not be counted, and degrees subtract tombstones.

## The peak with no disk cache

The first search had four clusters side by side on one 32-core machine, each with 6 cores for its servers and its files in memory, at size 6. `LOOKUP_COPIES` in the patch sets how often a lookup is sent.

| | Peak | p99: traversals, writes, deletes | Benchings |
|---|---|---|---|
| `recent` in memory | 8,484 | 22, 31 ms | 4 |
| `churn`, 3 copies | 1,983 | 31, 48, 63 ms | 12 |
| 4 copies | 2,358 | 24, 42, 56 ms | 15 |
| 6 copies | 1,429 | 7, 26, 34 ms | 20 |

That is 23%, and says little about the copies, which stay at three. The servers took five cores even at 1,500 a second, probably because nine JVMs were still compiling after 75 s of warm-up, and the host
withheld a twentieth of the time. Most steps failed by a p99 of 100 to 500 ms, with refusals. In local runs each such spell came with a benching: the node's primaries go to successors that have room for a
third of their windows at most, and no disk to hold the rest.

The second search was on `d5843e5`, at size 4, with a warm-up of 165 s and a real disk. Two 8-core machines each ran both searches in turn, with 6 cores for the servers.

| | `recent` in memory | `churn`, no disk cache | Share | Benchings in `churn` |
|---|---|---|---|---|
| First machine | 15,953 | 6,334, with p99s of 30 and 47 ms | 40% | 9 |
| Second | A probe held 18,260, but runs failed all the way down to 9,932. We did not find why | 5,723, with 20 and 42 ms | | 6 |

The aim was 60%. At that peak the servers use 5.3 of the 6 cores, or 843 µs a traversal against 328, so even with no wait for blobs the share could rise little. The steps above it failed on the writes' p99, or in
spells with refusals. Two things are left to try: not benching a node whose successors are cold, and an index build that does not download every edge to reach the rows, which took 40 MB/s of the cap of 100 MiB/s.
