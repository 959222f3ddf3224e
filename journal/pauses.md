# What a young collection waits for

The aim was a p99 of 5 ms for a storage node's collections, and no bad seconds (a p99 over 50 ms for writes) near the peak of `churn`. **Both are missed.** A proxy now
stands still a third as long. A node's pauses have hardly changed.

"Quiet" is a 32-core AMD EPYC virtual machine that ran nothing else, with the small shape on 8 cores. "Shared" is such a machine whose other cores and disk were busy. Its
figures are single runs, and flags were compared by giving each node its own.

## What survives

An allocation profile does not say. So a JVMTI agent kept a weak reference to each sampled allocation, and listed those that a collection had left. On the shared machine,
at size 4 and 14,000 traversals a second, this much survived its first collection:

| In a node | MB | Objects |
|---|---|---|
| Arrays of logs and memory tables, which grow by a quarter at a time | 9.9 | 400 |
| Slabs and other arrays that are too large to be moved | 5.0 | 7 |
| Segments' footers | 1.8 | 2,000 |
| New copies of unchanged references to segments, from each manifest | 0.4 | 9,800 |
| Index files' footers, mostly the values at which pages start | 0.3 | 5,800 |
| Transactions under way | 0.6 | 7,500 |
| In all | 20 | 31,700 |

In a proxy it was 10 MB in 160,000 objects, all of requests under way, and 4 MB of that was fibers' stacks. Only 0.3 MB survived twice.

## What a pause is made of

I had expected copying. But on shared cores a node's eight collector threads each copied for about 1.1 ms, in a phase that lasted 6. They wait for cores, and the phase cannot end
until each has run. The phases around it take 2 ms more. With one thread the same pause lasted as long, since it had everything to copy.

## Changes

| Change | What it gains by itself |
|---|---|
| A proxy's young generation is 768 MB where its heap allows, in place of 256 | 77 pauses in 80 s in place of 242, and as long as before. It takes 512 MB more of a heap that was already allowed it |
| A proxy promotes what survives twice | Without it, 28 MB of connections and start-up objects were copied 15 times. With the larger young generation that meant pauses of 13 to 44 ms for the first 45 s under load, and then 3 to 7. The table below has none of those |
| A node promotes what survives twice | It copies 7 MB in place of 14, at size 1. The median pause was 5.1 ms against 5.8, and in another run 8.7 against 9.1 |
| A manifest shares unchanged references with the one before, their times are unboxed, and an index file's fences are decoded on first use | 19,700 objects survive in place of 31,700. The second run had three fifths of the rate, and so longer between collections. The three were not measured apart |
| The blob service sends slices of 2.5 ms, up to 256 KiB, in place of 64 KiB | It took 0.23 to 0.26 cores before and 0.23 to 0.24 after, which is within the noise. A small answer can now wait 2.5 ms for each large one, where it waited 0.6 |

All together on the quiet machine, in turns, for 84 s at 18,000 a second. The scheduler's settings below took turns in all six runs, and one of the four nodes had a young generation of 512 MB.
The pauses are of 80 s, and the nodes' are of the other three. No request failed, and no answer was wrong.

| | Before | After |
|---|---|---|
| A proxy's pauses in all, ms | 1,241; 1,328; 1,213 | 413; 414; 422 |
| Their median; the longest | 4.6 to 5.0; 14 | 4.9 to 5.2; 17 |
| A node's pauses in all | 428 to 504 | 396 to 433 |
| Their median; p90; the longest | 5.9 to 6.6; 8.4 to 10.2; 21 | 5.3 to 6.0; 7.7 to 10.7; 17 |
| Writes' p99 | 66, 53, **43** | **48**, **46**, 66 |
| CPU a traversal, µs | 341, 349, 332 | 335, 332, 334 |

Bold runs held. **The gains in p99 and in CPU are within the noise.**

## What gained nothing

| Idea | Result |
|---|---|
| One, two or three collector threads on a node | Medians of 8.8 and 7.5 ms for one and two, against 8.9 for eight. Three had 5.2, as six did |
| Promoting at once | 10.5 ms, with more cards to scan and more mixed collections |
| A node's young generation of 128 or 64 MB | Medians of 7.1 and 5.4 ms against 7.8, and two or four times as many pauses |
| One of 512 MB | Half as many pauses, each about 0.8 ms longer. It is not kept, since the least heap has only 512 MB beside the data, and no flag can say "if there is room". A node whose heap has 1 GiB to spare can be given `-Xmn512m` |
| Loading all of a batch's filter words before any store that depends on one | The prefetcher's share of a node was 4.3% before and after |

### Telling Linux which threads matter

At the peak, loops wait for a core for a tenth to a third as long as they run, beside 1.3 cores of jobs, blob traffic and compiling. So `sched_setattr` changed a running cluster's threads every 3 or 4 s.
*Short slices* were 0.3 ms for the log's, Raft's and the collector's threads, and 1.5 ms for loops. *Background* was the blob service, and a node's worker, blob loop and disk threads.

| Setting | Writes' p99 in the median second: shared, at two thirds of 6 cores | Quiet: the mean of six runs | Bad seconds in 90 there |
|---|---|---|---|
| As built | 33.1 | 35.3 | 11 |
| Short slices | 31.4 | | |
| Background at `SCHED_BATCH` and nice 10 | | 35.6 | 11 |
| Both | 30.8 | 37.3 | 15 |
| Short slices, and background at `SCHED_IDLE` | 28.1 | 35.9 | 10 |

The first column made me sure of a gain. Short slices do halve the log threads' waits, and `SCHED_IDLE` takes about a fifth off the loops'. But on the quiet machine no latency moved, and
close to overload on the shared one, the worst seconds were worse. An idle worker could also starve flushes. None was built.

## What is left

- **Bad seconds are not collections.** After the changes, the quiet runs had 13 to 16 in 84, of up to 167 ms, and no pause over 17. They often came 5 or 6 s apart, which is how long an index build took.
  In one run on the shared machine, 12 of the 17 seconds in which the index was dropped and declared again were bad, against 7 to 9 of each neighbouring second. Their median p99 was 58 ms,
  against 46 to 50. That is a lead, and explains a part at most.
- **Long turns are not jobs.** In 18 s of a core loop, sampled every 0.5 ms, no task computed for over 4 ms. `Jobs.tick` was 1% of the loop, with 3 ms at most. That is with 64 partitions.
- **Background work is many small requests.** Four nodes made 420 a second: 165 were the reads that confirm uploads (B7, B8), 130 more were for index files, and 21 MB a second were moves. Each cost the node about 0.6 ms and the
  service 0.9, mostly in wake-ups and cold code. The index job itself is 2% of a node. So fewer objects and proofs would help, and a faster job would not.
- **A node's reads are 18% of it,** and no method in them has over 2%. Setting a read up is 3% of the node and a quarter of its allocation, which reads in batches would share.
- Growing arrays are half of the surviving bytes. Chunks would keep a fifth as much, by arithmetic, and cost every read of the memory table.
- The JVM's default inlining was not measured again. Only 6% of a core loop's time was in code that C2 had not compiled, while C2 took a tenth of the node a minute after its start.
