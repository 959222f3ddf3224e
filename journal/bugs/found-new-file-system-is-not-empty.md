# `backup` and `export` refused the root of a new file system

**Found by** reading the code (a model), and then shown on real processes.

**How it showed.** Given a folder that held only `lost+found`, as a freshly made and mounted disk does, both said that it was not empty.

**Cause.** Each had its own test for an empty folder, and counted every entry.

**Fix.** They share one, which allows that folder. The servers' folders never had to be empty.

**Cost.** None.

**Tests.** `aNewFileSystemCountsAsEmpty` in `BackupSeriesTest`, and `ExportManifestTest`, which exports beside such a folder.
