# Tiers, and surviving a storm of cold reads

## The problem

Vertices are spread by hash, so every traversal touches cold partitions, and a restart or a hot spot
asks for all of them at once. Loading a partition to read one vertex cannot work. What is left to
decide is what memory should hold, and who gets the bandwidth when there is not enough.

## What to cache

The design came with a simulation that favoured single lists. `keystone bench tier-designs --size
0.3` repeats it with the real store, segments and scheduler, on a simulated clock: one node, memory
for 15%, 25 ms median and 120 ms p99, 100 MiB/s, and ten three-hop traversals a second from uniformly
drawn accounts, of about 215 lookups each. The rivals get their footers for nothing.

| Memory holds | Answered | p50 | p99 | GETs a traversal | KiB a traversal |
|---|---|---|---|---|---|
| Single lists | all | 170 ms | 345 ms | 101 | 382 |
| 16 KiB blocks | all | 237 ms | 807 ms | 183 | 3,744 |
| Whole partitions (290 KB each) | 12%, the smallest | 551 ms | 963 ms | 20 | 5,942 |

Lists win, by ten times in bytes. But their hit rate is 53%, not the 86% that came with the design,
whose traffic was more skewed. And none comes near 50 ms: one miss in a hop costs the hop a blob
read, so a p99 of 50 ms needs 99% of traversals to miss nothing at all.

Later the scheduler came to keep the store's queue short, which costs whatever moves the most bytes.
On another seed, lists then took 98 GETs with a p99 of 315 ms. Blocks had 96% answered with a p99 of
831 ms, and whole partitions 2.3%.

## Making the recent window fit

The first run of `recent` at 15% refused about a third of its requests. Three things were wrong.

1. **A replica was preferred for each vertex.** That keeps three list caches apart, but it gives
   every replica a third of every partition's reads, so each wanted every recent segment. At size 1
   those are 25 MB, and a node had 11 MB for them after footers (5 MB) and unflushed writes (6 MB).
   Preferring a replica for each partition leaves a node 8 MB to hold. The price is that the other
   two replicas are cold when they take over.
2. **The ring query counted old edges.** It chooses its direction by degree, and asked for the degree
   without the time filter: 0.48 GETs a traversal, where the other three queries made none. It now
   counts inside a declared window.
3. **Misses starved their own cure.** A window that was not yet resident was loaded at background
   priority, behind the misses that its absence caused. On the large graph the warm-up refused over
   3,000 requests; with the window loaded at the priority of recovery, 38.

Traversals then held 50 ms with no disk cache, and writes did not: see below.

## Which replica, and whose footers

Footers were never evicted, and every replica had all of them: 3% of the graph, so memory grew with
the data. They are now evicted whole. A footer in two levels would make a miss cheaper, but would add
a round to reads at any budget, to help only budgets under about 4%; it was not built.

Evicting needs to know which footers matter, and heat says so too late: a copy that has just moved has
none. The preferred replica had been chosen by rendezvous hashing, under which removing a copy sends
its reads to one that nobody has warmed. That was why `churn` with no disk cache had a p99 of 155 ms at
1,000 traversals a second. Reading from the primary removes the case. Every node knows in advance that
it will be one, a move replaces it only with the copy that was just warmed, and flushes and merges run
where their inputs are resident.

Stray reads of standbys then caused three kinds of spike, each of which looked like something else.

| Seen | Cause | Cure |
|---|---|---|
| Traversals' p99 over 100 ms for a second, twice in 40 s | A pause made the primary suspect, and the reads sent elsewhere waited there for cold data | They are taken back when the primary answers. Suspecting later was tried first, and dropped: it made a real stop cost 90 ms in place of under 30 |
| A 30 ms stall failed 68 warm requests in a storm | The standbys fetched 130 KB footers for a third of the partitions, which is half a second of the cap | A standby with no copy on disk waits 100 ms before it fetches a footer. By then the read has usually been withdrawn |
| After a kill, 128 warm traversals were refused and the second's median was 243 ms | Each waiting read fetched and decoded the same footers from the disk | One fetch is shared. The median became 2.5 ms, with none refused |

Footers had also been chosen ahead of all bodies, so a standby's could push out a served window. And
a refusal for overload was repeated on both standbys, which are colder and share the same store.

## Writes that need cold data

In `recent` 22% of writes need something old, by the workload's shares: a tenth are a `MERGE`, a
twentieth delete a transfer, and a tenth of the rest name a dormant account. A write takes 10 ms
without that, and a quarter of blob reads take over 40 ms. So it is the blob store's tail, and the
choices are to read less often or to cut the tail.

| 16,000 traversals and 12,000 writes a second | Writes' p99 | `MERGE`'s median | GETs a traversal |
|---|---|---|---|
| A hedge after the 90th percentile (about 60 ms) | 90 ms | 38 ms | 0.24 (at 6,000) |
| Each lookup sent three times at once | 49 ms | 28 ms | 0.50 |
| And pair filters (at 18,000, on another machine) | 42 ms | 14 ms (at 25,000) | 0.29 (in `churn`) |

By arithmetic, not by trial, two copies leave 1.3% of writes over 50 ms and three leave 0.3%. Only
lookups of given vertices and edges are copied. The first hop of a cold traversal is as small, but in
a storm its later hops are refused, and its copies would have taken a quarter of the cap.

A filter of all pairs would take 3% of the graph, a fifth of the memory, and most of that for transfers,
which are only ever looked for where they exist. Filters that load on demand would need their own
residency, since by uses for each byte a page of filter loses to any row. So they sit in the footer,
within 1% of the segment, rarest types first. Caching active accounts' old lists would need no format,
but at 1,200 merges a second over 810,000 accounts it would take a quarter of an hour to warm.

An exact set of keys, at about 3 bytes a vertex, would spare the reads of dormant accounts too. It was
not built, but [pages of keys](cheap-misses.md#writes-that-need-nothing-cold) later did the same job.

## The scheduler

**Finding the bandwidth.** A fixed share of a known cap wastes two thirds of it when only one of three
nodes is cold, and a real store does not say what its cap is. Instead the bytes in flight may be a
floor plus what arrived in the last target latency. That grows while the store is faster than the
target, and stops when its queue reaches the target. In a storm three nodes together used 99% of a
cap that none was told.

The target was first a constant 250 ms, which opens the window quickly. In a storm it became every
read's latency: a `MERGE` took 1.8 s at the median, and waiting writes used up the clients'
connections. Under overload the target now falls to one and a half idle round trips.

That still left half a round trip of queue in the store, 26 ms with the floors, which no lookup can
afford. By Little's law a window of a floor plus one target's deliveries settles where latency is the
target plus floor / rate. So a target just under the idle mean, 0.92 of it, leaves a queue of about 3 ms
and still fills the link. It needs the idle mean to within a millisecond or two, hence 256 samples.
Three more things were wrong with it.

- The floor alone held a node to 25 MB/s on any link, which the block cache's row above gave away. It
  now grows while latency shows no queue: 88 of 105 MB/s in simulated time.
- A node that starts in a storm never sees an idle store. It takes its first 256 reads under the
  narrowest window as idle.
- Bursts short of an overload, and a node whose own queue had emptied, used the long target and took
  writes to 61 ms. While lookups are frequent, other queries now keep the short one.

**Whom to refuse.** A traversal needs about 150 reads, so refusing reads at random would waste nearly
all the bandwidth on traversals that then fail. Reads go earliest deadline first, and the newest
queries are refused whole. That needed a change in the proxy, which had given every hop a fresh
deadline, so that a query's last hop looked as new as another's first. Lookups go ahead of all,
since they are mostly writes and warm queries.

| Storm, with no disk cache | Warm p50 | Warm requests failed | Slowest cold answer |
|---|---|---|---|
| Size 1, on a busy machine: one replica a partition, oldest query first | 623 ms | 5,622 | 13.7 s |
| The same, with the ring fixed and small reads first | 320 ms | 5,804 | 14.3 s |
| Large graph and twice the cap, on a quiet machine: and the short target | 5 ms | 231 | 1.8 s |
| The same, with windows loaded first | 4 ms | 0 | 2.5 s |

The graph and the machine changed between the second and third rows, so the short target does not
deserve all of that step.

The share of the cap that went to answered queries was first estimated from the vertices that they
met. That gave 88%, and then 102%, because the cache hits more often in a storm than in the calm run
that set the rate. Proxies now count the ranges fetched for queries that did not fail: 76 to 81%.

**Hedging** after the 90th percentile brings the p99 of a single read from 120 ms to under 100 ms,
for at most 15% more requests, in `BlobSchedulerTest`'s simulated time.

## The disk cache

One file for each object would let the file system free space, but 16,384 partitions would need tens
of thousands of open files. So blocks are appended to about 512 region files, which are freed whole:
first those that are mostly dead, then the least read. Nothing is synced. Each page's checksum
covers its file's id and its position, so whatever a power loss leaves is either right or ignored.
Only this design was built.

It bypasses the page cache so that the memory budget is honest. At first each read was a blocking call
on one of 16 threads, with no order and no refusal. `fraud` held 400 traversals a second, and offered
1,500 it answered 234: slow reads were hedged and cancelled, and the disk carried them out all the same.

What the disk itself can do was measured with a small C program, for a second each, on the same kind
of virtual machine:

| Random direct reads | A second | Processor time each |
|---|---|---|
| 4 KiB, 16 threads | 101,000 | 15 µs |
| 4 KiB, 128 threads | 96,000 | 16 µs |
| 4 KiB, `io_submit`, 128 deep | 216,000 | 2.2 µs |
| 8 KiB, `io_submit`, 128 deep | 152,000 | 4.3 µs |

A block nearly always straddles two of the cache's pages, so the last row is ours. io_uring was passed
over because container runtimes forbid it by default. Neither Netty nor the JDK submits file reads in
batches, so the few system calls are made directly.

| `fraud` at size 4, memory for 15% | Disk reads a traversal | Held | Limit |
|---|---|---|---|
| Blocking threads (size 1, fixed rate) | about 100, estimated | 400/s | Collapsed at 1,500 |
| Batches, ordered and shed; footers off the standbys | 50 | under 2,000/s | The processor, after too short a warm-up |
| The same, warmed up, with the cache of single values | 35 | 4,600/s | The disk, by its rate of reads; offered 10,000 it answered 6,000 |
| And rows cached by block | 9.5 | 8,100/s | The processor |

Counting misses by kind showed that 57% were rows: a traversal reads `flagged` from 120 accounts, and a
13-byte row took 74 bytes of cache. I had planned a packed cache of small records, with its own locks
and eviction. Caching a block's rows as one entry does the same with neither, brings in a row's
neighbours on each miss, and lets every account's row fit.

That is a quarter of the rate in memory, against a goal of 70%. At the goal the disk would have to make
215,000 reads of 8 KiB a second, which is more than it can with nothing else running. The processor
gives out first. A hop that one node could answer now goes to three, a cold hop is run twice, and in a
profile of a storage node the disk's threads took 39% and the read loops 36%. Reads come a few to a
batch, so each costs several times the 4.3 µs above. 
A second attempt on that gap measured each idea's ceiling first.

| Idea | Measured | Outcome |
|---|---|---|
| Blocks aligned to the cache's pages | The disk makes 192,000 to 214,000 reads of 4 KiB a second, and 154,000 to 172,000 of 8 KiB | At most a quarter more, for a new segment format. [Built later](cheap-misses.md) |
| Smaller pages in the cache, so that a block takes 5 KiB | 135,000 to 141,000: unaligned reads are slower than larger ones | Not built |
| Resuming a hop at its first miss | Second attempts are 9% of a node's time, which bounds the gain | [Built later](packed-cache.md) |
| Prefetching cached rows, guessing their block, and skipping the filter | Rows fell from 12% of a node's profile to 6%. The cluster took 948 µs a traversal against 950, and the peak was 3,500 both ways | Built, and dropped |

The time that was saved probably went to waking more often. A node's profile is flat: 41% in the read loop, 25% in the
disk's thread, of which half is the kernel, and 16% for writes. A traversal missed 16 times in these
runs, so 70% of the rate in memory would be all that the disk can do. What might still pay is to submit
reads from the read loop itself, which would spare two hand-offs for each hop. [That and aligned blocks were built later](cheap-misses.md), and did pay.

## Churn

The goal was 70% of the quiet rate in memory, and `churn` holds 47% with the disk cache ([the figures](#measurements-of-release-010)). At 15,000
traversals a second a node's profile is flat: 39% in the read loop, 27% for writes and replication, 13% for the disk cache, 6% each for blob
requests and for flushes and merges, and 5% for the log. Moves and the index build are no peak in it. The rest of the gap is the
fourth node, hops that go to every node, and the blob service on the same cores. With no disk cache, writes stay at 50 to 58 ms from 10,000 to 18,000
a second. I guessed that the cap was the cause, since the runs were close to it, but four times the cap changed nothing.

Earlier, besides the cold replicas above, two things failed.

- The window outgrew its share. Two minutes at 12,000 writes a second add a fifth to it, and a window
  that is 1% short of resident misses on half of its traversals. It may now take 95% of the budget, not
  85%, and goes ahead of segments that were just replaced. Past that, traversals read the disk cache,
  or are refused if there is none. [That once ended in a collapse](cold-collapse.md).
- The first second of each run had a median of 34 to 77 ms, which alone failed the minute. The index
  was created in the gap before the load began, so its build ran unpaced into the first requests. A node
  now counts as busy for 10 s after its last burst of reads.

## The rules as built

These are the rules after [cheaper misses](cheap-misses.md), [the packed cache](packed-cache.md) and [warm failovers](warm-failover.md).

### Memory

`--memory` is a node's budget for data, all of it on the Java heap.

**Unflushed writes** may take a quarter of the budget, up to 512 MiB. Flushes keep about three eighths of that room in use, and
nine sixteenths are lent to the caches. If flushes cannot keep up, as when the blob store is down, a team's writes wait once it has [its share](../docs/teams.md#when-teams-compete)
of the room on any replica, or of the 128 MiB that a partition's log may take. After 20 s they fail with a retryable error. Reads carry on.

**A property cache** takes 1/32 of the budget, up to 256 MiB. It serves reads of up to four numbers or booleans from four or more vertices
with integer keys.

**The rest** holds footers, *resident* (wholly loaded) segments, and a cache of single lists and pages. Each percentage below is a ceiling
on everything chosen so far.

| How much of the node's data fits | Footers | Resident segments | Cache |
|---|---|---|---|
| All, within 85% of this memory | All | All | Nothing |
| At least 60% | Up to 50% | The hottest partitions, up to 85% | The rest |
| Less | Up to 50%, or 10% for a standby | Recent windows, and then up to 15% for key pages that writes use, up to 95%. Pinned partitions, up to 85%. Other flushes, up to 60% | What has the most uses for each byte |

A *standby* is a copy that [reads do not normally go to](../docs/tiers.md). Memory goes to copies in this order, and among windows and flushes to
the smallest first:

1. Pinned partitions.
2. Copies that this node serves.
3. Standbys that are being read anyway.
4. Standbys that are next in line to serve, up to 85%. Their windows go ahead of their old segments' footers.
5. Other standbys, and segments that only a [long read](../docs/protocol/reads.md#long-reads) still needs.

A node saves each partition's heat every 15 s, and uses it after a restart. A cached list takes about 16 bytes beside its own. A read
that misses fetches everything that it lacks in one round, and then resumes at the vertices that missed. It holds what it fetched until it
ends, so it finishes however small the cache is. A scan reads up to 8 MB ahead, and caches nothing.

Outside the budget, waiting reads may hold 256 MiB of fetched data, past which cold reads are refused with a retryable error. A job holds
about 2 MB of each cold input (6 MB inside a long list), 16 MB of each output, and one group of a long list from each input.

### Standbys and the disk

| Tier | Holds | Chosen by |
|---|---|---|
| Resident | Whole segments, and a cache of single lists, in memory | Heat, pins and the recent window, [within `--memory`](../docs/storage.md#memory) |
| On disk | Blocks of 256 KiB, filled in the background, within `--disk-cache` | First the recent windows of the partitions that the node serves or is next in line for, which evict anything else. Then the rest of those that it serves, then its standbys if they all fit. Blocks that reads keep missing evict the least read |
| On demand | Only the segments' footers, while there is room for them | |

Once any node's data does not all fit in memory, proxies send each partition's reads to its primary, so that three nodes do not cache the
same data. The other two replicas are *standbys*. The one that is next in line keeps the recent window and all key pages on its disk, and
the window in memory if it has room. A move or a planned hand-over waits until the new copy is warm.

If a primary is [late or slow](../docs/protocol/slow-peers.md#late-and-slow), its reads go to that standby. They may be cold there, so each proxy thread
asks standbys for only 64 vertices at a time. That limit doubles every 50 ms while the trouble lasts, and a broken connection lifts it. If
the standby sets a read aside and has not answered 6 ms later, the primary is asked too.

Most writes need no cold data either, thanks to [pair filters and key pages](../docs/storage.md#segments). Deleting an old edge takes one
cold read, which finds its id and whether it exists.

The cache is in `cache/` under the node's folder. It survives restarts, and can be deleted while the node is stopped. It bypasses the page
cache where the file system allows. Every 4 KiB page has a checksum, and a damaged page is read from the blob store instead. A miss fetches
only the bytes that were asked for, and four misses in one block fetch the whole block.

On Linux, each read loop submits small disk reads itself, with `io_submit`. Blocking threads handle reads of over 8 pages, reads that would
wait for a lock, and all reads on other systems.

| Priority | Submitted reads in flight, of 128 among the loops (at least 16 each) | Blocking threads |
|---|---|---|
| Lookups, as writes make, and hops inside a recent window | All | 8 |
| Other queries | Three quarters | 8 |
| Recovery and flushes | | 3 |
| Merges, index builds and filling the cache | | 2 |

Reads of the same pages share one request. Within a priority the oldest query goes first. Once a loop's queue is 32 times its limit in flight, its newest queries are refused with a
retryable error.

### Blob requests

All of a node's blob traffic passes through a scheduler, which has the same four priorities and starves none of them. Each endpoint has
its own queues.

| It | How |
|---|---|
| Shares and merges reads | Reads of one range share a request. Queued ranges within 4 KiB of each other merge, up to 1 MiB |
| Finds its share of the bandwidth | It limits the bytes in flight by what was recently delivered, so that in an overload requests wait on the node, where priorities apply. `storage --blob-share 5m` adds a fixed cap |
| Finishes what it starts | Older queries go first. Once a queue has lasted 300 ms, the newest are refused with a retryable error. Cancelled and overdue reads are never sent |
| Hedges | A query's read that is slower than nine in ten is sent again, for at most 15% more requests |
| Sends lookups three times | A lookup that lacks at most four blocks is sent three times at once, if a tenth of reads take over 25 ms and at most 96 lookups are in flight. The store charges for all three |
| Goes round a silent endpoint | A write that has waited 0.5 s prompts a probe of every endpoint. If one stays silent for 0.5 s while at least half answer, its writes fail, and their jobs start again. New objects take names that belong elsewhere until it answers |
| Backs off | A 503 or an outage is retried with growing pauses, for 2 s for a query and 30 s for anything else |

A missing, truncated or corrupt object gives an error, never a short answer. During an outage, cached data still answers, and writes carry
on until their [room in memory](../docs/storage.md#memory) is full.

## Measurements of release 0.1.0

These predate the disk's priorities and key pages. Each is one run, of 60 s unless stated, on an AMD EPYC virtual machine with a shared host, with three replicas and three writes for four traversals. All
nodes together have memory for 15% of one copy, and the blob store has a cap of 100 MiB/s. Every answer was checked, and none was wrong.
Figures in bold miss the target of 50 ms.

### Beside the rate in memory

The aim is 70% of the quiet rate with everything in memory. **No cold workload reaches it.**

| Size 6, all servers on 8 cores | Traversals a second | Of the peak in memory | Their p99 | Writes' p99 | GETs a traversal |
|---|---|---|---|---|---|
| `recent`, in memory, its peak | 32,000 | | 22 ms | 35 ms | |
| `recent`, no disk cache | 10,000 | 31% | 11 ms | 42 ms | 1.2 |
| | 13,000 | 41% | 22 ms | **50.2 ms** | 1.2 |
| | 18,000 | 56% | 25 ms | **54 ms** | 1.0 |
| The same with a cap of 400 MiB/s | 22,400 | 70% | **108 ms** | **125 ms** | 1.1 |
| `churn` | 15,000 | 47% | 24 ms | 38 ms | 0.05 |
| | 19,000 | 59% | **130 ms** | **149 ms** | 0.05 |
| `churn`, no disk cache | 10,000 | 31% | 26 ms | **58 ms** | 1.2 |
| | 12,000 | 37% | 23 ms | **52 ms** | 1.2 |

| All servers on 6 cores | Traversals a second | Of the peak in memory | Their p99 | Writes' p99 |
|---|---|---|---|---|
| `recent` at size 6, in memory, its peak | 21,400 | | 15 ms | 27 ms |
| `churn` at size 6, no disk cache | 6,000 | 28% | 17 ms | 45 ms |
| `fraud` at size 4, in memory, its peak | 15,000 | | 28 ms | 42 ms |
| `fraud` at size 4, with the disk cache, its peak | 3,300 | 22% | 41 ms | 33 ms |

```sh
cores='--server-cores 0-7 --load-cores 8-11 --size 6'
./keystone bench recent --up=--memory=4400m --no-disk-cache --peak --probe 0 --warmup 60 --rate 32000 $cores
./keystone bench recent --memory-percent 15 --no-disk-cache --warmup 45 --rate 18000 $cores
./keystone bench churn --warmup 45 --rate 15000 $cores
./keystone bench fraud --memory-percent 15 --peak --probe 0 --warmup 45 --rate 4000 --size 4 --server-cores 0-5 --load-cores 6-7
```

- The processors run out first. A hop asks every node and not one, `churn` has a fourth node, and the blob service takes up to a core of
  the same eight. `fraud` also reads the disk 16 times a traversal.
- With no disk cache, a write that needs old data waits for a blob, which leaves its p99 about 10 ms for everything else. The stream of
  whole-history queries, 1% of the traversals, makes most of the GETs, and up to a fifth of it was refused.
- In `churn`, the oldest move was never seen over 4 s. Index builds took up to 74 s at size 6, and 44 s at size 1 and 4,000 traversals a second.
- A write costs 0.02 PUTs in `recent` and 0.04 to 0.05 in `churn`, and 250 to 430 bytes: 9 to 16 times what an edge takes to store.

### Storms

The graph is `--size 8.1 --partitions 500 --blob-mib 38`: 146 million edges in 4.0 GiB, so a partition has 8 MiB and the whole is 104 s of
the cap. The servers have 6 cores. Each node has 188 MiB, and its process peaked at 1.6 GiB. Warm traffic is 2,000 traversals a second.

| | Warm p99: traversals, writes | Warm refused | Cold answered | First, slowest | Cap used | p99 in the 10 s after |
|---|---|---|---|---|---|---|
| `storm`: 300 cold traversals a second, 30 s | 6.0, 38 ms | 0 | 37% | 0.07, 1.4 s | 97%; 81% for those answered | 2.4, 32 ms |
| `storm --restart --storm-rate 20` | 4.4, 19 ms | 0 | All | 0.10, 0.28 s | 73%, mostly to refill | 2.5, 16 ms |
| The same with `--up=--disk-cache=2g`, too small for standbys | **120**, **80 ms** | 0 | 98% | 0.34, 0.87 s | 84% | 3.2, 10 ms |

The other cold traversals were refused as retryable, and none timed out. By itself, one meets 194 vertices and takes 114 GETs and 459 KiB, which
is under 0.1% of the partitions that it touches. Its median is 153 ms, for three or four rounds of reads.

A label scan of 5.7 GiB that is all in the disk caches takes 5 s on 6 cores.

## Wide reads and cold scans, as built

So that one query cannot fill a queue, a read of over 128 requests keeps only 16 under way, plus its part of 256 that the node's wide reads
share.

- A scan that a `LIMIT` may end early begins with one block, and reads whole rounds from its fifth reply on.
- Many rows that an index or a range of keys names are read together with what lies between them, if that is under 32 KB.
  A cold segment is scanned instead if a range index names over 2,048 of its rows, and over one in 64 KB.
- `ORDER BY` a key or an indexed property with a `LIMIT` first looks rows up in that order. It gives that up after 2,048 cold blocks in one
  partition, or up to 8,192 in a large one, and then reads as it would without the limit.
