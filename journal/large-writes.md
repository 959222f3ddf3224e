# One team's large writes

Figures are measured unless marked.

## The problem

Twelve scripts each strain one limit. None could stop a process any more, but beside `churn` several still delayed other teams. The worst adds 300 MB to one vertex's edges, 2 MB at a time,
on nodes with `--memory 290m`. Other teams' writes stalled for 2 to 4 s at a time, and 56,125 requests failed.

To find the causes, each script ran as a team of its own beside eight that ran `churn`. A sampler logged every turn of an event loop that took over 8 ms of processor time, with its stacks. The machine was
busy, so its latencies meant little, but processor time for each turn did. My first sampler measured wall time, and showed only that the machine was busy.

| Cause | How it showed | Cure |
|---|---|---|
| The room for unflushed writes was first come, first served | Beside the 300 MB load, the median second's p99 was 1,163 ms for writes and 36 for traversals | Room is shared by team (W14). |
| A partition's share was one message and one record | 40,000 edges of one vertex held the primary's loop for 73 to 92 ms, and each backup's for 33 to 36 ms. Encoding 50,000 new vertices held a proxy's for 44 ms | Rounds (W13) |
| Writes were charged by count | A 2 MB transaction was charged 4.5 ms. Loading 200 MB of changes took the four nodes 37 s of processor time, a sixth of it compiling | 150 ns for each byte |
| One dear statement stopped its whole team | Twice, one of the eight honest teams had over 120 requests refused for its share | A statement pays its own debts, from its team's surplus |

The last was a surprise. Both runs had it near the same second, and the seed fixes the requests, so I take it for a whole-history traversal of a hub. I did not catch the statement itself. One reply can report
thousands of cold reads, and the team's bucket took them all at once. `PacingTest` reproduces the refusals with such a statement, and fails without the cure.

## Sharing the room

A team may hold seven times what it leaves free, which is the rule that already shared the proxy's memory, with another factor. It needs no count of teams, and no capacity. The price is that a team that is
alone gets only seven eighths of the room. Every answer to an append carries the node's room in bytes, so a primary judges by the fullest replica.

Logs do not say whose writes they hold, and a map of teams for each partition would cost a cache miss on every write. So a primary keeps one counter for each team, and takes what flushes free from all in proportion.

I considered a fair queue of prepares at the primary. It orders those that wait, but a light team would still wait for a flush whenever the room was full, and waiting prepares are themselves memory.

## Rounds

| Design, on paper | Against it |
|---|---|
| A second connection for large messages | The loop and the log's sync are still shared |
| Apply one large record over several turns | Every reader of the log would meet half-applied records, and the connection and the sync are still held |
| Several transaction ids, committed by one entry | The directory may abort ids one by one, and the pieces conflict with each other |
| **Several records under one id** | Built. The log's format is unchanged |

Rounds make it likely that two large transactions each fill half of the room and wait for each other. So the first round is empty and reserves the whole, and one that is refused anywhere gives up everything.
That also refuses a transaction that can never fit before any change is sent, which replaced two guesses: one at a transaction's size from its first shares, and a search of a full node for the transaction that filled it.

My first version asked only the refusing partition to flush past old snapshots. Four large transactions then starved in the simulator, since the waiting ones' snapshots held back every other partition. I also let a small
write wait for room while it held its snapshot and its other prepares. A soak found that this could stop all writes for good, and such a write now gives up everything too.

A large transaction takes one round trip for each 85 KiB, or 1,500 small changes, that it sends to one primary. That makes a lone loader slower, by an amount that I did not measure against the old code.

## When to pay

| A large commit pays | Result |
|---|---|
| Before it is sent, as it did | Not tried with bytes. By the arithmetic, 96 MiB would wait 20 s with its snapshot holding flushes back |
| Between rounds | Not built. It would hold its locks for as long |
| Afterwards, as a debt of the team | The loader's next statement was refused, and drivers do not retry an auto-commit one |
| **Afterwards, before its answer** | Kept. It holds nothing meanwhile, and the writer is slowed and not refused |

## The result

One run each on a machine of 32 cores, with three clusters side by side. Each had 8 cores, four nodes with `--memory 290m`, 64 partitions, the `recent` graph at size 1 and blobs of 25 ms. `bench churn-overload --times 1 --teams 8 --rate 1500` and the scripts
had a core each. The first two rows ran on the machine's disk after the change. All else ran on a file system in memory, so the comparison favours the old code. The new build also had the sampler, and every other change of those hours.

| Others' p99 for traversals, writes, in ms | Median second, before | After | Worst second, before | After | Seconds over 50 ms, before | After |
|---|---|---|---|---|---|---|
| 300 MB onto one vertex; only the later run also reads it | 18, 1,221 | 9, 20 | 459, 2,523 | 143, 148 | 71 of 72 | 7 of 173 |
| 512 lists of 100,000 strings, and their patch | 42, 114 | 36, 51 | 383, 2,228 | 134, 122 | 29 of 40 | 44 of 88 |
| 40,000 sparse edges | 18, 26 | 9, 16 | 114, 352 | 75, 82 | 3 of 24 | 3 of 24 |

The heavy team pays: its loads took about twice as long. These are all of the scripts, on the new build:

| The one team | The others' median second | Their worst second |
|---|---|---|
| Nothing | 14, 21 | 25, 35 |
| Uses overlong names, or runs out of names | 13, 24 | 28, 37 |
| Writes 120 MB in a transaction and scans it | 6, 14 | 9, 15 |
| Sends oversized parameters, or an endless regular expression | 6, 13 | 40, 49 |
| Gives a vertex 1.5 million edges, and deletes them | 10, 17 | 42, **60** |
| Runs out of memory | 12, 22 | **69, 81** |
| Gives a vertex 40,000 sparse edges at once | 9, 16 | **75, 82** |
| Merges 40,000 vertices on a new index | 9, 15 | **87, 70** |
| Runs 15 small statements of unusual kinds | 14, 19 | 41, **110** |
| Loads and patches 512 lists of 100,000 strings | 36, **51** | **134, 122** |
| Adds 300 MB to a vertex's edges, and reads it | 9, 20 | **143, 148** |
| Creates 50,000 vertices, and scans them for 10,000 values | 17, 25 | **152, 79** |

Eight of these eleven cases had a second over 50 ms. The sampler shows what is left:

| Script | Longest turns or pauses |
|---|---|
| Lists of 100,000 strings | A proxy's loop, for 27 to 29 ms in `split` and in encoding one row, and collections of 25 to 33 ms on nodes |
| Reading 300 MB | A read loop, for 39 to 60 ms. A reply may take 8 MiB, and the time is looked at only between steps |
| Popping 1.5 million edges | A read loop, for up to 342 ms among tombstones. The others hardly felt it, presumably for hedging |
| `IN` with 10,000 values | Every node's read loop, for 36 to 44 ms, the first time |
| `MERGE` of 40,000 | A proxy's loop, for 20 to 29 ms. Each scan carries all of the transaction's own changes |
| Running out of memory; sparse edges | The proxy's collector, for 43 to 53 ms |

After that run, a reply on a loop that teams share was cut to 1 MiB. Four reads of 143 MB then had 3 turns of over 8 ms, against 31, and took as long.

Six bad seconds during the 300 MB load, and two beside the 15 small statements, have no cause that I found.

## With quick connections moved away

The same method on 8cd9fca0, in one run, with all three clusters on a file system in memory and no sampler. That build also [moves quick connections](active-loops.md#what-could-go-wrong) off a loop that computes
for long. Another test used a few of the machine's cores for the first three minutes. Every case behaved as it should, no process ended, and none of the others' 1.2 million checked requests was refused or wrong.
The first column is over the whole case, and 3 s after it.

| The one team | Seconds | The others' p99 for traversals, writes, in ms | Their worst second |
|---|---|---|---|
| Nothing, just after the warm-up, on two of the clusters | 7; 2 | 23, 37; 8, 11 | 65, 62; 9, 12 |
| Uses overlong names | 5 | 11, 17 | 15, 20 |
| Runs out of names | 5 | 16, 24 | 32, 33 |
| Writes 120 MB in a transaction and scans it | 5 | 11, 17 | 20, 29 |
| Sends oversized parameters | 5 | 9, 16 | 25, 33 |
| Runs an endless regular expression | 5 | 11, 18 | 25, 26 |
| Gives a vertex 1.5 million edges, and deletes them | 156 | 6, 12 | 35, 44 |
| Gives a vertex 40,000 sparse edges at once | 23 | 9, 15 | 23, 42 |
| Runs 15 small statements of unusual kinds | 5 | 22, 50 | 34, **59** |
| Runs out of memory | 5 | 31, 36 | **64, 70** |
| Merges 40,000 vertices on a new index | 34 | 16, 23 | **63, 70** |
| Adds 300 MB to a vertex's edges, and reads it | 162 | 6, 10 | 38, **74** |
| Creates 50,000 vertices, and scans them for 10,000 values | 7 | 38, 29 | **75, 52** |
| Loads and patches 512 lists of 100,000 strings | 76 | 43, **60** | **80, 105** |

## Parquet

The library decodes ahead by a count of rows, from 16,384 to 524,288 a batch. A file of 58 KB, with 20,000 rows that repeat three texts of 20 KB, took 555 MB of heap. One of 300 integer columns took 335 MB,
and an ordinary one of three columns 76 MB. The batch size cannot be set for whole rows, but a reader stops where it is told to: 1,000 rows of 20 KB took 94 MB. So long rows are read a few row groups at a time.
The estimate is by mean lengths, and a file with one huge dictionary entry among many small ones can still exceed it.
