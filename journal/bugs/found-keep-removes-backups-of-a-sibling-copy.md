# `--keep` removed the backups of a sibling copy

**Found by** independent testing of the operator's tools (a model).

**How it showed.** A local cluster's folder was copied twice, and each copy given other ports. Both backed up to one folder with `--keep 1`.
The second removed the first's only backup and its objects, and exited with 0.

**Cause.** A backup knew its source by the cluster's id and the bucket's tenure. Each copy takes the next tenure, so siblings have the same.

**Fix.** A backup records a mark of the directory's history: a version, and the random id of the term of office that wrote it. Before it copies
anything, a run asks the directory whether its history passed through the mark of the folder's latest backup of this tenure, and is refused
otherwise. `restore --from FOLDER` [asks for a file](found-restore-picks-a-copys-backup.md) if a copy and its original share a folder.

**What was tried.** A random id for each tenure, or the directory's addresses, would tell these two apart, but not a copy that keeps its ports
on another machine, nor a cluster that was put back to a snapshot. Every start of the directory is a new office, so marks tell all three. A
receipt in the bucket would have made `backup` need the right to write there.

**What is left.** Backups in formats 1 and 2 have no mark, and are judged by their tenure as before. A copy with the same tenure that was made
after the folder's latest backup is indistinguishable from the original, so whichever backs up first keeps the folder and the other is refused.

**Cost.** Two more requests to the directory for each backup. A cluster that is put back to a snapshot needs a new folder.

**Tests.** `BackupSeriesTest`.
