# Full-text searches, or slow readers of the feed, ended a proxy

**Found by** the tester of clients.

**How it showed.** Two dozen searches at once for an absent word ended a proxy with `OutOfMemoryError`, when the 70 indexed edges each had an attachment of
4 MB. So did the 76th consumer that was slow to read the events of a vertex of 8 MB. Nobody was refused first.

**Cause.** A search gathered the 65 documents of each sample in a list that nothing charged until all reads had ended. An edge came with its whole row.

A consumer held events beside the one that it was charged for. `Stream.iterate` keeps its first element for as long as the stream lives, and its latest, which
in `DIFF` mode can be far larger than its row. `keystone.changes` also reads one event ahead.

**Fix.** A sampled document is cut into words as it arrives, and only those stay, charged. If it has the query's terms it is skipped, since it also comes as a
candidate. So no sampled document is scored, and sampled edges are read without their rows. The feed's stream keeps no event that it has given, and
`keystone.changes` charges the row that it reads ahead.

**A wrong guess.** [Charging a procedure's rows](041-c4-slow-readers-of-paths.md) looked like the fix for the feed. The proxy still ended at the 76th reader.
A heap dump had four copies of the value for each reader, and two were charged.

| Option for the sample | Verdict |
|---|---|
| Charge each document as it is gathered | No crash, but every search of an index on large rows would then be refused |
| Keep only the words | Chosen. All 24 searches are answered |

**Cost.** `keystone.changes` needs a quota for two selected events. Of the 150 slow readers, 95 are served and 55 get a retryable refusal.

**Tests.** `MemoryAccountingTest.aSearchKeepsOnlyTheWordsOfItsSample` and `SlowFeedReaderTest`.
