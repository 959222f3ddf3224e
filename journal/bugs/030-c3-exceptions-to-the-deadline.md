# Two exceptions to erasure's deadline

**Found by** the review of the operator's promises, a model. Release 0.3.0 listed both in the manual, and fixed neither.

## After a restore in place

Purges left time for one checkpoint's life. A restore in place then kept the earlier cluster's checkpoints for as long again, so that another time can be
chosen. Releasing them sooner would break that promise, so purges now leave time for two (K9). That also covers the
[records of last labels](030-c6-last-labels.md), which are deleted one checkpoint's life after their vertex.

**Cost.** By arithmetic, a written partition is rewritten every 2.7 days in place of 3.5, which is 28% more uploads for purges. With the longest
`--history` it is 3.5 times as often.

**What stays.** Each further restore in place starts the 30 hours again. The two promises then contradict each other. Restore the
same first cluster in place every 29 hours: each time its history must stay for 30 more, and that history holds what was deleted during it. A record of
last labels that meets a restore in place can also be late. Three ways out were weighed for the milder case, in which each restore is of the latest cluster:

| Idea | Why not |
|---|---|
| Release the inheritance 30 hours after the *first* restore | Tried in the simulator, by logging the release at that time. The first cluster's history went, but so did the second's, after a third of its stay. That loses data in the midst of a disaster |
| Release each cluster by itself | The directory logs one release for all, and nodes are sent one list, so it needs new formats. And the second cluster's checkpoints name objects in the first's folders, which no manifest of the third protects |
| Delete only the first cluster's descriptions and archive on time | The deleted rows are in its segments too |

**Tests.** `ErasureDeadlineTest` checks the sum. `RepeatedRestoresTest` shows the late case, and is expected to fail. That was not run on real processes.

## Members' logs

A member deletes a log file once a snapshot covers all of it, and began another only after 512 KiB. So a cluster with a few writes a minute kept their
hashes of indexed values for days. Each cut of the log now ends its last file, and an entry is gone three or four snapshots later, within 40 s.
`admin erase` takes about as long, but does not ask the members.

**Cost.** A member with few entries fills one more file with zeros every 10 s. An idle one makes none.

**Test.** `LogFilesTest.theEntriesOfASlowLogLeaveTheDiskToo`.
