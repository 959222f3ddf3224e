# Index jobs that ran one at a time

## The problem

An index over 625 million accounts in 16,384 partitions [took 124 s, and did not end at the full rate](half-cause.md). A node had 341 primaries of 22 MB and 38,000 rows, in two segments each.
That run's timers, read on two nodes, show where the time went:

| On one node | Quiet part of the run | Under load, with moves |
|---|---|---|
| Jobs a second | 6 | 3 |
| A job's median time | 0.66 s | 1.3 s |
| Their product, the jobs under way | 4 | 4 |
| The worker's CPU for each job | 23 ms | 20 to 35 ms |

- **Four slots.** A queue has twelve, but only four once its jobs' segments add up to a sixteenth of the memory. An index job counted whole segments, and reads about a hundredth of them.
- **Memory for one.** By the same count each claimed 64 MiB or more, in a room of about 120. So the four took turns. This is from the code and the run's settings, not from a timer.
- **Nothing overlapped within that turn:** two reads, two uploads and the pace's pauses, which began only when the work had ended. The proof then kept the slot.

So 341 jobs took 57 s at best and 114 s under load, on every node. Proofs were not the limit: with them off, the rate stayed at 3. One node also ended no job for spells of
15 to 35 s, probably while it was benched. That was not traced.

**The roofline** is 341 × 23 ms, or 8 s of one thread. The pace allows 13 million rows about 20 s. Twelve jobs at 0.3 s each, their time without the turns, would need 9 s.

## Changes

| Change | What it gains by itself |
|---|---|
| Memory is claimed for each segment, by the rows and bytes of the column copies that will be read. Records, edges and terms still count in full | In `IndexJobOverlapTest`, 12 jobs upload at once, against 1 |
| Only rewritten bytes count against the slots, and a job that rewrites nothing frees its slot before its proof | 12 slots in place of 4. Not measured apart |
| What a job has waited since its last pause counts towards its pace | A million rows, with 150 ms of waits for each 50,000, take the pace's 4 s (`JobPaceTest`). They added up to 7 |
| A counting sort, where integers span less than their number | The sort fell from about 67 to 7 ns a row. It does nothing for wide values |

Batching partitions into one job was not built. Each still needs its own files and manifest, so it would only share proofs. More slots, in place of freeing them early, would have
put more prepaid pauses ahead of every running job, and made each more likely to be lost to a move.

## Measured

`churn --size 2 --partitions 48` with a blob latency of 25 ms, and everything on four cores of an overloaded machine. One run each, of 30 s. "Before" is release 0.3.1, and
"after" also has the other changes since.

| | Before | After |
|---|---|---|
| 40 traversals a second, too few for the pace: mean and longest build | 3.2 and 4.2 s | 1.6 and 3.3 s |
| The index job's CPU for each row, from a profile divided by the builds | About 230 ns | About 130 ns |
| Traversals' p50 and p99. Only "after" ran in newly restarted processes | 7.6 and 81 ms | 16 and 131 ms |
| 400 a second: mean and longest build | 5.6 and 6.7 s | 3.2 and 3.7 s |
| Cores of nodes and blob service | 1.90 | 1.75 |
| Traversals' p50 and p99, and writes' p99 | 16, 211 and 274 ms | 7.9, 245 and 391 ms |

Latencies mean little on that machine, but p99 was higher afterwards in each pair. **That builds leave requests as fast as before is not shown.** The pace's rates are unchanged,
but a node now reaches them. And `churn` builds without a break, so cheaper rows mostly become more builds.

## What is left

- Neither the large shape nor the one with deep partitions was run again.
- A file is of a whole segment. A deep partition's window can hold over a million rows, so each move of its primary may undo several seconds.
- Files that wait for their proof are not counted in the node's room for index files, which can be passed by that much.
