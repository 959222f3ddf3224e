# A13: two copies were believed, though both lacked acknowledged writes

**Found by** the audit of the journal and docs, and by independent testing of suspected losses (models).

**How it showed.** After all three nodes had stopped, two came back with older folders, or with one bad byte in the last frame of each log.
The third, which was whole, started a few seconds later. By then the two had recovered the partition, and the graph had gone back in time.

**Cause.** `CopyReports` believed any two copies after a second, which is right only if at most one disk is old. A damaged last frame looks
like a torn one, and was dropped without a word.

**Fix.** Each heartbeat says how far the process has durably written, and the leader logs that every 150 ms while it moves (`LogNotes`). The
node's `log-index` keeps, for each earlier process that a set still names, where its writes end in this log and whether a broken frame
followed (`LogRun`). A folder that holds less than the named process is known to have written vouches for nothing. A partition recovers
without its last node only from two folders that are not old, of which one dropped no frame. With all nodes back, one that is not old is
enough. A frame's checksum now includes its file's salt, so that a frame whose mark is damaged can be told from a recycled file's contents.

**What was tried first.** One position for each node, reset when its folder changes. That loses the case in which all nodes start once on
the wrong disks, and the operator then mounts the right ones: nothing would be left to recognise them by. And an old folder, once it runs,
soon writes past the recorded position. Positions are therefore kept for each process, and nothing is ever reset.

**What is left.** A folder that is older than its log by less than about 0.3 s passes for whole. A last frame of that age whose mark and
payload are both destroyed goes unnoticed. The third node is missed only if that happens to two nodes at once.

**Cost.** Up to seven more entries a second in the directory's log under writes, and none when idle. After a power loss that tears two logs,
their partitions wait for the third node. If all three folders are old, the partition stays down. Not measured.

**Tests.** `OldFoldersTest` and `LogFolderTest`, with the broken variants P7c and P7d.
