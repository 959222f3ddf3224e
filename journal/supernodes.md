# Supernodes, end to end

The store's long lists came with the design: chunks with bounds, counts, and an index of far ends. This entry is about
what remained when a 50-million-edge vertex was put through the whole cluster.

The benchmark's hub is computable: edge `i` has time `i`, and its payer and amount follow from `i`. So one number
describes the list at any moment, and each answer is checked exactly, including after writes. The files interleave
the edges, so that the order of ids is not the order of time.

The reads needed no change: the planner already sent counts, partners and ordered limits down. Two other things did.

## The staged delete was quadratic

Each batch asked for "any 16,384 edges". The store starts such a read at the head of the list, so batch `k` walked
the tombstones of all the batches before it. We found this by reading the code, after 2 million edges took 60 s on an
overloaded machine; that figure is not comparable with the ones below.

| Option | Verdict |
|---|---|
| Page by `id > last ORDER BY id LIMIT n` | Not built. A group of the list is sorted by time, so finding the least ids needs a pass of its own for each batch |
| One long read feeding the batches | Not built. It would hold back flushes for minutes, and each batch would still have to check that its edges exist |
| A floor: the least id of the last batch | Built first, and lost. 4 million edges took 19.5 s, which looked fine. At 50 million it fell to 39,000 edges a second with a third gone, and then to 26,000, and we stopped it |
| A range of ids with both bounds, whose width adapts | Kept: 50 million edges in 140 s, or 357,000 a second. The delete still ends only on a short read with no bounds, so the sweep cannot cause a wrong result |

With the floor, thread dumps showed the readers looking up tombstones. Our reading is that a group of the list is sorted
by time, not id, so a batch cut by its limit leaves dead rows above the floor, and each later batch looks them up in every
layer of tombstones. A range is taken whole, so the filter on ids drops all dead rows before any lookup.

A profile of the 4-million-edge delete also showed the storage node's reader spending 62% of its time walking the hub's
changes in memory, which led to the second change.

## One vertex's changes piled up in memory

A read of a vertex walks its whole chain of unflushed changes. That is right for ordinary vertices, which have a few.
But a partition was flushed only when its log reached 32 MB, which a hub fills with several hundred thousand entries.

We considered indexing long chains in memory, and rejected it as a second copy of what segments already do. Instead a
table counts entries in 256 buckets by chain, and asks for a flush when one bucket passes 16,384. It counts only past
its first megabyte, so ordinary partitions pay one comparison. We have no clean measurement without this change. With
it, the hub's degree took a median of 1.3 ms with nothing in memory, and 3.9 ms right after 20,000 edges a second.

## Measurements of release 0.1.0

`keystone bench supernode` imports a vertex with 50 million edges from a million payers, beside the
[`fraud`](../docs/benchmarks.md) graph at size 1. It times each operation through the Java driver, adds edges in an open
loop while `fraud` runs, and times the operations again. Every answer is checked against a model.

```sh
./keystone bench supernode --dir /tmp/supernode --rounds 1000 --rate 3000 --server-cores 0-5 --load-cores 6-7
./keystone bench supernode --size 0.1 --rounds 5 --seconds 12 --rate 500 --edge-rate 5000 --index --delete
```

On an 8-core VM, with the whole three-replica cluster on 6 cores. Milliseconds, over 1,000 warm runs of each:

| Operation | After the import: median | p99 | After 750,000 new edges: median | p99 |
|---|---|---|---|---|
| Degree | 1.8 | 2.7 | 2.3 | 3.0 |
| Newest 100 | 2.9 | 4.2 | 2.6 | 3.3 |
| A window of 1,000 edges | 2.9 | 5.3 | 3.5 | 4.4 |
| An edge between two: there is one | 1.8 | 4.3 | 1.8 | 3.4 |
| An edge between two: there is none | 2.1 | 3.7 | 2.4 | 4.0 |
| `MERGE` that finds | 1.3 | 2.6 | 1.0 | 2.3 |
| `MERGE` that creates | 3.7 | 6.0 | 3.1 | 4.4 |
| Deleting an imported edge | 3.1 | 5.8 | 2.5 | 4.0 |
| Adding an edge | 3.2 | 5.5 | 2.5 | 4.1 |

- The import takes 30 s. Reading every edge takes 4.8 s after it, and 8.5 s after the writes.
- For 30 s the vertex took 20,000 new edges a second, each in its own transaction, with no failure and a p99 of 28 ms.
  Beside it, `fraud` at 3,000 traversals a second kept a p99 of 13 ms for traversals and 26 ms for writes. One
  shorter warm-up step at half those rates had a p99 of 70 ms for `fraud`'s writes and 138 ms for the new edges.
- The second command, on all 8 cores, starts an index of the edges and at once adds 75,000 more. The index then agrees
  with the model. `DETACH DELETE` takes 140 s, and leaves no half of an edge and nothing that the index finds.
- With `--up='--storage 4' --keep` in place of `--delete`, draining two nodes in turn moved the vertex and changed no count. The proxy
  was then killed 30 s into a `DETACH DELETE`, with 38 million edges left. Its successor finished within 135 s, and left no half.

`SupernodeTest` runs the same checks on 300,000 edges. It also drains a node during an index build, and kills the
proxy in the middle of the delete.
