# A backup to a bucket deleted itself, other backups, or a live graph

**Found by** the testers of upgrades, of recovery and of object stores (models), in ten ways, on real processes.

**How it showed.** `backup --to-bucket` said "Backed up", and afterwards a backup or a running cluster's segments were gone:

- after a cluster was put back to a copy of its folders, or after `take-bucket`;
- when two clusters shared objects through a restore in place, or a restore in place began during the backup;
- when two runs overlapped;
- with an endpoint left out, with two addresses of one store, or after one empty answer to a listing.

A flipped bit also passed `backup`, `restore --check` and `restore`.

**Cause.** Backups to buckets were written beside those to folders, without their rules. Pruning took all in its cluster's folders for garbage unless
one listing showed a description of that cluster which named it. So whatever hid a description, or used those folders, became a deletion.

**Fix.**

- `Series` holds the rules for both kinds: whose history may continue a series, what `--keep` removes, and which objects may be needed.
- A bucket has no lock, and the client uses no conditional writes. So each side first writes what it intends, and then reads what the others intend (K11).
  A backup writes its plan, a pruner its removal, and a restore in place its claims. Of any two, at least one sees the other.
- The plan holds the directory's mark, so a description keeps its format.
- The first backup records the list of endpoints (K12). A listing that does not say where it ends is asked for again, and has each name once.
- Every object passes through `Passage`, which checks its pages. That includes those that a backup reuses, so the next backup mends damage.

| Idea | Why not |
|---|---|
| The checkpoint as the lock | It orders one cluster's runs, but not another cluster's, or a restore |
| Look for claims before each batch of deletes, under a lease | It needs a timer where an order suffices: the description goes first, and the restore reads it after its claim |
| Refuse a second cluster, as a folder does | Buckets that are already shared had to be made safe anyway |
| Delete nothing where any cluster has a claim | An empty cluster that waits on the bucket of backups would stop `--keep` for good |

**Cost.** Each backup reads the whole graph from one bucket or the other, and lists the target five times or more. A restore by copy needs temporary space. A restore
in place reads a backup through unless it is given `--unchecked`. None of this was timed. One timer remains: a killed run's removal lapses after an hour.

**What it cannot tell.** Backups of 0.3.0 have no mark, so a cluster that was put back and has since passed their versions is not refused. Their bucket has no record
of its endpoints, so the first list is judged by where the objects lie.

**Tests.** `BucketBackupTest` forces each order, and `sim/broken-rules/rules/bulk-backup.txt` takes the rules out one by one. `S3AnswersTest` has the listings.
