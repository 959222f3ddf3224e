# The first estimate for 1,000 nodes

This is the capacity plan as it stood for release 0.1.0. [The manual](../docs/scaling.md#capacity) sums it up.

This page is arithmetic. It scales the costs that were [measured on 2 billion vertices and 39 nodes](large-graph.md#the-run-on-release-010) to 40 billion vertices,
3 trillion edges, 1,000 storage nodes and 100 proxies, at 400,000 traversals and 300,000 writes a second. That is 133 times the data and 20
times the highest load offered. Nothing of this size has been run, except [the directory, against stand-ins](directory.md#measurements-of-release-010).

Each node would serve 400 traversals a second. The measured ones served up to 510, but kept p99 within 50 ms only at 310 when quiet, and at 77
through moves, restarts and a backfill. So **the resources below are supported by measurement, and the latency target is not**. A node's data would
be five times as large, each partition 133 times, and the number of its peers 25 times.

## Assumptions

- Traversals stay as large as `recent`'s, at 55 vertices and 160 edges. The graph has 75 edges a vertex where the measured one had 11, so this
  holds only if queries look at a shorter time, or have limits. Three hops at the full density would meet about 100 times as much.
- The recent window holds 5% of the edges, and 1% of traversals leave it.
- Prices are assumed: $0.023 for a GB a month, $0.0004 for 1,000 GETs, and $0.005 for 1,000 PUTs.

## What it takes

| | Measured | In all | For each storage node |
|---|---|---|---|
| Stored | 31.7 bytes an edge, vertices included | 96 TB, in 16,384 partitions of 5.9 GB | 96 GB served, of 288 GB held |
| Data memory | 15% of that. The window and footers are 6.4%, and are kept on two replicas | 14 TB | 14 GB, so a machine of 32 GB |
| Disk cache | What a node serves, and a fifth more | 120 TB | 120 GB; 350 GB to hold its standbys too |
| Storage CPU | 1.1 ms for a traversal and its writes at 20,000 a second. At 6,000, before messages were held to share packets, 2.3 ms | 440 to 920 cores | 0.4 to 0.9 cores busy; give it 4 |
| Proxy CPU | 0.23 to 0.53 ms | 90 to 210 cores | 0.9 to 2.1 cores on each proxy; give it 8 |
| Directory | [1.4 cores on the leader](directory.md#measurements-of-release-010) | 3 machines of 4 cores | |
| Bytes between processes | 5.5 KB a traversal | 2.2 GB/s | 2 MB/s each way |
| Packets | At most one each way for each vertex met | Up to 44 million a second | 22,000 each way; 220,000 on each proxy |

At 1,000 nodes few messages share a packet, so expect the upper figures: **about 1,100 busy cores, not 512**. The measured machines spent twice as
much again outside Keystone's processes, on a network that is tunnelled in software. A real one should cost less, but that has not been measured.

Edge ids would be 6 bits wider than measured, and vertices a smaller share. The two are taken to cancel.

## The blob store

| | Measured | A second | A month |
|---|---|---|---|
| Storage | | | $2,200 |
| GETs, with the disk cache | 0.01 to 0.2 a traversal, rising with the load | 4,000 to 80,000 | $4,000 to $83,000 |
| PUTs | [0.02 a write](tiers.md), on a far smaller graph | 6,000 | $78,000 |
| GETs, with no disk cache | [1.2 a traversal](tiers.md), on a smaller graph | 480,000 | $500,000 |
| While 2% of partitions move | 40 MB/s into each node that is filling, in GETs of 256 KiB | 13 GB/s and 50,000 GETs | $72 an hour |

Requests cost ten times as much as storage, or more. The disk cache is not optional at this size: without it a fifth of the writes also wait
for a blob, and miss 50 ms. No run was long enough for merges to reach the old segments, so their rewriting is not counted.

## A storm of 500 cold partitions of 2 GB

That is 1 TB, on the 31 nodes that serve 500 partitions. No query waits for it, since a read fetches 4 KiB blocks, and the next replica in line
has the window in memory.

| Each of those nodes loads | At the measured rate | Partitions of 2 GB | Of 5.9 GB |
|---|---|---|---|
| Its windows and footers, after which recent traversals need no blob | 1.1 GB in about 10 s | 2.1 GB, 20 s | 6.2 GB, 1 minute |
| Its disk cache, behind queries | 40 MB/s | 33 GB, 14 minutes | 96 GB, 40 minutes |

That is 3.4 GB/s from the store at first, and then 1.2 GB/s. Until the disks are full, 3% of the reads of old data go to blobs: about 2,000 GETs a
second for writes, and 17,000 for cold traversals, nearly all of which then take 100 to 300 ms. About 0.6% of writes wait for a blob.

## An index over 40 billion vertices

Rows lie between their edges, so a backfill reads every segment, and its time follows the bytes on a node: 5.2 times the measured.

| | Measured, 18 GB a node | 96 GB a node |
|---|---|---|
| Idle | About 35 s, and up to 90 s more for the last few partitions | 3 to 10 minutes |
| Under load, with 2% of partitions moving | 13 to 17% in two minutes | 60 to 80 minutes |
| Size | 5.7 bytes an entry | 230 GB |

The pace of 250,000 rows a second on a busy node would allow 160 s. Under load the limit is the background share of blob traffic, which the
backfill splits with moves.

## What saturates first

1. **The tail, before any resource.** A write needs six replicas, and a traversal meets about 50 nodes. One node of 1,000 that stalls delays 5% of
   traversals by a hedge and 0.6% of writes by half a second. So two stalled at any moment break the writes' p99. The measured virtual machines
   stalled far more often than that allows.
2. **The proxies' packets**, at 220,000 a second each way. Proxies hold no state, so add more.
3. **Memory for the window.** Two copies take 13% of the data, out of 15%. If the window passes 5% of the edges, the second copy goes, and each stall
   sends reads to blobs. Past 11%, the first no longer fits.
4. **Refilling disks.** A partition of 5.9 GB takes 2.5 minutes to move warm, and merges of its old segment rewrite all of it. Make the cluster with
   65,536 partitions, of 1.5 GB.

The directory, the disks' read rate and the network's bandwidth all have room to spare.
