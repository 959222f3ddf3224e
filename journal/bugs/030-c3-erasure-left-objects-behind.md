# `admin erase` said that nothing was left, while deleted data was in the bucket

**Found by** the testers of upgrades and of object stores, and by a rerun of an old reproduction (all models).

| How it showed | Cause | Fix |
|---|---|---|
| After two restores in place from backups, four segments kept deleted names for good | The heir inherited the clusters in `history/heirs/`, which a backup does not copy. Objects in other folders were skipped, and counted as deleted | A restore takes over every cluster whose folders the descriptions share (K8). The erasure ends by listing the bucket, and fails if it finds objects that nobody owns or names |
| After `take-bucket` by a copy, the original's later descriptions kept indexed values | The sweep spared later versions, whatever their owner epoch | It compares the epoch first (K3) |
| With suspended versioning, old versions under the earlier cluster's id were not reported | The survey took only the cluster's own id | It takes the inherited ones too |
| A held-up file of changes landed after the command, and stayed | The archive was swept once for each move of its start | It is swept every 30 s for 15 minutes, as segments are, and the command counts such uploads |

**Repair.** A cluster that 0.3.0 restored takes over the folders that it lacks once the format level is 2, since the directory must log that. Until then
the command fails, and names an object. It never takes a folder whose cluster has backups in the bucket, because its sweep would destroy them.

**Stores that will not tell.** Where the question about versioning is refused, the node now deletes a name that does not exist, and a delete marker with an id
fails the command. That was tried on a mock only. Soft delete still cannot be seen through S3's API, and the command still only says so.

**Cost.** One listing of the descriptions every 30 s. The archive's 17 folders are listed 30 more times after each sweep and each new coordinator.
An erasure after a restore in place lists the whole bucket once.

**Tests.** `KeptHistoryTest`, `ResidueSurveyTest` and `SharedBucketsTest`.
