# `restore --from FOLDER` took the backup of a copy of the cluster

**Found by** reading the code in independent testing of the operator's tools (a model), and then shown on real processes.

**How it showed.** A local cluster's folder was copied and given other ports. The original went on, and was backed up. All vertices were
deleted in the copy, which was then backed up to the same folder. A restore from that folder succeeded, with 0 vertices of 101.

**Cause.** A later tenure was taken for the cluster's successor. [An earlier fix](found-keep-removes-backups-of-a-sibling-copy.md) doubted
that only once the original had backed up again, which a lost original never does.

**Fix.** A folder whose backups have more than one tenure has no latest. `restore` lists the latest of each, and asks for a file.

**What was tried.** Asking whether the copy's history includes the original's last backup was dropped before it was built. A copy made just
after that backup passes, and is no more the successor for it. Refusing the copy's backup would stop the backups of a cluster that has really
moved.

**Cost.** After a hand-over, a restore or a check from the old folder needs a file's name.

**Tests.** `aFolderThatACopyAndItsOriginalShareHasNoLatest` in `BackupSeriesTest`. It used to assert that the copy's backup was chosen.
