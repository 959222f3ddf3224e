# A13: two copies were believed, though both lacked acknowledged writes

**Found by** the audit of the journal and docs, and by independent testing of suspected losses (models).

**How it showed.** After all three nodes had stopped, two came back with older folders, or with one bad byte in the last frame of each log.
The third, which was whole, started a few seconds later. By then the two had recovered the partition, and the graph had gone back in time.

**Cause.** `CopyReports` believed any two copies after a second, which is right only if at most one disk is old. A damaged last frame looks
like a torn one, and was dropped without a word.

**Fix.** Each heartbeat says how far the process has durably written, and the leader logs that every 150 ms while it moves (`LogNotes`). The
node's `log-index` keeps, for each earlier process that a set still names, where its writes end in this log. A folder that holds less than
the named process is known to have written vouches for nothing. A partition recovers without its last node only from two folders that are not
old. With all nodes back, one that is not old is enough.

**What was tried first.** One position for each node, reset when its folder changes. That loses the case in which all nodes start once on
the wrong disks, and the operator then mounts the right ones: nothing would be left to recognise them by. And an old folder, once it runs,
soon writes past the recorded position. Positions are therefore kept for each process, and nothing is ever reset.

**The last 0.3 s.** Heartbeats lag, so with that fix alone two folders that were under about 0.3 s old still passed for whole. Now each answer
to an append says how far the backup's log is durable, the answers to prepares and outcomes pass that on for all replicas, and the tick that
commits or finishes a transaction carries it. The leader logs the positions in the same entry as the work, or an earlier one. So the
directory knows of every committed write where each replica's log must reach. No stored format changed.

The outcome matters as much as the prepare: a folder that has the write as pending asks a directory that has forgotten the decision, and
aborts it. A retired session's decisions are forgotten without any tick, and a joiner enters a set without one, so a heartbeat that brings
requests also brings the positions of the primary's peers.

Waiting for the third node whenever no copy has run throughout would have been simpler. But a power cut that destroys one machine would then
leave its partitions down until someone starts an empty node under its name, and an empty folder proves nothing about the other two. Waiting
only if something had committed since the last note comes to the same, under any load.

While the positions lagged, a node also had to remember that it had dropped a broken last frame, and two such folders waited for the third. A
tester (a model) pointed out that a power cut which tears two logs and destroys the third machine then needed an operator. With exact
positions, a dropped frame on which anything relied makes its folder old, and any other does not matter, so that rule is gone.

**What is left.** Nothing that was committed. Two such folders may lack a manifest of the last 0.3 s, whose predecessor's objects are kept
for 30 s, and for as long as the directory does not answer.

**Cost.** About 8 bytes for each replica in an answer, and for each node in a tick of work and in its entry. Up to seven more entries a second
under writes, and none when idle. If all three folders are
old, the partition stays down. Not measured.

**Tests.** `OldFoldersTest`, `BarelyOldFoldersTest`, `OldSnapshotsTest` and `LogFolderTest`, with the broken variants P7c and P7g to P7i.
