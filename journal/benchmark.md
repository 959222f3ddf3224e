# The benchmark, and where the peers stand

Every speed claim rests on this tool, so it has three jobs: never be the bottleneck, never accept a
wrong answer, and never flatter Keystone by handicapping a peer. All figures here were measured,
on a 32-core AMD EPYC virtual machine, unless they are said to have come with the design. The
servers had 8 cores and the load 4, but builds and tests ran on the other 20 and shared the disk.

## The peers' peak on `fraud`, size 1

Seed 2027, unreplicated, durable commits, held for 60 s with p99 ≤ 50 ms. No answer was wrong.

| | Traversals/s | p50, p99 | CPU a traversal | Busy cores | Load | Bytes an edge | Answers checked |
|---|---|---|---|---|---|---|---|
| PostgreSQL 18.6 | **9,285** | 0.4, 8.2 ms | 524 µs | 4.9 | 12.5 s | 149 | 935,132 |
| the same, on a busier machine | 8,155 | 0.5, 40.4 ms | 542 µs | 4.4 | 16.2 s | 149 | 616,006 |
| Neo4j Community 2026.08.1 | **4,916** | 1.0, 15.6 ms | 1,248 µs | 6.1 | 36.4 s | 93 | 1,088,447 |

The design came with 11,000 and 4,500, from short runs with new transfers as the only write.
PostgreSQL held 11,000 here too in two of three 9 s runs (at best p99 5.5 ms and 428 µs a traversal,
with 24 connections), and offered 14,000 for 7 s it fell only about half a second behind.
What it did not do is get through a whole minute at
10,000 without a stall. Its peak left three cores idle, so **read 9,285 as a floor**: a comparison
must measure both sides in one run on a quiet machine. We did not separate the stalls' causes; hot
accounts (below) and the neighbours' use of the disk and the host are the candidates.

Its 149 bytes an edge, against the design's 103, include covering indexes with the time in both
directions. Both peers' rings query needs the incoming one.

## Query forms

Server CPU for one answer, in µs, from `keystone bench forms`: 4 to 5 s each, the same requests for
every form, no writes; PostgreSQL's ran on cores that builds shared.
The form in use is bold; all are kept in the `.properties` files.

| PostgreSQL | Forms |
|---|---|
| shared devices | **array of distinct ids, then one scan of a partial index of flagged accounts: 351**; left join to that index: 459; join to the accounts: 1,522 |
| top payees | **plain join: 205** |
| reach | **keep each account's earliest arrival before the last hop: 862**; `count(DISTINCT)`: 955; array: 971; distinct subquery: 1,007 |
| rings | **two hops forward, hash-joined to the payers: 217**; the planner's order: 300; three hops forward: 1,853 |

| Neo4j | Forms |
|---|---|
| shared devices | **`WITH DISTINCT b`, no labels: 568**; as written: 804; only dropping labels: 911 |
| top payees | **as written: 503**; no labels: 772 |
| reach | **earliest arrival at each hop: 1,193**; no labels: 1,380; as written: 1,756 |
| rings | **`USING JOIN`: 594**; list of payers: 509; as written: 999; forward: 1,354 |

The list of payers is searched linearly, and writes pile payers on hot accounts: beside 2,400 new
transfers a second its p99 was 5.4 ms and the join's 1.6 ms, so the join is used. Dropping labels
cannot really slow a query by half; the JIT was probably still compiling, and differences of that
size in Neo4j's rows deserve a longer run.

Wrong guesses:

- The design advised a forward form of the ring query for both peers. It was the worst form for
  both, by 8 times for PostgreSQL. With ranks dealt anew every 3 s, a hot account gathers too few
  payers to spoil meeting in the middle.
- The first comparison gave each form its own requests. One pair came out at 609 and 591 µs, then
  at 715 and 437: the hottest accounts decided it. Forms now replay the same requests.
- PostgreSQL's plan for `reach` set up a 2 MB hash table for 81 rows. Declaring the number of
  distinct payers and payees cut that to 32 KB.
- More connections do not help PostgreSQL. Offered 14,000 a second, twice each: 481 and 483 µs a
  traversal with 32 connections, 513 and 515 with 64, 528 and 531 with 128, and the backlog grew in
  the same order. Neo4j ran with 64, and no other number was tried.

## A graph that is never held

Checking answers at billions of vertices needs any vertex's edges, in both directions, from the seed
alone. Each side of an edge type numbers its "sockets" in columns (every vertex's first, then every
second, and so on), so a few thousand column heights describe a power law for any population, and
an invertible permutation wires one side's sockets to the other's. Locality and planted rings are
further layers of the same kind. Locality could not be had by choosing timestamps alone: only 1% of
random edges join two active accounts, and the window needs 4.4%.

Self-loops and repeated USED edges are filtered out. Without them no path of these queries can
repeat an edge, so SQL needs no test of edge identity, which would have slowed only PostgreSQL.

The hottest account starts 6.5% of traversals, and degrees are heavy-tailed. Over 200 periods of
3 s, the edges met in a period were 0.97 of the mean at the median, 1.22 at the 95th percentile,
1.37 at the 98th and 3.0 at worst. A 60 s run thus usually holds a period a fifth heavier than the
average, and a peak leaves that much idle.

## The checker

All four queries are monotone: adding an edge never lowers a count or a total. So two graphs bound
an answer: the one with every concurrent deletion and no concurrent addition, and its opposite. The
top ten is bounded row by row, and no payee left out may have a lower bound that beats the last row.
The second graph is evaluated only if the first traversal met a concurrent write; against the peers
that was about one answer in a thousand, so nearly every check is exact. One thread took 41 µs an
answer, including generating the lists on first use.

The bounds do not prove that a read saw one snapshot, and nothing reads `risk` back. The tests run
real schedules against a separate plain implementation, broken in one way at a time: lost writes,
refused writes applied, writes applied twice, stale and future reads, values off by one, and missing
and repeated rows.

## The load generator

The design put the official driver at about 200 µs of CPU a query, so the generator speaks Bolt and
PostgreSQL's protocol itself. Requests are drawn into arrays before the run, and results are written
into arrays. A connection carries one request at a time: pipelining would save system calls, but
would queue a cheap request behind a heavy one and charge that to the server.

Against a server that only echoes, on 4 cores: 80,000 requests a second took 2.2 cores with a p99 of
1.8 ms, and 161,000 took 3.0 cores with a p99 of 29 ms.

The first peak search bisected with 8 s probes and then only stepped down, so a stall in two probes
capped the result for good. Whole runs now step up as well. The bold figures above came from the
first search, but each has a whole run 7% higher that failed, which is what the second demands.

## The workloads in detail

At size 1 the graph has 18 million edges:

| Part | Count | Shape |
|---|---|---|
| `Account {id, flagged, risk, country}` | 1,000,000 | 1% flagged. Ids are scattered over 40 bits |
| `Device {id}` | 600,000 | |
| `(Account)-[:USED {ts}]->(Device)` | 3 an account | Devices' popularity is a power law (exponent 2.5) up to 2,000 |
| `(Account)-[:TRANSFER {ts, amount}]->(Account)` | 15 an account | Power laws (2.5) up to about 500 out and 5,000 in. 5% of pairs have two edges, and 5% of accounts are in a planted ring of three. `ts` spans 365 days |

Any vertex's edges, in both directions, are computed from the seed. Nothing holds the graph, so shards are generated independently and
answers can be checked at any size.

**`recent`** adds locality. A tenth of the accounts and devices are active, and make 95% of the ends of the last 18 days' edges and of new
writes. Traversals start at active accounts, and every hop is limited to those days. A second stream, `cold`, asks whole-history queries of
dormant and active accounts in equal parts. It is reported by itself and has no latency limit.

- The graph's clock advances with the writes, so that edges leave the window as fast as they enter it. `use_device` either creates a device
  or picks a widely shared one. A traversal thus keeps its size, which every report prints.
- One write in 1,000 is `set_flagged`. It changes a flag that current traversals read, and half of these writes undo an earlier one.
- The cluster has 16 partitions for each storage node, unless `--partitions` says otherwise.

**`churn`** is the main job: `recent` with memory for 15% of the graph, while 2% of the partitions move and an index is built. Every 5 s it
[expires](../docs/expiry.md) the edges that are over 365 days old by the graph's clock. `--no-expiry` keeps them, for comparisons with release
0.1.0.

| Command or flag | Does |
|---|---|
| `--memory-percent 15` | With any [workload](../docs/benchmarks.md): all nodes together get that share of the stored graph as memory. After loading, the blob store gets a latency of 25 ms median and 120 ms p99, and a cap of `--blob-mib` (100) |
| `--no-disk-cache`, `--nodes N` | Turn the disk cache off; choose the number of storage nodes |
| `keystone bench storm` | `recent` with no disk cache, beside `--storm-rate` whole-history traversals a second that reach every partition. With `--restart` there are disk caches, and one node restarts with an empty one |
| `keystone bench churn` | `recent` on four nodes, with 2% of partitions moving and an index being built again and again, from the warm-up on |
| `keystone bench misses` | Whole-history traversals in one store over a real disk cache, with the reads, bytes and CPU of each |
| `keystone bench tier-designs` | Compares the list cache with [block and partition caches](tiers.md) |

### Faults and attached servers

| `--at` | Does, at that second of the measured run |
|---|---|
| `20:kill:NAME` | Kills a process. `NAME` is from `keystone status`, or the directory's `leader` or a `follower`, or `all` |
| `20:pause:NAME`, `25:resume:NAME` | Stops and continues it. Whatever is still paused is resumed at the end |
| `30:up` | Runs `keystone up`, which starts the missing processes |
| `10:run:COMMAND` | Runs a shell command with the cluster's folder in `$DIR`: `--at '0:run:./keystone admin churn 2 --dir $DIR'` |

A fault with a span of seconds is undone at its end. The report then has a row for each span, and one for the quiet seconds before the
first, with p50, p99, the worst second's p99 and the refusals, for traversals and for writes.

| `--at` | From second 10 to second 40 |
|---|---|
| `10-40:late:NAME` | Everything that the process sends leaves 60 ms late |
| `10-40:lossy:NAME` | One of its socket writes in fifty is lost. It and those behind it leave 2 ms after the next write, or after 200 ms, as TCP would resend them |
| `10-40:slow_disk:NAME` | Each of its fsyncs takes 60 ms longer. Reads are not slowed |
| `10-40:stall:NAME` | It stands still for 60 ms in every 80 |
| `10-40:pause:NAME`, `10-40:kill:NAME` | It is stopped, or killed and then started again |
| `10-40:cut:proxy-0/storage-1` | Nothing passes on the connections that the first makes to the second, and they break after 3 s |

These faults need no privileges and no code in the servers. Stalls use signals. The rest attach a Java agent that intercepts Netty's writes
and the JDK's fsync, which the JVM notes in the server's log.

The timeline files each request under the second in which it was due. The report also gives the slowest write, which bounds how long any
partition took none, and the longest pause in all writes.

`bench generate --size N --out D [--shard I --shards N]` writes the graph, or one shard of it, and prints the flags for `keystone import`.
Then `--attach HOST:PORT,...`, with the same size and seed, sends load to those proxies. The checker must know every write since the import:
give successive runs the same `--dir`, where the writes are kept. [Several load generators](../docs/scaling.md#load-from-several-machines) can share
a run and still check every answer; `--no-check` is for a graph that others write to. `churn` also needs `--directory`, to keep partitions
moving. CPU time is not reported for attached servers.

No traversal reads `risk`, so `set_risk` is load only. Writes accumulate during a search for the peak, so a faster system ends on a larger graph. Keystone gets the queries only as first written.
