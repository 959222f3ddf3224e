# An upgrade from 0.2.0 missed lost logs that had left a trace

**Found by** a review of this journal (a model). [The earlier entry](upgrade-misses-lost-log-files.md) named these limits, and the known issue did not.

| The loss passed if | Cause | Fix |
|---|---|---|
| 256 commits followed it | The directory kept 256, and so did each copy's report | Both keep all until a partition has opened, but for those that a flush has passed |
| Only another member remembered the commit | Each drops its log at other times, and only the leader's was used | Members fetch each other's logs when they compare them, and pool the finished commits. No message changed |
| Any node started empty | The verdict wanted a log from every member | One log of each partition is enough, since a finished commit is in all of its replicas |
| A node came over 10 s late | The others then opened, and no longer reported | None opens until all have reported. The timer is gone |

A member's log that ends in another term may have entries that were never committed, so only its snapshot counts.

**Cost.** At that one start, a node that stays away holds back every partition, where it held back only its own. The leader logs its name. Starting
it with an empty folder ends the wait.

**Tests.** Each row failed before, in `EarlierReleaseFolderTest`, `InheritedCommitsTest` or `CoveredCommitsTest`. The broken variant P7j now
removes the wait. At first it was not caught, which showed a bug in the fix: a partition with no log left kept all others down. The wait hides
the rule that two doubtful folders need the third, until some partition has opened. So P7j1 breaks that rule, and its test brings a
partition's folders back after the others have opened.

**On real processes.** The stored cluster of 0.2.0, without its newest files and with one node emptied, took writes before and now stays down.
Another was written by 271d43c0, and killed after 1,200 commits. It opened with all 1,700 vertices, also with one node emptied. The other three rows,
and 0.1.0, were not run on real processes.

## A stopped node's report let one folder win

P7j1's test began to fail while the leader's loop and the node's tick were reworked, and we suspected those. The placements showed an older race. Three nodes run
on empty folders and are stopped, and one starts with its own, which lacks a file. Until the other two are declared dead, their reports of "no copy" stand. So every
member had reported, and the one doubtful folder won, without confirmed writes. We did not bisect for the commit that changed who wins this race.

Now such reports count against a doubtful folder only once they are repeated after the newest process has reported. Nodes repeat them every three ticks, which is the cost.
A fixed wait would have had to outlast the failure detector. The test is unchanged, and P7j1a breaks the rule. Not run on real processes.

A node that still runs on an empty folder when a doubtful one returns counts as lost, as before. So does one whose last report is delayed past the other's whole start.

## What is left

| Two inputs with the same bytes | Right answers | Test |
|---|---|---|
| Logs whose nodes died just before they made their second file, and logs that have lost that file, with a confirmed write in it | Serve, and stay down | `EarlierReleaseFolderTest` |
| A directory without its log, after that write was aborted, and after it was committed | The same | `CoveredCommitsTest` |
| An export of version 1 with two labels, and one with three that lost its last file and line | Load, and refuse | `ExportManifestTest` |

The first two use today's writers, without the list of files and the recent commits, which those releases lacked. A commit is also not missed if
some partition has no log on any node: it may have been that one's, which stays down. Halves of edges are still sought only in the last 16
partitions that each copy reached.
