# Cached large rows waited out an outage of the bucket

**Found by** the tester of limits, in the [ledger](../memory-ledger.md), before any release had it.

**How it showed.** Nodes with a heap of 580 MiB and `--memory 64m` had rows of 16.5 MB in their disk caches. The bucket was paused, and a few more such rows
were written. Most reads of the cached rows then got no answer for as long as it was watched, over 70 s. In 0.4.0 they took about 100 ms.

**Cause.** A flush keeps its claim while its upload waits. One of the largest rows leaves too little of the common part for a read of one, and the read
waited in line behind it.

**Fix.** While a node finds the bucket out of reach, its reads may overdraw the ledger by one claim. Whoever waits for an upload makes no copies of rows meanwhile.

| Option | Verdict |
|---|---|
| Set the largest read's 112 MiB aside | At the least heap, every workload's flushes would then wait for merges |
| Always let one read pass | Reads would again count on the heap that running jobs use, which ended a node |
| Let it pass only in an outage | Chosen |

**Cost.** As the bucket comes back, a job and that one read may use the same heap for a moment. A node needs about 10 s to find the bucket out of reach, and
such reads wait until then. They also still wait while the bucket answers reads and only its uploads hang.

**Tests.** `LargeRowsInOutageTest` and `MemoryLedgerTest.aShareOverdrawsByOneClaimAndOnlyWhileItMay`.
