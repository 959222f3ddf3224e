# History in the bucket

## The problem

The bucket held segments, but no manifest or catalog. Losing the directory's disks left objects that nothing could open, and a backup, which
one process copies, lost every write since it was taken. The aim was a restore to any second from the bucket alone, with no change to how a
write is prepared, replicated or committed. [The protocol](../docs/protocol/history.md) has the rules that were built.

## What was planned, and what was built instead

The plan was written before the code was read closely. None of the options that lost here was built, so the reasons are arguments and
arithmetic, not measurements.

| Plan | Built | Why |
|---|---|---|
| Archivers are sessions, as proxies are, and a fence makes one the coordinator | Storage nodes archive, and the primary of partition 0 coordinates with no fence | Only nodes have the bucket's credentials. A session would also tick five times a second, and its expiry would make every primary list its imports |
| A checkpoint starts as an ordinary pin, and is listed in the catalog once it is whole | Its version is that of the directory's entry which lists it, in a table of its own | No flush can be ahead of a new entry, so there is no race to lose, and a new coordinator simply goes on. A change of the catalog makes proxies compare editions and speculative reads run again. And the catalog would have had to hold catalogs |
| A mark in the bucket follows each logged header, and a restore takes only marked ones | No marks | A header is written after its files, and says only what committed between two versions. That is true whoever wrote it. Two coordinators can leave epochs that overlap, so a restore applies each version once. This saves an upload a second, and an epoch is safe before it is confirmed |
| The frontier holds flushes back | No flush waits. One stops at the frontier only if that takes in nine tenths of its commits | The frontier is a second or two old, and a node that is short of room must flush within milliseconds. A spill is one small upload, where a smaller flush is more merging later |
| The archiver reads spills, and copies them into the epoch | The epoch names the spill | A spill is already a file of changes. So an epoch after a long stall holds no more than the nodes' logs do |
| An import's objects are copied, or a checkpoint follows each import | Manifests go on naming them until the oldest checkpoint is past the import | No copy of terabytes, no checkpoint for each small import, and no seconds after an import that cannot be restored |
| Each primary replays its own partitions, so epochs are joined by the hour | The restoring process replays into a store of its own, flushes, and attaches the result | It is the existing restore from there on: all or nothing, and no new state in nodes. It reads each file once, so nothing needs joining. The simulator runs the same code. The price is that one machine does all the replay |
| A restore in place takes over the cluster's identity, and pins the checkpoints that it finds | It makes a new cluster, which deletes none of the old one's objects until that history has expired | Versions start again in a new directory, so old pins would mean nothing there. One filter in front of all deletes is easier to trust than a rule for each kind of object |

A restore logs the inheritance only after its segments are attached. In the other order, a restore that failed would leave an empty cluster
that, a day later, swept away the only copy of the graph.

That was not enough. An independent test killed a restore between the catalog and the attach. The failed cluster archived its empty graph,
the next restore chose that as the latest, reported success, and inherited the real one. A cluster's history is true of that cluster, but
need not be of the graph that an operator means. So each restore now marks its beginning and its end in the bucket. Passing over an unfinished
cluster in silence would be as wrong, if it has been in use since, so the command asks.

## Erasure

A checkpoint that is taken just before a purge keeps what the purge removes, for the checkpoint's whole life. Purges are therefore scheduled
within `--erase-within` less that life: 5.75 days in place of 7 by default, or 22% more rewriting. For the same reason `admin erase` must
take its fresh checkpoint after the rewrites, and not at its start.

## What a change feed can build on

A file of changes holds each prepare's bytes as the log has them, with its commit version, so a user or metadata that is added to a prepare
is archived with no change here. Epochs can overlap, and their bounds depend on timing, so a cursor must be a version, a transaction and a
position, and never an epoch. Earlier values of rows are not there, and would take a second version of `ChangeFile`.

## Checking it

The simulator compares every epoch that appears in the bucket with the prepares that it saw and the directory's log. Twice in each run it
restores a copy of the bucket from each checkpoint, and compares every row with a plain model.

**That second check at first checked nothing.** All seeds passed, and two of nine broken variants were not caught. The check ran on a bare
fiber, and what a fiber throws after waiting for a future goes into that future's callback, which drops it. The coordinator's own fibers
had the same fault, where an unexpected error would have stopped the archive without a word. Both now go through `Fiber.submit`.

With that mended, 99 of the first 100 seeds passed. The other was lost data in a merge that takes several jobs, which ran one of them
without its newest input. History had no part in it but to change the seed's timing.

## Measurements

One run of `churn` at `--size 0.2 --memory-percent 70`, with 1,000 traversals and 750 writes a second, 4 nodes and 64 partitions, on a
32-core machine that was heavily overloaded with other work:

| What | Result |
|---|---|
| CPU samples of all servers with a frame of the history's code, over 40 s | 20 of 13,250, or 0.15%. That leaves out its requests' cost in the S3 client and the blob service |
| Objects in the archive afterwards | 150 headers and 417 files of changes, so about 270 spills. With a barrier for each epoch, that is about a tenth of the cluster's 49 uploads a second |
| A restore in place after deleting every folder but the bucket's, with an import of 3.6 million edges and 5.7 MiB of changes to replay | 18 s, of which 10 are the wait for the old cluster's leases, and about 3 the replay and the attach. The count of edges was the same |

Spills outnumber epochs because such small partitions flush every few seconds. A replay of many minutes, and the archive of a cluster of
over 30 nodes, have not been run.

## Not built at the time

[The change feed](change-feed.md), [a rebuild and a restore into more partitions](rebuild-and-resume.md) came later.

- Rebuilding one lost partition. The archive stops while a partition is down, so the other partitions' later writes are only in their logs
  and spills, and a restore leaves them out.
- A restore into a multiple of the partitions, and a replay or a copy by several machines. Partitions are independent in `Replay`, and each
  file names the range of them that it holds, so the work can be divided as an import's is.
- Reads of a checkpoint have the same priority as any other.
