# What broke at two billion vertices

The largest graph before this had 146 million edges on one machine. Every figure here was measured, on virtual machines; the final ones are [at the end](#the-run-on-release-010). A rehearsal at a tenth of the size, with the same data on each node, found the first two faults.
Most of the others needed 39 nodes.

## Making the graph

As CSV it would be about 1 TB, and an import's spill three times that, on disks that had room for the result and one cached copy. But the
generator already gave any vertex's edges in both directions. It lacked only an edge id that both ends could compute, and the number of the link
that joins their sockets is one. So a machine writes any partition alone: it tries all 2 billion hashes to find its vertices (7 s), and nothing is
shuffled. The price is an id of 36 bits in both halves, where an import numbers the outgoing ones consecutively. An edge takes 29.2 bytes at
size 2 and 31.7 at full size, against 27.4 for an import at size 1. It also writes the old and recent segments apart. Otherwise the nodes would have merged all 717 GB again.

## Faults, in the order found

| Seen | Cause | Now |
|---|---|---|
| A node with a 5 GiB heap was killed at 12 GB while it filled its disk cache | Given a heap buffer and a direct file, JDK 25 takes a cached native buffer, finds it unaligned, and drops it unfreed | The file has aligned buffers of its own. 5.0 GB resident after the same fill |
| A cache large enough for a node's share held a third of it | It filled with all three copies in order of arrival | Standbys stay out unless everything fits |
| After an overload, three nodes had a quarter of their cache left | My first fix dropped a standby's copy after 30 s, and a slow node is distrusted for exactly that long | A copy stays until its room is needed |
| Under `admin churn 2`, only 180 to 260 of the 328 partitions moved, and two nodes fell from 1,260 copies to about 160 | Moves wait for the lightest node. While it has no room, the only moves that can start are those away from it | Churn takes any node with room that is no fuller than the source |
| Seconds with a p99 of 1 s as moves ended, in the rehearsal | Probably the six seconds allowed for warming, when a node fills 40 MB/s and has several partitions of 43 MB arriving. Not isolated | A second more for each MiB. The balancer's hand-overs, which had no warming at all, wait up to 30 s |
| Each stall of one node made most traversals cold | Below | The next replica keeps the window too |
| The first audit died of a timeout | 47 readers' requests all ended up queued at the slowest blob server | It reads through the scheduler |

The leak nearly fooled me twice. My first test of it passed without the fix: a thread leaks only until `malloc` happens to return an aligned
address, and then reuses that. With sixty threads the test fails as it should. And I first blamed the emptied nodes on the lost caches, fixed that,
and saw two of the same three nodes empty again.

## One cold node is everybody's problem

Reading each partition from one replica saves two thirds of the memory, and on three nodes it looked free. But a traversal meets 55 vertices, and so
three quarters of 39 nodes. When one stalls, reads turn to replicas that hold nothing, not even footers, and fetch at the worst moment. Meanwhile
half of the budget was a cache of old lists, which the disk made needless.

| All three failures, 120 s | Memory | Rate | Traversals' p99 | Writes' p99 | Refused | Of those, at the restart |
|---|---|---|---|---|---|---|
| The window on the primary alone | 13.7% | 12,000 | 59 ms | 71 ms | 459 | 419 |
| The same, with one stall that refused reads for 6 s | 13.7% | 6,000 | 340 ms | 99 ms | 4,480 | 373 |
| On its successor too | 14.8% | 10,000 | 47 ms | 64 ms | 177 | 0 |
| The same | 14.8% | 6,000 | 46 ms | 56 ms | 0 | 0 |
| The same | 14.8% | 3,000 | 41 ms | 46 ms | 0 | 0 |

These are single runs at different rates, on machines whose noise differs from minute to minute, so only the last column is firm. Proxies and the
directory had to agree on which replica is next: one went by the order of joining, and the other by the targets.

I did not find why nodes stall. It was not the collector, and nodes stalled in both directions at once, which points to the
virtual machines or their tunnels.

Two other ways were not built. Keeping the window on all three needs 19% of memory. Not hedging to cold replicas would make every traversal wait
out every stall.

Writes still miss from 6,000 a second. Each waits for six replicas, so a node that stalls holds up one in seven until it is removed, 0.6 s later. That is the
[price of waiting for all](replication.md#pacing-and-the-price-of-waiting-for-all), and it grows with the number of machines that can stall.

## What did not break

I expected the attach of 32,768 segments in one transaction to time out, and it took 7 s. Spreading objects over 36 blob servers by a hash of their
names needed no change, and neither did the directory, at 0.6 cores. In one run two nodes never came back, through a mistake in my script: at 12,000
traversals a second it refused 50 and had a p99 of 45 ms, and their 2,600 copies were made again in three minutes.

## Checking 45 billion halves

Through Cypher, every half would cross the network to a proxy. A join of the two directions would need a shuffle of the whole graph. Sums of
digests need neither, and any machine can add up any partition from the blob store, so the check took 137 and 151 s. It applies tombstones with its own
code, since a check that shared the merge's logic would share its mistakes. It cannot see an edge that is missing at both ends. The checked
traversals are there for that.

## The run on release 0.1.0

The benchmark's `recent` graph at size 1,250, on 79 virtual machines: 2 billion vertices and 22.6 billion edges in 16,384 partitions, with one
vertex of 50 million edges. No answer was wrong.

While partitions move, nodes restart cold and an index is built, **the highest rate that held p99 ≤ 50 ms was 3,000 traversals and 2,250 writes a
second**. Traversals alone stayed within it at 10,000, where writes did not. With none of those failures, 12,000 held for 15 s. These are 0.75% to
3% of the 400,000 that [the estimate of capacity](capacity.md) plans for.

### The cluster

| Role | Machines | Cores each | |
|---|---|---|---|
| Storage | 39, in 3 zones | 4 | `--memory 2600m --disk-cache 21g --threads 1`. Memory is 14.8% of the stored graph. The cache bypasses the page cache, and holds the 18 GB that a node serves, but not its other copies |
| Proxy | 8 | 6 | `--threads 2`. Each machine also runs a load generator and a blob service |
| Directory | 3 | 2 | |
| Blob service | 28 more | 1 | All 36 have a latency of 25 ms median and 120 ms p99, and a cap of 100 MiB/s each |

The last machine ran the commands. The processors are AMD EPYC on shared hosts, and there is no TLS. The network is tunnelled in software, which
takes about twice as much CPU as Keystone does, and under load some node stalls for 0.2 to 1 s every ten seconds or so. The storage and proxy machines were on average
less than 40% busy, so latency set every limit here, and not cores.

### Loading

`bench load` computes each partition's segments from the seed, with no files, and attaches them all in [one import](../docs/import.md). Run it once on
each of any number of machines. It needs about 0.8 µs of CPU an edge, and a heap of 5 GiB for a hub of 50 million.

```sh
G='--size 1250 --hub 50000000 --seed 40419'
C="--directory $DIRECTORY --blob-endpoint $BLOB_SERVICES"
keystone bench load --workload recent $G $C --part $I --parts 47
```

| On 204 cores, with no injected latency | |
|---|---|
| Generating, uploading and attaching | 166 s, of which 7 s to attach 32,768 segments |
| Stored | 716.7 GB, or 31.7 bytes an edge. Generated edge ids are wider than an import's |
| Loading the windows and filling every disk cache | 3.5 minutes |

### Under load

A traversal meets 55 vertices and 160 edges, against 69 and 164 at size 2. There are three writes for four traversals, and one cold traversal for
a hundred, of 200 vertices and 1,350 edges.

```sh
keystone bench recent $G --attach $PROXY --dir state --generators 8 --generator $I --meet $FIRST:7800 \
    --rate 10000 --seconds 120 --timeline
keystone admin churn 2.2 --directory $DIRECTORY
keystone query --address $PROXY 'CREATE INDEX risk FOR (a:Account) ON (a.risk)'
```

In the runs with **all three failures**, 320 to 360 partitions are moving throughout, and an index is being built over all 1.25 billion accounts.
Devices have no property to index. Half-way through, two nodes of one zone are killed and restarted with empty disk caches, which makes 840
primaries and 2,500 copies cold.

| Run | Traversals a second | p50 | p99 | Writes' p99 | Worst second's p99: traversals, writes | Refused | Checked |
|---|---|---|---|---|---|---|---|
| Quiet, 15 s | 12,000 | 16 ms | 29 ms | 38 ms | 37, 48 ms | 0 | 182,000 |
| Quiet, 15 s | 20,000 | 18 ms | 42 ms | **270 ms** | 244, 387 ms | 0 | 303,000 |
| All three, 120 s | 3,000 | 8.6 ms | 41 ms | 46 ms | 229, 416 ms | 0 | 365,000 |
| All three, 120 s | 6,000 | 12 ms | 46 ms | **56 ms** | 492, 481 ms | 0 | 728,000 |
| All three, 120 s | 10,000 | 17 ms | 47 ms | **64 ms** | 1.6% refused, 811 ms | 177 traversals, 21 cold ones, no write | 1,210,000 |

Each is one run, and figures in bold miss the target of 50 ms. The quiet runs are from a slightly earlier build, with one load generator on a
machine of its own and 13.7% of memory. At 3,000 a second the moves and the backfill began 8 s into the run. The restart itself refused nothing in
any of the three, and its worst second had a p99 of 124 to 163 ms. The refusals and the worst seconds came at other moments, when a node stalled.
Cold traversals had a p99 of about 170 ms.

| Busy cores | Storage | Proxies | Directory | Blob services | The same machines' tunnels and kernels | Keystone's CPU for a traversal |
|---|---|---|---|---|---|---|
| Quiet, 12,000 | 14.7 | 3.6 | 0.6 | 0.3 | 35 | 1.6 ms |
| Quiet, 20,000 | 21.2 | 4.6 | 0.7 | 0.9 | 49 | 1.3 ms |
| All three, 10,000 | 17.4 | 4.3 | 0.5 | 2.8 | 48 | 2.2 ms |

With all three, nodes read 1.6 GB/s from the blob store in 9,000 GETs a second, mostly to warm moves. The backfill did 13 to 17% of its work
during a run. With the load and the latency off, it did nearly all the rest in 30 s, and was ready 216 and 236 s after its creation. The index
takes 7.1 GB.

### The audit

`bench audit` pins a version, and reads every object of it from the blob store. It is run on many machines as `bench load` is, and exits with 1 if
anything is wrong.

| It checks that | How |
|---|---|
| Both halves of every edge that has not expired agree | Each half has a 64-bit digest of its id, type, ends and properties. For each partition, the digests of the edges that start there must have the same sum in both directions |
| Every vertex index equals a scan | The digests of each file's entries must have the same sum as those of its segment's rows |
| Queries agree with that scan | With `--attach`, it asks for the count and the sum of ids of the accounts with some risks |
| Each unique constraint has exactly its entries (added after this run) | For each partition, the digests of its entries and their owners must have the same sum as those that the vertices' values give |
| Nothing is misplaced | Every vertex is in its own partition, and every tombstone hides one half |

```sh
keystone bench audit $C --part $I --parts 47 --attach $PROXY --lookups 10
```

After the run at 3,000 a second, and all the writes, moves and restarts before it, 47 machines read 724.0 GB in 151 s, with no injected latency.
**Nothing was wrong.** They found 2,000,297,345 vertices, 22,623,861,683 halves in each direction and 1,250,297,793 index entries. Ten lookups of
1.25 million accounts each took 0.2 to 2.8 s, and equalled the scan; two of them were first refused twice. An audit after the run at 10,000 also
found nothing wrong in the stored graph.

### Limits

- Only the next replica in line has a partition's recent window in memory, and only the primary has it on disk. When a primary stalls, reads of old
  edges go to the blob store. The successor [later got a copy on disk](warm-failover.md).
- A lookup that matches over a million cold rows can be refused as retryable, and succeed when sent again.
- No run was long enough for a merge to reach an old segment, or for a backfill to end under load. None was made without the disk cache.
- The workload reads the hub's edges only where a traversal or a delete happens on them. [supernodes.md](supernodes.md) measures such a vertex.
