# A2: a folder's identity vouched for any log in it

**Found by** the audit of the journal and docs, and by independent testing of replication and of the operators' tools (models).

**How it showed.** With the `wal-*` files, or only the oldest, gone from three nodes, the cluster came up serving an empty graph, and a
minute later deleted the flushed objects. With one node's log replaced by a test cluster's, or its `identity` deleted to get a foreign folder
accepted, that log replaced two good copies of every partition, since its terms were higher.

**Cause.** Recovery could notice only a gap between two files. The directory takes "no copy" from a folder that it knows to mean "never
written", and it knew the folder by `identity` alone, which nothing tied to the log.

**Fix.** The file `log-index` (`WalIndex`) holds the folder's disk id and the salt of every file of the log. `LogFolder` sets aside a log
that lacks a listed file, has another salt or disk id, or has frames and no identity. The identity is set aside too, so the directory sees a
new folder. Version 2 of the identity says that the index exists.

A false alarm on three nodes would take the partition down, so the order matters: a file is listed after it is made and before its first
frame, and is taken off the list before it is recycled. Listing every salt made it unnecessary to name the owner in each header.

Setting aside no longer deletes what was set aside before. A crash halfway used to make the next start delete the first half.

**A trap.** An earlier build recycles the log's empty last file and makes a new one before it looks at the identity. A refused attempt to
roll back would thus have changed a listed salt on every node, and the next start would have set all logs aside. The log's version is 3,
which an earlier build refuses before it recycles anything.

**An earlier release's folder** has no index, and the directory has no positions for its processes. At first it was simply trusted once. Now:

| Its log | Shows by | Then |
|---|---|---|
| Lacks its oldest file | Entries of a partition that no image or drop follows | It is set aside |
| Lacks every trace of a partition | The set names the node, so it must have made a copy | It counts as old |
| Lacks its newest file | Nothing | Its partitions wait for all their nodes, and the longest log wins |
| Is another cluster's | That cluster's objects in a manifest, or an epoch that this one has not reached (`InheritedLog`) | The node stops, and says so |

The second row needs the directory to tell an earlier release's process from a new one that died early, so a process's first position is
logged before any set can name it.

**What is left.** If all of a partition's folders lack their newest file, nothing anywhere records that it existed. Another cluster's log that
was never flushed, and has seen no more epochs than this one, holds nothing that names a cluster. Letting its peers outvote it was considered:
the second longest of three logs is right then, but wrong when two lack their newest file, and a foreign log that is shorter is extended by a
join as if it were the start of the right one. Telling those apart takes a digest of the records in every report and join.

**Cost.** The first start after an upgrade needs every node of each set, if only with an empty folder. Two more syncs for each file that is made or retired, off the loop, and a few at each start. Not measured.

**Tests.** `LogFolderTest` removes each part in turn, mixes two folders, and crashes at every step of a life that rolls, retires and scrubs.
`OldFoldersTest` covers a whole cluster without logs. The broken variants are P7e, P7f, P7j and P7k, and `EarlierReleaseFolderTest` covers the upgrade. `WriteAheadLogTest` now takes version 4 as the
unknown one.
