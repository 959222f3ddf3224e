# Four faults were left by the fixes of transactions, retentions and import

**Found by** independent testing (a model that wrote none of those fixes), on real processes, through JavaScript's driver and the command.

## Found and fixed

| How it showed | Cause | Fix |
|---|---|---|
| A retention in milliseconds was set in an open transaction. Another client's edge in seconds was acknowledged, and gone after the commit | The fit was judged at the call, and writes are checked only from the commit on | The commit judges the latest times again |
| A retention that was committed 100 s after its call stayed 103 s behind for good, and `status` blamed an outage | It carried the time of its call, and the directory took the difference for a leap | The commit adds the time that its proxy has measured since |
| A retention in milliseconds was corrected to seconds. From then on every write was late, and the error advised `dropLateEdges`, which would have lost them all | A cutoff never falls, and the first unit had put it past every time in the second | The change is refused |
| `id,emp,boss,start,end` loaded edges from `start` to `end`, with exit 0 | One of the first two columns being the edge's own was taken to show that the ends come later | Such columns are skipped before the first two are counted |

Replaying the transaction at its commit would also have judged the fit again. It was not built, since one that had counted a busy type's edges
could then never commit. The commit's own reading costs a second sample, and cannot see the transaction's writes. So it is left out where
the committed times did not fit at the call, and only the transaction's corrections made them fit.

## Seen and left

- A write whose statement ran before a retention was committed is not refused at its own commit, and its late edge vanishes. The manual says so.
- Seconds from before 2001 are not recognised as another unit. One such edge beside a recent one in milliseconds expired at once.
- `Ana,unknown` above `Bo,40`, and `ID,Idaho` above `IA,Iowa`, are taken for headers. In a file with semicolons, a column of only `1.250`
  and `2.500` is read as decimals. Nothing in those files says otherwise.
- Import asks about `iata,airport,country`, `country,2019,2020`, `user_id,friend_id` and `parent,child`, though their first columns are right.
  Each message gives the flag.
- LDBC's `Person.id|Person.id` is refused, as it was before, and no flag can tell the two columns apart.
- `ANY SHORTEST` from a vertex with 11,000 edges to 3,000 others, returning the paths' edges, passes the 768 MiB of a transaction. So it did before.

## What held

| Area | Tried |
|---|---|
| Transactions | Rollback, timeout, termination, a closed session and driver, failed batches, and racing changes of indexes, keys, constraints, time properties and users. Own reads by scan, degree, index and shortest path. Duplicates written before the commit |
| Faults | Two clients swapped a constraint and an index in one transaction (126 commits), two raised a cutoff with a counter (223 commits, 73 rollbacks), and one wrote duplicates. Proxies were killed three times, the leader twice and a node once. No state was torn, and no duplicate got in |
| Upgrades | Clusters of both previous releases, with 15 values of time under four kinds of expiry, killed and opened by the new build. The same edges were there after the upgrade, an erasure, a restart and a restore of their backups. Erasure removed expired values from every file. Starting to expire added 2 bytes to 104 MB of objects, and 49 kB to 90 MB |
| Pages | 45 statements in pages of changing sizes on two proxies, through index builds, a flush, a drain and a killed node. Neither rows nor order changed |
| Export | Odd and empty names, constraints on empty and second labels, indexes and retentions, from an upgraded cluster to one with other partitions |
| Import | 89 CSV files and 23 Parquet files, from DuckDB and Arrow. Spark's and Hive's were Arrow's with their metadata |

**Not tried:** the erasure's questions to a store with versioning, a real Spark or Neo4j, other drivers, clusters of release 0.1.0, the loss
of old log files, and idle transactions against the caches. The kills fell where they might, and were not aimed at a commit.

**Tests.** `CatalogCommitTest`, `RetentionFitTest` and `EndColumnsTest`.
