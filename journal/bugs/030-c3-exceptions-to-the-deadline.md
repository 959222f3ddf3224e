# Two exceptions to erasure's deadline

**Found by** the review of the operator's promises, a model. Release 0.3.0 listed both in the manual, and fixed neither.

## After a restore in place

Purges left time for one checkpoint's life. A restore in place then kept the earlier cluster's checkpoints for as long again, so that another time can be
chosen. Releasing them sooner would break that promise, so purges now leave time for two (K9). That also covers the
[records of last labels](030-c6-last-labels.md), which are deleted one checkpoint's life after their vertex.

**Cost.** By arithmetic, a written partition is rewritten every 2.7 days in place of 3.5, which is 28% more uploads for purges. With the longest
`--history` it is 3.5 times as often.

**What stays.** Each further restore in place starts the 30 hours again. No fixed share covers any number of them, so one of the two promises must
give way there. A record of last labels that meets a restore in place can also be late.

**Test.** `ErasureDeadlineTest`, which checks the sum. The late case was not run on real processes.

## Members' logs

A member deletes a log file once a snapshot covers all of it, and began another only after 512 KiB. So a cluster with a few writes a minute kept their
hashes of indexed values for days. Each cut of the log now ends its last file, and an entry is gone three or four snapshots later, within 40 s.
`admin erase` takes about as long, but does not ask the members.

**Cost.** A member with few entries fills one more file with zeros every 10 s. An idle one makes none.

**Test.** `LogFilesTest.theEntriesOfASlowLogLeaveTheDiskToo`.
