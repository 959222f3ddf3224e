# Long turns of a storage node's loop

All figures are measured, unless marked as estimates.

## The problem

With no fault at all, a few seconds in each run of `churn` had a p99 of 45 to 140 ms, and a healthy node was benched about once in 40 s. They were the same seconds in
every run. These seconds ended each search for the peak, and they were worse than any fault.

## Two wrong guesses

**Particular requests.** The seed fixes the requests, so I blamed whole-history traversals of hubs. A thread that sampled any loop whose turn had passed 10 ms found
no turn with 5 ms of CPU in 12,000 such traversals.

**New catalogs.** Counting showed that the catalog's version rose about twice a second, with each step of an index's progress and each cutoff. Every time, the proxy's loops planned
all statements again, in code too cold to be compiled, for 6 to 20 ms in all. Every early read and short write in flight was also run again. That is real waste, and `Editions` removed it: plans
now ignore progress and cutoffs, and early statements ignore progress. But it was not the cause. On one machine with 12 nodes at 12,000 a second, in turns:

| | Traversals' p99, ms | Writes' p99 |
|---|---|---|
| Before (525e305a) | 46, 64, 73 | 144, 161, 146 |
| After (dd05dd20) | 47, 76, and a collapse | 119, 129, and a collapse |

In the third run latency rose over four seconds, and then over a third of the run's requests failed. The twelve nodes shared one disk, and the host withheld 61 s of CPU. Its cause was not looked into.
A deadlock between writes that wait for room and the flushes that make it was found by the soak soon after, and may have been this.

A move of a cutoff replayed 300 to 1,600 statements on each proxy at 32,000 a second. I estimated that at half a millisecond of the p99, but the burst added about 15 ms to the writes' p99 in each such
second. Short writes that read no edge now ignore a new cutoff. Early reads are still replayed: one that mixed two cutoffs could see an expiry and miss a write that was acknowledged before it.

## The cause

The same sampler on twelve real machines answered in one run. Of 30 turns of a core loop that took 20 to 72 ms and were computing, 27 were in
`PartitionLog.sealedThrough`. Each burst came 0.2 s after a `DROP INDEX`, which the benchmark does whenever a build ends. Builds take a steady time, so the seconds repeated.

Every manifest, a merge's too, made each replica pair up all the prepares and outcomes of its log, copy what was kept, and write that to disk again. A drop changes the manifest of
every partition at once, so a node did this 16 times in a row and wrote 10 MB. With 16 large partitions in place of 768 tiny copies, logs had become long enough to show it.
At the design's scale a log reaches 32 MiB, about ten times what these had.

Three more passes over a whole log were on the same loop, just when it could least afford them:

| When | It did | Now |
|---|---|---|
| A flush takes effect | Paired the whole log | Starts from the last *mark* whose commits the flush covers. There is one every 32 records |
| A merge takes effect | The same, and copied and saved the log | Moves the base, and logs an entry of a few bytes |
| A node becomes primary | Listed every commit, to tell duplicates | Lists them from a mark, and only when a question reaches back that far |
| A backup truncates, after a failover | Replayed the whole log into a new table | Aborts the dropped prepares |
| A joiner has received an image | Replayed it in one turn, for 18 to 23 ms | Replays 64 KiB in each turn, and adopts the copy when it is whole |

## Options

- **Cut on another thread.** The replicated part of a log never changes, so it could be read anywhere. But an install must be able to happen at once when memory is nearly full, so both ways would be needed,
  and the work would still be done.
- **Do not seal at a merge at all.** After a restart the base would then name objects that were deleted long before. The small entry costs a version of the log's format.
- **Undo outcomes at a truncation.** The table does not remember where a decided transaction's entries are, and an install drops aborted ones. But nothing needs undoing. A commit or
  an abort is decided before any primary logs it, so its effect may stay. The transaction only has to count as pending again, until the new primary logs the same outcome.
- **Send a joiner only the sealed part, and the rest as appends.** A partial copy would then exist on disk, and P7 could count it.

`LongLogTest` compares all of this with passes over the whole history. [reference-cluster.md](reference-cluster.md) has the runs with and without it.

## What the waits for batches cost

The same run also switched the batching rules every 4 s, to see whether a write's 23 ms could be had for less. It was `churn` at 16,000 a second on twelve machines, and each row has about 12 s of it.
[batching-switches.patch](batching-switches.patch), against 43cb958, has the switches and the sampler.

| | Traversals' p50, ms | Writes' p50 | Of that, the prepare | The directory | Storage nodes' cores | With their kernels and tunnels |
|---|---|---|---|---|---|---|
| As built | 14.7 | 22.9 | 11.1 | 7.9 | 7.4 | 15.8 |
| Commit ticks 1.5 ms apart, not 4 | 15.0 | 21.2 | 11.0 | 6.1 | 7.4 | 15.6 |
| Syncs 0.5 ms apart, not 2 | 15.0 | 21.2 | 9.1 | 8.2 | 8.2 | 18.7 |
| A primary waits a quarter as long for a peer's answer before its next batch | 15.5 | 22.0 | 10.1 | 7.8 | 8.2 | 18.1 |
| A proxy waits half as long | 16.2 | 24.1 | 11.0 | 8.1 | 8.4 | 17.0 |
| All four | 16.2 | 19.8 | 8.2 | 6.7 | 9.1 | 20.8 |
| At least four active loops in each proxy | 16.3 | 23.8 | 11.3 | 7.9 | 7.6 | 15.8 |
| Version ticks at least 2.5 ms apart | 14.6 | 22.7 | 10.7 | 8.3 | 7.6 | 16.1 |

I had estimated that these waits were 12 of the 23 ms. Removing most of them gave 3, took a third more of the storage machines, and made traversals slower. The median second's p99 for writes was 43 ms both ways. A read's
round trip, with its queues, was 4.1 ms, and a write makes five. So none was kept. More frequent commit ticks are the best buy, but each takes about 1.5 ms of the directory's CPU, which a small cluster feels.

Spacing version ticks further saves nothing on one machine either: at 7,000 a second, a gap of 1.1 ms in place of 0.3 took the directory from 0.74 cores to 0.70.
