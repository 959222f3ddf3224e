# Replication, the write-ahead log and recovery

The rules are in [docs/protocol.md](../docs/protocol.md). Every figure here was measured on three nodes sharing 8 cores and one disk with
the rest of the cluster, unless it says otherwise. The machine's other cores were busy, so tails are noisy; CPU figures are steadier.

## The problem

16,384 partitions must run on three nodes, and 22,000 two-partition writes a second must leave most of 8 cores for reads. A Raft group
for each partition fails the first (5 to 9 threads a group: a figure from the design). It also lets a follower lag, and reads here need
*every* in-sync replica to hold every committed write. So it is primary and backups, with the directory deciding who is in the set.

Nothing belongs to a partition but its data: one log file, one timer, and one message to each peer in each round. The timer simply looks
at every partition ten times a second. We expected to need lists of the active ones, and did not: with 16,384 partitions an idle node took
6% of a core, measured seconds after its start.

## The log

**Logs live in memory; the file is only for restarts.** Resends, joins and truncation all read the in-memory log, so the file needs no
index and is never read while the node runs.

**Cutting.** A shared log is pinned by its idlest partition. Forcing that partition to flush would tie local disk space to the primary,
its peers and the blob store. Instead the node writes the partition's whole log again at the head, which for an idle one is a few
hundred bytes. Each flush does the same, so busy partitions move forward by themselves.

**Torn or damaged?** A frame is written only after the one before is durable, so a bad frame followed by a good one is damage. Frames are
marked with a hash of a per-file salt and their position, so that a recycled file's old frames, or a user's bytes, cannot pose as that good
one. Damage in the very last frame cannot be told from a torn write; it amounts to an old disk, which the protocol allows for one node.

On damage we could keep the good prefix, which is a valid old disk. We start empty instead. P7 goes ahead on two reports that have a
copy, so two damaged nodes with prefixes could outvote the good one; two empty ones must wait for it.

**After a failed sync** the process stops. On restart it writes its last frame again before syncing, since Linux may have marked the lost
pages clean, and replay would then trust bytes that are only in the page cache.

## Joins

The design sends each joiner the manifest and the whole tail. After a restart that is everything the node has just replayed. Two logs with
the same (term, index) are equal up to there, so a joiner whose last record the primary has is sent only the rest, under a new copy id.
The directory goes further after a power loss: nodes whose logs end at the same record need no join at all.

## Holes in the prose

| Hole | Closed by |
|---|---|
| After asking for a joiner, the primary must wait for it until the epoch moves. If the directory declines, it never does | The directory raises the epoch even when it declines |
| A node reports under P7, then takes a new copy id from a paused primary's offer, and is appointed under the id that it no longer has | It takes the old id back. Its log can only have moved ahead |
| A repeated offer that arrives after the join would disown an in-sync copy id | Offers are numbered, and one from an epoch before a placement that the node has seen is ignored |
| A move that is called off leaves the joiner with a copy that P6 never lets it drop | Calling it off raises the epoch |
| A backup learns that a manifest is replicated from the next append. An idle partition has none, so it goes on reading objects that are then deleted | Answers say what the backup knows, and the primary repeats until it has heard |
| "No node has a copy" means either "never written" or "all disks lost" | The directory believes the first only from a folder that it has seen before. A node that finds damage gives up its folder's identity |
| That identity file had no checksum. One flipped bit kept a node from ever registering (simulator seed 22) | It has one, and counts as a damaged disk |
| Only backups can be removed as slow. A primary with a stalled disk, or cut off from its peers but not from the directory, blocks writes for ever | It resigns |

F4 asked for log records of uploads and deletions, so that a deposed primary could not sweep. Names carry the term, and every future
manifest descends from an established primary's, so it is enough to sweep only earlier terms. Nothing is logged.

One wrong turn: backups first promised an epoch as soon as they saw its placement. They then ignored the appends of a primary that had not
yet seen it, which would have cost 200 ms on every change. Only a primary's message raises the promise now.

## Where the CPU went

At 21,600 `add_transfer` writes a second, a node's core loop took 0.44 of a core, and its disk threads 0.06. We had expected system calls
and wake-ups. The profile put socket writes at 11% and waiting at 6%; most of the rest was plain loads. Each record in a batch is of another
partition, so each walks a chain of cache misses: replica, copy, log, its tail, the memory table.

A first loop over each batch now only loads those, so that the misses overlap, and the memory table publishes an entry with a release store in
place of a full fence. To compare on a noisy machine, we ran the new build on one node of a cluster and the old on the other two, with equal
shares of primaries. The two changes were not measured apart.

| Core loop, at 21,700 writes a second | Cores |
|---|---|
| before (two nodes) | 0.47, 0.48 |
| after | 0.35 |

## Pacing, and the price of waiting for all

[write-cost.md](write-cost.md) has what replaced this gap, and [benching.md](benching.md) what became of the wait for a slow replica.

A round sends one batch to each peer and starts one sync. Its gap grew with the rate of records ([now of transactions](wide-workloads.md#small-writes-behind-large-ones)), to 3 ms at most. We compared that with no
gap, and compared waiting for all three replicas with waiting for any two. The last is unsafe here, and was a three-line change in a scratch
copy. One 15-second run each, at 12,000 `add_transfer` writes a second, on two machines:

| | Busy machine: storage cores, p50, p99 | 8-core VM, 6 for servers: the same |
|---|---|---|
| as built | 1.02, 10.6 ms, 58 ms | 1.03, 10.2 ms, 31 ms |
| no gap | 1.12, 11.2 ms, 44 ms | 1.11, 11.1 ms, 118 ms |
| any two replicas | 0.96, 12.2 ms, 1,565 ms (one stall; cause not found) | 0.80, 9.6 ms, 23 ms |

The gap saves about 8% of the nodes' CPU and costs no latency. We had expected far more; presumably these disks sync slowly enough to batch by
themselves. On the VM, waiting for all cost 0.6 ms at the median and 8 ms at p99, but the directory's CPU, which the change cannot affect, also
differed by a quarter between those runs, so this is within the noise. Replicas on one disk are slow together, too, which says little about three
independent disks. The clear price is the one below: when a replica fails, its partitions' writes stall for 0.4 to 0.7 s, where a majority would
lose only those that it led.

## Failures under load

`bench fraud --size 1 --rate 9000 --at ...`, with every answer checked and none wrong. With three nodes, each holds every partition, so
one failure stalls every write until the directory removes it.

| Run | Connections | Kill: traversals' p99 that second, slowest write | Pause: the same |
|---|---|---|---|
| 1 | 1,024 | 291 ms, 432 ms | 391 ms, 557 ms |
| 2 | 6,000 | 59 ms, 487 ms | 61 ms, 606 ms |
| 3 | 6,000 | 102 ms, 565 ms | 86 ms, 660 ms |

In run 1 the stalled writes took every connection within 150 ms, and traversals queued in the load generator. In the others, the failover
second also shows about 1.6 cores (pause) and 0.75 (kill) of JIT compilation, as code that had never run took its first branches.

The return was worse than the failure: for ten seconds after a restart, p99 was 140 to 290 ms, and in run 2 the proxy refused some queries as
overloaded. The node had rejoined at once and was answering from the blob store while it loaded 530 MB. Making a repair wait for warm
caches, as a move does, would leave partitions on two copies for that long. So the node rejoins at once and says that it is warming, and
proxies ask it only when they must.

With that change, on an 8-core VM with 6 cores for all servers, at 8,800 traversals a second (60% of its peak) and 6,000 connections:

| Run | Kill: p99, slowest write | Pause: the same | Resume: worst second | Restart: seconds over 50 ms | Refused as overloaded |
|---|---|---|---|---|---|
| 1 | 30 ms, 444 ms | 93 ms, 664 ms | 41 ms | 8 | 15,765, in three seconds of the restart |
| 2 | 38 ms, 404 ms | 112 ms, 627 ms | refusals | 2 | 3,917, just after the resume |
| 3 | 78 ms, 453 ms | 84 ms, 619 ms | 44 ms | 1 | 0 |

Writes are back within the second that was asked for. Traversals miss 50 ms in every pause and in one kill of three. The pause is each run's first
failure, so it may be paying for the compilation that the kill is spared; we did not try the other order. A node's return can still overload a cluster
whose roles share cores: in an earlier run the starting JVM took up to 1.9 cores to compile and 0.9 to collect. Limiting storage nodes to two compiler
threads and starting them with a 2 GiB heap did not help: three more runs had 15,050, 36,419 and 0 refusals.

After `kill -9` of every process under load, with 1,024 partitions, `up` took 4.5 s. With 16,384 it took 11 s, and writes paused for 9.7 s,
of which one was before `up` (on the VM: 6.5 s and 9.3 s). Replay is not the cause: restarting an empty cluster of that size cost a node's core loop 0.6 s of CPU.
[latency-spikes.md](latency-spikes.md) has where the rest went, and what has since been done about all of these.
