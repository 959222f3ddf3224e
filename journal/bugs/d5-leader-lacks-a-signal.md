# The directory's leader lacked five signals

**Found by** independent testing of replication, the core and suspected losses (models).

| How it showed | Cause | Fix |
|---|---|---|
| A leader that was cut off from the storage nodes declared them all dead, and kept the lead | Followers judged only how promptly it answered *them* | A follower accuses it once more suspected nodes keep calling than are alive (`UnheardNodes`) |
| With the leader's disk stalled, writes stopped after 4,096 entries | Followers commit without that disk until JRaft's queue for it is full. Only finished syncs were timed | A write counts from its first second, and a leader yields if a quorum of followers is four times as quick |
| With syncs of 120 ms nobody was ever elected | A vote takes two syncs, and a candidate waited 150 to 210 ms however often it had failed | Every three failed elections double the timeout |
| A proxy on a slow link never got a large catalog | Each of its ticks, 30 ms apart, was answered with another copy, until the connection was dropped | No reply goes to a proxy or node whose connection still has 256 KiB unsent |
| A follower was fed nothing for the rest of a term | JRaft's replicator can stay "installing" a snapshot whose reader it has closed. The watch for that had been deleted, along with its test, when another cause was found | `StallWatch` and its test are back |

**On the way.** JRaft's `resetElectionTimeoutMs` does not reach the timer by which a candidate waits for votes. Only that timer's random part
can be changed later, so that is what grows. Counting all nodes that call a follower, and not only suspected ones, was dropped: nodes also
do that while a large catalog is on its way, and an election would have started the transfer again.

**Cost.** An election in each of these cases. Not measured.

**Tests.** `UnfitLeaderTest` with the broken rules T5e and T5f, `ElectionTimeoutTest`, `BackloggedClientTest`, and
`DirectoryServerTest.aFollowerThatIsNeverFedEndsTheTerm`.
