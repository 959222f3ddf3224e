# A restore failed, ran out of memory, took another graph, or dropped roles

**Found by** the testers of history and of recovery, and by an earlier check of history (all models).

| How it showed | Cause | Fix |
|---|---|---|
| After a checkpoint was dropped while it was being taken, every later restore and rebuild failed with 404 | Its description landed after the sweep, nothing kept its objects, and a restore always began at the latest description | The sweep recurs (K3). A rebuild uses only listed checkpoints. A restore looks for the objects first, and otherwise says so and reaches the same version from an earlier checkpoint |
| 90 s of history with a large catalog filled a heap of 1 GB | Every epoch's header was kept, each with its catalog | They are folded as they arrive |
| A time just outside one cluster's history gave an unrelated cluster's graph | Clusters were compared only if they had that time | All that have a graph are compared, for names too |
| Roles and audit rules were gone, if the backup had no user and the new cluster had one | The directory took the backup's policy only with its users | The command joins the two policies, so this works before `admin finalize` |
| A run that was killed in its last steps could not be finished, and one in place then missed every erasure | Nothing recorded which graph it was, or whether it had attached | A mark names the source. The manifests show the attach, and the next run or any node finishes it. With only the schema, the next run fences it, proves it empty and unchanged, and attaches |

Two leads were closed too. A restore in place now checks its objects and changes before it stops the live cluster. And it records itself as an heir
only once the cluster has the schema: before, a cluster that went on to hold another graph stayed in the family, which a later restore would sweep.

**A trap.** A run that continues from the schema cannot use what the earlier one staged. Once there are names and no fence, a sweep may have queued those
objects, and would delete them after the attach. This was seen by reading. Such a run stages under new names.

**Cost.** One small read for each object before a restore, and `--check` and a restore in place read the changes once more. Each header's catalog is still decoded,
so the time grows with the history, and six hours of it were not run. A bucket that also holds a copy of the cluster now needs `--source-cluster` for every time.

**Tests.** `RestoreTest`, `LongReplayTest`, `PointChoiceTest` and `KeptHistoryTest`.
