# Backup and restore

## Objects, not rows

Export already gave one consistent version, so a backup could have been an export with a catalog beside it. But that is never incremental, reads every row
through the storage nodes, and loses edge ids, index files and the system's own records. Copying a [pinned](pins.md) version's objects keeps all of those. At size 1,
both were measured on one 8-core machine:

| | Out | Again, after a minute of writes | Back in |
|---|---|---|---|
| Export and import | 4.1 s, all served by the nodes | All of it again | A whole import, and every index built again |
| Objects, before the pacing below | 2.2 s, with no byte served by a node | 19 MiB of 491 | 1.7 s |

The price is that a restore needs the same number of partitions. Export remains the way to change it.

Objects never change and names are never reused, so "incremental" is only "skip the names that the folder has". There is no chain to break. The skipped files are
read back on every run, because otherwise one rotten file would spoil every later backup in silence; that took 0.1 s for 491 MiB in the page cache.

## Flushing for a backup

The unflushed changes could have been fetched as log tails, and replayed at a restore. That needs the verdicts of pending transactions, and makes the log's format part of
the backup's. Having each partition flush past the pin needs neither.

The first version started those flushes as fast as the usual bounds allowed. Beside `fraud` at 6,000 traversals a second, one run each:

| Flushes | A full backup takes | An incremental one | Worst second's p99, traversals | Writes |
|---|---|---|---|---|
| At once | 4.7 s | 3.7 s | 120 ms | 154 ms |
| Spread over 6 s | 8.2 s | 7.0 s | 18 ms | 33 ms |

Nobody waits on those seconds, and clients do wait on the others.

## A restore is an import

Writing manifests straight into new nodes' logs would need a special start-up in every role. Attaching the backup's segments in one transaction needs one new directory
command, for the catalog. Placement, failures in the middle and the sweeping of a failed attempt are then the import's, and the number of nodes plays no part. What is left
is a short window between the catalog and the attach, in which a killed restore leaves a schema with no graph. Closing it would need a commit that carries a command; the cluster is
new, so discarding it was judged cheap enough.

The cluster must never have been written to, not merely be empty: a proxy may hold a leased block of ids that the backup also uses.

## Ids after a restore

Going on from the backup's next id repeats the ids of the writes that were lost, which clients have seen. Adding a fixed margin fixes that once, but two restores of one backup
then repeat each other. A random start would collide by chance, and be too large for JavaScript. So the start is a line that rises with the clock, at 2^24 ids a second: 56 times the
target's write rate. This is the one place where a clock is trusted, and the maximum with the backup's own counter keeps a wrong clock from ever corrupting the graph. By reasoning, a chunk that
mixes edges from before and after a restore spends about 3 bytes more on each id; that was not measured.

## Measurements of release 0.1.0

At size 1 (18 million edges, 1,024 partitions), with four storage nodes, the local blob service and the command all on 6 cores of an AMD EPYC virtual machine. Each
is one run, with the folder on the same disk. The load is `fraud` at 6,000 traversals and 4,500 writes a second.

| | Took | Copied | Worst second's p99: traversals, writes |
|---|---|---|---|
| Full, at rest | 7.3 s | 474 MiB | |
| Full, under load | 8.2 s | 481 MiB | 18 ms, 33 ms |
| Incremental, a minute later | 7.0 s | 19 MiB of 491 | 12 ms, 25 ms |
| Restore into five nodes | 1.7 s | 494 MiB | |

Without a backup, that p99 is about 3 ms and 8 ms. The copying takes 1 to 2 s of a full backup, so it runs at 250 MiB a second or more.

```sh
./keystone bench fraud --dir /tmp/fraud --up='--storage 4 --memory 800m' --rate 6000 --seconds 100 --timeline --server-cores 0-5 --load-cores 6-7 \
  --at '20:run:taskset -c 0-5 ./keystone backup --dir $DIR --to /tmp/backups' --at '80:run:taskset -c 0-5 ./keystone backup --dir $DIR --to /tmp/backups'
```

In another run, a backup and an export were started at rest, and then kept paused for all but a few milliseconds in every few seconds. For the next 160 s the cluster took that load, moved
2% of its partitions at a time, and had one node killed, one paused, and the directory's leader killed. Both then finished. The export, and an export of the restored backup, had
exactly the 20 million rows of an export taken beforehand.
