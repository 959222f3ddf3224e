# An unfinished restore served a schema with no graph

**How it showed.** A restore that died between its catalog and its attach left a cluster that answered every query with nothing, and took writes.
It could also be backed up, exported, and restored from. The manual only warned.

**Cause.** The fence around everything ended with the command's session, and never stopped reads.

**Fix.** From level 3 the directory adds a fence of no session as it takes the catalog, and the restore lifts it last (A15). Statements, backups, exports
and imports are refused while it stands. While the restore's own fence is there too, statements wait instead, since the end is seconds away. The history
of such a cluster is passed over, so the next restore no longer asks for `--source-cluster`.

| Option | Verdict |
|---|---|
| A field in the catalog, and a command to clear it | A new version of the catalog and of the log, for what a fence and `OpenFence` already express |
| Clear it with the attach's commit | No rerun would be needed after a death in the last moment. But the directory would have to guess which commit that is, and the command has not reported success |
| Close the cluster when the uploads begin | Until the catalog it is a new, empty cluster, which a failed restore leaves usable |

**What the seeded sequences found.** A second run knew of an attach only by the names of the segments, since a pinned manifest has no imports. Once those
were merged, it refused the cluster as written to, which would now have closed it for good. Behind the fence, any vertex shows the attach.

**Cost.** One look at the list of fences, usually empty, for each attempt. A restore that dies after its attach must be run again before the graph is served.

**Tests.** Two in `RestoreTest` failed first. `SharedBucketsTest` kills every second restore by copy. The test of a cluster that is changed between two runs
now runs at level 2, since at level 3 the change is refused. A15a to A15c.

**Not checked.** `admin finalize` between two runs of one restore.
