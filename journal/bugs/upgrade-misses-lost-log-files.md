# The upgrade served a cluster that had lost its newest log files

**How it showed.** Release 0.2.0 wrote 4,050 vertices, was restarted, wrote 250 more, and was stopped 25 s later. With each node's newest log
file removed, 22c4b910 served 4,050. [The earlier entry](a2-log-lists-its-files.md) has the checks that existed, and named one unused clue.

**That clue would not have caught it.** When all nodes lose the same stretch, no half of an edge is left, and these writes had no edges.

**What did.** The earlier entry says that commits before the directory's snapshot are not replayed. They are still on disk, though: a member
deletes a log file only when all of its entries are covered. `CoveredCommits` reads them at the first start, and stores the last finished
commit in the snapshot, since that start rewrites the folder. The existing check then applies, and still does after a restart.

The state that those entries were applied to is gone, and a version that is too high would keep a sound cluster down for good. So a request
to commit counts only if it is the first for its transaction, no primary had aborted it, its session had not expired, and its fence version
was certainly current. The first rule for that missed a cluster whose last act was `CREATE CONSTRAINT`. A session's opening now bounds the
fence version too.

**The clue of the halves** is built as well, for a larger cluster in which only some nodes lose a file. A log that has a committed half proves
that the other end's members had the prepare, so they must have it pending, or a version at least as high. Each copy reports the last 16
partitions that it reached, as all would grow with the square of their number. No partition comes back until all members have reported, or
for 10 s, since one that is back no longer reports.

| Cluster, stopped 25 s after its last write | Whole | Without the newest files, on 22c4b910 | Now |
|---|---|---|---|
| 0.2.0, stopped | 4,300 | 4,050 | Stays down |
| 0.2.0, killed | 4,300 | 4,050 | Stays down |
| 0.2.0, with a constraint created last | 4,300 | 4,050 | Stays down |
| 0.1.0, stopped | 4,300 | 4,050 | 4,050 |

**What is left.** Raft drops the whole log once a snapshot interval passes with no entry. An idle 0.1.0 had done so within those 25 s. An
idle 0.2.0 logs renewals of its claim, and its three members first did so after 120 to 160 s. Only the leader's evidence is used. The loss
also passes if other nodes have the last commit and no lost write had an edge to them. Hence the upgrade step: write once just before
stopping, and compare counts.

**Considered, and not built.** Each has an intact twin, which would stay down for good.

| Evidence | The twin |
|---|---|
| No log has any partition's current term | The last node to stop led nothing before, and died before it logged the takeover |
| The directory knows a second process on a folder with one file | The first was restarted before it wrote anything |
| A session has finished transactions that no log shows | They were aborted, which is reported at once, or flushed |
| The last file is nearly full, and has no successor | A kill during an erasure, or after one large frame while old files were being retired |

**Cost.** The first start waits up to 10 s for a node that is absent or empty. Each copy decodes its log once more then. Not measured.

**Tests.** `LostLogFilesTest` uses the first cluster of the table. `CoveredCommitsTest` tries every start of the log.
`EarlierReleaseFolderTest` has the halves, with the broken variants P7p and P7q, and the known issue that is left.

## Every recent commit, and not only the last

The directory's log was used for one version, though it names many. `RecentCommits` now keeps two sets of 256, and each copy lists the
versions of its commits above its manifest.

| Evidence | Shows |
|---|---|
| A finished commit that is in no log, and above every manifest | Lost files, even if other nodes have later commits and no lost write had an edge |
| A commit in a log, at an entry that asked for none | Another cluster's log, even if this one has used the same transaction ids |

Both had been known issues of `EarlierReleaseFolderTest`, and pass now. The sets are in the snapshot, whose format became 5, since the verdict
must outlast the first start.

## What no build can detect

A check is sound only if no intact cluster stores the same bytes. Take a committed write whose prepare and outcome are gone from every replica, and
which left no half of an edge elsewhere. Its only trace is the directory's entry, which names no partition.

| The entry | The intact cluster with the same bytes |
|---|---|
| Is gone, as Raft drops an idle log | Its nodes died before they logged the prepare, and the write timed out. A snapshot holds aborted and committed ids in one set |
| Is there, and some partition's manifest has passed it | The write went to that partition, changed nothing there (as `SET n.x = n.x` does), and was flushed |

Likewise a foreign log passes if its ids were used here, its versions are those of this cluster's commits or of entries that are gone, and its
peers hold nothing. That is also what this cluster's own log looks like beside peers that lost their files.

One limit is ours and not the bytes': a lost commit that 256 later ones follow, with no flush anywhere since, is not looked for. [A later fix](030-a12-lost-logs-that-left-a-trace.md)
removed it.
