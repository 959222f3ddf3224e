# A second backup under one name copied nothing

**How it showed.** `backup --to-bucket --name nightly`, run again after a write, printed "Backed up" with the first version and exited with 0.

**Cause.** A worker that comes after the others have completed the backup must succeed, and every run was treated as such a worker.

| Option | Verdict |
|---|---|
| Replace the backup | A late worker would start a new one that nobody finishes, and a name would no longer mean one version |
| Fail whenever the backup is complete | If few objects are new, the first worker completes it, and all others would fail every night |
| Fail unless `--workers` is given | A timer with workers and a fixed name still backs up once |
| Let a late worker pass if the cluster is unchanged | A cluster in use always has changed |
| **A receipt for each worker** | A late worker has none while its crew has some. Anything else is a repeat, and fails with the backup's date (K16) |

A run may also finish a backup whose checkpoint is still listed, since the run that completed it died before dropping that.

**Relatives.** `--to` takes a new version each time, and `export` refuses a folder that is not empty. A run that resumes an unfinished backup keeps the
first run's version, as the manual promises, so the summary now gives that time. With a fixed name, the night after an interruption completes the
older backup, and the next one fails.

**Cost.** One object of a byte for each worker, removed with the backup. If all workers are run again after one was killed, those that start after the
backup is complete fail, since that is just what the next night looks like. Before `admin finalize` no receipts are written, and any worker
passes for a late one.

**Tests.** `BucketBackupTest`, where two failed first. `SharedBucketsTest` repeats every complete backup. `DrillsTest` had asserted the bug. K16a and K16b.

**Not checked.** Workers of two releases in one crew.
