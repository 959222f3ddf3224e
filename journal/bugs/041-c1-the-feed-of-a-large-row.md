# With the feed on, small updates of one large vertex ended every node

**Found by** the tester of limits, on real processes.

**How it showed.** A cold vertex of 15 MB got 100 updates of a counter within half a second. All three nodes ended with `OutOfMemoryError`, and again
at each start, since the commits were in the log.

**Cause.** The feed reads a row once for each transaction that changes it. `LocalReads` let 64 reads wait, whatever their size. They gave their
budget back when their bytes arrived, and kept the bytes. Each spill and each `ReadChanges` had 64 of its own. Relabelled vertices queued their whole
rows with no bound, and a record was copied six times on its way into a file.

**Fix.** `LocalReads.run` claims memory from the node's [ledger](../memory-ledger.md) before the first read: 8 MiB for the reads that wait, and the
copies of the largest row that its partitions can have. It refuses to read without that claim. A read that does not fit in the window is finished
before any other goes on. The edges of relabelled vertices are read after each answer, so their rows no longer pile up. A file is encoded in place.
Nothing stored was damaged: a cluster that 0.4.0 had left down started on this build with heaps of 546 MB, and gave all 100 events within a minute.

| Option | Verdict |
|---|---|
| Keep each read's budget until it is answered | The fiber would wait for room that its own earlier reads hold |
| When the window is full, finish the oldest read | The 64 reads first wait for one small footer, so they all fit. Each then asks for its page in turn |
| Claim for each read | A capture would wait while it holds, and so could deadlock with a job |
| Claim once, for the worst row | Chosen. It needed a bound on a memory table's rows, which `MemoryTable.largestRowBytes` now keeps |

**The same elsewhere.** The far ends of a relabelled vertex were read 1,024 to an answer and 16,384 to a file, though a key may be as large as a row. An answer
now ends at 1 MiB, and a round at 8. `LargeKeysInFeedTest` shows it.

**What failed.** Holding records decoded, and counting what they take so, made files five times smaller. `SightInFeedTest`'s feed then stalled. Only a
record that fills a file by itself now skips the buffer.

**Cost.** A capture can wait for a flush or a merge of large rows. The archive still stores the whole row twice for each update.

**Test.** `FeedOfLargeRowsTest` holds the uploads back and counts what has been fetched: 19 rows before, and at most 6 now.
