# Indexes

## The problem

An online backfill over 40 billion vertices races 300,000 writes a second and 50-million-edge vertices. Stores that keep an index as a
second structure, written beside the data, have reported builds that ended with entries missing, that were used after failing on one host,
that hung when dropped, and entries that outlived their vertex. (These reports came with the design.)

## The choice

| Option | A backfill | A lookup | Built |
|---|---|---|---|
| A global index, partitioned by value | Races every write, and each write gains a participant | One partition | No |
| One mutable index in each partition | Races that partition's writes, and needs its own log and snapshot | Every partition | No |
| One immutable file for each segment | Races nothing | Every segment of every partition | Yes |

The design chose the last, and only that was measured. It moves the whole difficulty from correctness to the cost of a lookup. An index only
proposes candidates, and each is tested by the code that a scan uses, so there is no second definition of equality to drift from the first.
It also means that "ready" decides nothing: a replica uses a file if it has it.

## The cost of asking everyone

At 1,024 partitions the first version answered an equality in about 5 ms. At 16,384 it took 25 to 35 ms, with a p99 of 58 to 84, on busy
cores. The guess was the Bloom filters, which have 17 probes. The profile gave them 21%. The rest was the walk to them: partition, view,
layers, file list, handle, footer, runs, filter, some fifteen dependent cache misses for each partition, and nothing in cache from the last
lookup.

Each view now keeps an index's filters side by side, and a scan loads them for 32 partitions at a time, in loops without branches, so that
the misses overlap. The lookup then took 4.6 to 7.1 ms, with a p99 of 10 to 14. That run had quiet cores and the earlier did not, so the
gain is real but its size is not known.

With no disk cache, a lookup without a match made 0.17 blob reads. The design predicted "almost none" for 24 bits a key, and 16,384 filters
at one false positive in 100,000 give 0.16.

Reading the code showed another waste. Every vertex with an unflushed change to the indexed property was a candidate, and testing it needs
its stored row, which may be cold. A change whose own values fail the test is now passed over. That is safe because the last change to a
matching vertex must pass.

## The cost of a build

Profiled over 10 million entries in 1,024 partitions, the job that sorts and writes was 15% of a storage node's samples. The rest was the
compiler, the collector, the upload, and the other replicas loading the file. So a build made only 0.4 to 1.3 million entries for each second
of CPU there, but 1.4 to 2.7 million at 100 million entries, where fixed costs matter less.

That is why the throttle counts rows and not the job's time, and why lowering the job thread's priority was not tried: it would govern a
sixth of the cost, and flushes share that thread.

## Keeping a build behind queries

The goal was a p99 within 1.2 times the quiet one, at 60% of peak. Measured beside `fraud` with 50 million cards, on 6 cores of a virtual
machine; the figures are the median and the worst of each second's p99, in milliseconds:

| Throttle | Quiet | Building |
|---|---|---|
| None | Not comparable: the cluster was still warming, and refused some requests | Overloaded: p50 602, and 25,691 refusals in 15 s |
| 250,000 rows a second for each node, paid afterwards; first build | 11.9, 17 | 24.6; a 3 s stall with 4,327 refusals |
| The same, second build | 12.5, 97 | 21.1, 78 |
| The same rate, each job paying for its first rows beforehand; first build | 18.4, 45 | 19.2, 118 |
| The same, second build | 17.9, 56 | 17.0, 30 |

Paying afterwards let twelve jobs on each node start at once, in code that had not been compiled yet. Paying first staggers them, and the stall
went. The medians now meet the goal against their own run's quiet seconds, but those were slower than in the earlier runs, for no reason that
was found, and against 12 ms they would not. The first build's worst second misses it either way. So the goal is not shown to be met.

The first attempt to measure this was worthless: it created the index between two runs of the benchmark, and in that idle gap the build went
at full speed.

## Unflushed edges

An edge lookup went through every change in memory, since those have no file. With a million unflushed edges an equality took 21.8 and 20.6 ms.
Indexing the memory table as it is written would tax every write for a lookup that may never come. Instead, readers cover the table with
stretches, each with a Bloom filter of the property, merging them as they double. That gave 7.6 and 8.7 ms, in alternating runs. (Both include
planning each lookup's text, and a share of starting the shell that sent 1,000 of them.)

## How it is checked

- The store's model test compares every kind of scan with a plain model, through random indexes, flushes, merges, imports and tier changes.
- The simulator creates and drops five indexes during its faults. Six of its questions can use them, and must equal the model at their
  version. Every index must become ready once the faults end.
- `verify` and `IndexesTest` compare a lookup with a scan in one transaction on a real cluster. The latter has the reported failures: a build
  that races deletes and re-created keys while a node is killed, and one that is dropped under a waiter.

## The backfill, and what a lookup still scans

Flushes and merges index their own output. To backfill, each partition's primary looks for segments that lack a file, so a build resumes by
itself after a restart, a move or a failover.

A storage node scans a segment if the test would match over a quarter of it.

- A lookup asks every partition, with one request to each node for every 4,096 of its partitions.
- Equalities and numeric ranges find unflushed changes through a sorted list, which takes about 14 bytes a change outside the memory budget.
  Other ranges, and `ORDER BY` with no bound, go through all unflushed changes.

## Not done

- Ranges on edges, and all lookups of vertices, still went through the unflushed changes. [The wide workloads](wide-workloads.md) showed the price.
- At 1,000 nodes every lookup waits for the slowest, and costs 1,000 messages. A property that is looked up constantly is better modelled
  as a keyed vertex with an edge. If it is unique, a [constraint](unique-constraints.md) now finds it in two partitions.
- The throttle's rate is fixed, and does not follow how much room the node has.

## Measurements of release 0.1.0

`keystone bench indexes` imports edgeless `Card {id, serial}` vertices, both values scattered over 40 bits, builds an index on `serial`, and
then makes lookups one at a time through the official driver, checking each. Three storage nodes and every other role share 8 cores of an
AMD EPYC, unless noted.

**Building**, with `--vertices 100000000`. Keystone's CPU counts all processes, so also the uploads and the other replicas' loading. The
peers (`--system postgres,neo4j`) keep one copy, and had one run each.

| System | Seconds | Entries a second | For each second of CPU |
|---|---|---|---|
| Keystone, in new processes | 11.0 | 9.1 million | 1.4 million |
| Keystone, again | 7.2 | 14.0 million | 2.7 million |
| PostgreSQL 18, `CREATE INDEX CONCURRENTLY` with 4 workers | 38.9 | 2.6 million | Not measured |
| Neo4j Community 2026.08, in a new process | 67.8 | 1.5 million | 0.7 million |

A file costs about 10 ms of CPU however small it is, so 20 million entries in 16,384 partitions took 87 s (on shared, busy cores).

**Building beside queries.** One cluster held the `fraud` graph at size 1 and 50 million cards, on 6 cores of an 8-core virtual machine. `bench
fraud` offered 3,700 traversals a second, 60% of that machine's peak, and `--at 20:run:...` created the index after 20 quiet seconds. The
build then did about 0.65 million entries a second. Each second's p99 for traversals, in milliseconds:

| Run | Quiet: median, worst | Building: median, worst |
|---|---|---|
| The first build in these processes | 18.4, 45 | 19.2, 118 |
| The second | 17.9, 56 | 17.0, 30 |

No request failed. The quiet median on this machine varies from 12 to 18 ms between runs, so a rise of up to half could hide in that noise.

**Lookups**, in milliseconds:

| Cluster | Lookup | p50 | p99 | Blob reads |
|---|---|---|---|---|
| 100 million, 1,024 partitions, on an 8-core virtual machine, partly in the disk cache | Equal | 1.1 | 1.7 | 0 |
| | A range of about 10 | 3.2 | 9.1 | 0 |
| | The next 10 in order, mostly spent reading the disk | 44 | 58 | 0 |
| 20 million, 16,384 partitions, none resident (`--up='--memory 200m'`), disk cache | Equal | 7.1 | 13.9 | 0 |
| | Equal, with no match | 4.6 | 9.8 | 0 |
| The same with no disk cache and `--blob-latency 25ms,120ms`, on shared, busy cores | Equal | 80 | 196 | 2.24 |
| | Equal, with no match | 17 | 110 | 0.17 |

A match needs two reads, the index's page and the vertex, so about 0.2 are wasted on the other 16,383 partitions. With 20 million, the disk
cache's files were in the operating system's page cache. Each figure comes from 200 to 3,000 lookups.
