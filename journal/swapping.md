# Unflushed writes are swapped out to the local disk

**The problem.** [A pause of a node and a kill of the leader](main-job-on-8-cores.md#the-first-faults) refused 1,300 to 39,000 writes. Repeated at 6,000
traversals a second on a busy machine, 20,755 writes were refused, all with "no room", and 4,318 had failed before the first fault. That graph gives a
node a room of 2.3 MB, which by estimate is about a second of writes, and even the usual small shape has only 2.5 s to spare. A flush needs the bucket, the
leader (B8) and any joiner, so whatever delayed one refused writes. The faults and the failing bucket were one problem.

| Option | Judgement |
|---|---|
| Flush to local segments, and upload them later | Not built. A flush writes a patched row whole, so it reads the bucket that is down. All three replicas would run flushes. Conflicts would need W2's summaries. And [the log would still be in memory](writes-without-room.md) |
| Let the room overflow into the rest of the heap | Not built. It breaks `--memory`, and jobs need that heap |
| Take the room from the caches | Not built. Nothing could refill them in an outage |
| Put the whole table in mapped memory | Not built. Chunks need arrays, and every read would pay |
| **Move the bytes that can no longer change to mapped files, as they are** | Chosen (F8). No stored format, and nothing to recover: the write-ahead log stays the truth |

**What had to move.** The entries and the log's bytes alone would have left about a fifth on the heap, by estimate: the hash table, the records' starts and
the primary's list of commits. A minute would not have fitted. So the first two are swapped too, and the third is dropped, since a primary can already
list commits again from its log. Every swapped byte is under a checksum, as it passes through a disk on its way to an answer.

Swapping gives a new table and a new view, as a flush does, so the usual read gains one test of a null field. Flushes still go by memory and swap
together, so a healthy node with a normal room never swaps.

**Limits.** Memory and swap together stay within the 512 MiB that a large node has, because restarts, joins and long chains were built for that. So a node
with 2 GiB or more gains nothing. A restart holds all logs on the heap until they are replicated, which is why the heap bounds swap too.

**Results.**

| | Before | Now |
|---|---|---|
| That run at 6,000 a second: writes refused, requests that found no connection | 20,755, 39,329 | 0, 0 |
| Eight runs of the small shape at 9,000, with pauses, kills or outages of up to 40 s | Not run | No refusal for room |

On three real nodes of 64 MiB, 24 clients wrote values of 30 kB through an outage of 50 s. 7,019 committed, which is 13 times the room. The rest were
refused, and no write took over 369 ms. All nodes were then killed and started, and every value was there. Just after that start, 27 of 3,831 writes
were refused, before flushes had caught up.

**A wrong guess.** One run had a bad second just as swapping began, and I blamed compiled code that met the new branch. A build that swapped 40 times
during its warm-up had worst seconds of 68 ms at that point, against 49 without. It was dropped.

**Slow uploads.** A flush still takes its own upload and then a barrier's, since a barrier serves only what came before it. The expected failure that asked
for one flush within 20 s at 11 s an upload could never pass. `UploadBarrierTest` now asks that no write waits meanwhile.

## A large write beside small ones

Small writes took whatever each flush freed, so [one that needed over an eighth of the room could starve](bugs/found-slow-write-beside-flushes.md). A refusal
now tells each replica's node its size, and heavy writers are let in only while their kind would leave room for it. The first version had no margin: the
last small write to be let in always crossed the line, and two of three sizes still starved. With a sixteenth of the room as margin, all three commit. Teams
that hold under a sixteenth never stand back, so over sixteen equally heavy teams could still starve one. The cost to small writes was not measured.
