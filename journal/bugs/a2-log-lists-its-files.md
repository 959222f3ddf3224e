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
| Lacks its newest file, as its peers do not | Their longer logs | Its partitions wait for all their nodes, and the longest log wins |
| Lacks its newest file, like all others | The directory's log has a finished commit that no node has (`InheritedCopies`) | All partitions stay down |
| Is another cluster's | That cluster's objects in a manifest, or an epoch that this one has not reached (`InheritedLog`) | The node stops, and says so |
| Is that of another cluster, which never flushed | Its first committed records differ from a peer's (`LogDigests`), it runs past a peer's manifest without having it, or its last commit is of a transaction that the directory has neither decided nor finished | Its partitions stay down until it has its own folder or an empty one |

The second row needs the directory to tell an earlier release's process from a new one that died early, so a process's first position is
logged before any set can name it.

Letting two peers outvote a third was considered, but a set often has only two members after an orderly stop. Staying down needs no change to joins, and the
leader names the nodes. The checksums cover only records up to a committed prepare, since a deposed primary's tail may rightly differ.

A foreign log beside peers without a write was first thought to be beyond telling, since the peers look just as if they lacked their newest file. A later audit (a model)
saw that the directory can tell: every release logs a commit there before any node hears of it, and a session keeps the numbers of its finished transactions.
The leader judges a process when it reports, since writes that fail while the partitions are down may come to take the same number. Clusters of both earlier releases
that were killed under load still opened, with every acknowledged write. Such a log now also keeps its partitions down where its peers' higher terms would have replaced it.

**Tried and undone.** Every release makes the next file when the last is half full, so a last file with 1,000 frames past its middle was taken to have lost its
successor, and was set aside. Independent testing of that (a model) killed 271d43c0 during an erasure, which replaces the empty successor on all nodes at once, and
all three sound logs were set aside. Each start of those releases takes that file away too. Excusing a folder that has a `spare` would have left a smaller window of the same kind.

**What is left, and why.** All of a partition's folders may lack their newest file unnoticed if either the directory has made a snapshot since the last commit, which it does every 10 s, or a node that is whole has that
commit or a later flush. Compare such a cluster with one whose nodes were killed just before they began that file, and whose later writes all timed out.
These are all that 271d43c0 and 0.1.0 store:

| Record | Why it does not tell the two apart |
|---|---|
| The log's earlier files | A file points back to the one before it, never forward, and is not changed when the next begins |
| `identity` | It is written once |
| `mark` | It says what the node had heard, and is written beside the log with no order between them. A node can hear of an epoch and die before it has logged its promise |
| The directory's epochs and terms | They rise when the directory decides, before any node logs them. Stopping a cluster node by node usually leaves them ahead of every log |
| The directory's sessions | A snapshot has one set of finished transactions, committed and aborted alike, with no versions or partitions |
| The directory's log | A commit names no partition, and those before the snapshot are not replayed |
| The bucket | Writes that were never flushed leave nothing there. An object that no manifest names is also what a job leaves when its node is killed |

The look for the last commit also gives no verdict if a member starts with an empty folder, or if some set is complete while other nodes stay away for over 10 s, since the
absent log may have held it. A rule that refused the first cluster would so refuse the second, which is whole, and it would stay down for good.

One kind of evidence is unused. A whole node may hold one half of a committed edge, whose other half was in the lost file. Using it would take a comparison of transactions
between partitions, since the other side may rightly hold only the prepare. It would miss every write without such an edge, and was not built.
[It was later](upgrade-misses-lost-log-files.md), along with a reading of the entries before the snapshot.

A foreign log still passes if its peers' logs have no commit and no flush in any partition that they share with it, and this cluster has used the id of each of its partitions' last commit.
That may have been for a write that aborted, or went to other partitions, or in a session older than the 256 that the directory keeps. A later leader judges afresh, so
writes that failed while the partitions were down then count too.

**Cost.** The first start after an upgrade needs every node of each set, if only with an empty folder, and waits up to 10 s for a node that has the last commit. Two more syncs for each file that is made or retired, off the loop, and a few at each start. Not measured.

**Tests.** `LogFolderTest` removes each part in turn, mixes two folders, and crashes at every step of a life that rolls, retires and scrubs.
`OldFoldersTest` covers a whole cluster without logs. The broken variants are P7e, P7f and P7j to P7o, and `EarlierReleaseFolderTest` covers the upgrade. `WriteAheadLogTest` now takes version 4 as the
unknown one.
