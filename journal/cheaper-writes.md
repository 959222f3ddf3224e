# Cheaper writes, and a shorter prepare

The aim was to take half off what a write costs the proxy, the primary, the backups and the log's threads. **That was met only for backups.** All the changes
together save 10 to 13 µs of a traversal's 450, and the prepare is no shorter. This entry says where the rest is, and what each other idea could give.

Real figures are from `churn --nodes 4` with the servers on 8 cores of a 32-core EPYC. Its other cores were full, and all share one L3 cache, so only ratios mean much.
No run held 50 ms there. No answer was wrong in the runs that ended, and run 1 below was cut off before its check.

## Where a write's time went

A profile at size 4 and 11,000 traversals a second, at 1fdf31c9:

| In the nodes' core loops | % of them | The largest parts |
|---|---|---|
| Reads | 36 | |
| A backup takes an append | 11.9 | Applying 7.2, and the pass that prefetches for that 1.9 |
| A primary takes a prepare | 8.5 | Logging and applying 2.5, the existence lookup 2.2, decoding 0.8, conflicts 0.6 |
| It hears its backups, and answers | 5.1 | Answers to prepares 1.5, and to outcomes 0.9 |
| It takes an outcome | 2.0 | |
| Rounds, and starting and ending syncs | 4.3 | Waking the log's thread 1.3 |
| Writing to sockets, for reads too | 9.3 | |
| The log's threads, besides | 8 | `fdatasync` 4, `pwrite` 0.8 |

The proxy's `commit` package and its reports to the directory were about 7% of its loops, and no part of them over 1%. `LastLabels.recordsFor` no longer allocated 32 KB for a write.
The other uses of `windowFixed` are in background work.

The profile is flat, and what stands out in it is the first touch of an object: a hash table's bucket, a slot of the memory table, a log's tail. The packets were already shared, since the transport puts
all of a turn's messages for a node into one, and outcomes already rode with prepares.

## What was kept

| Change | Why it saves |
|---|---|
| **P18. A backup that nobody reads only logs,** and applies 4 KiB at a time | With cold data, reads go to the primary. About 130 records of one partition find its tables in the cache, where one or two among other partitions' did not |
| **P19. A paced backup gets one batch for each of its syncs** | It syncs once in three turns, so two of three packets bought nothing. Fewer batches also have fewer entries for the same records |
| **The proxy sweeps only commits over 100 ms old,** unless something has lately gone wrong | It looked up the placement and link of every open participant, a hundred times a second |
| **It passes each log position to the directory once** | All the answers to one sync repeat the same ones, and the session merged them again for every tick |

[The switches](cheaper-writes-switches.patch), against 4fbd2903, took turns of one second in a running cluster at size 2 and 12,000 a second. CPU is the mean of 18 or 19 turns, in thousandths of a core.
Latencies are the median turn's, in ms.

| Run | On | Core loops | Log threads | Proxy's loops | Writes' p50, p99 | Traversals' |
|---|---|---|---|---|---|---|
| 1 | Nothing | 1,875 | 240 | 1,907 | Not recorded | |
| 1 | P18 | 1,821 | 225 | 1,896 | | |
| 1 | P18, P19 | 1,759 | 236 | 1,887 | | |
| 1 | **All** | 1,761 | 228 | 1,873 | | |
| 1 | All but P19, and syncs are not paced | 1,855 | 359 | 1,885 | | |
| 2 | All but P19 | 1,695 | 207 | 1,755 | 17.7, 43.0 | 10.4, 31.4 |
| 2 | **All** | 1,638 | 202 | 1,740 | 18.5, 42.9 | 10.4, 29.7 |
| 2 | All but P19, and syncs are not paced | 1,727 | 316 | 1,779 | 18.0, 41.9 | 10.8, 30.7 |

So P18 gives 3% of the core loops, and P19 another 3%. The proxy's two changes give under 1% of its loops, which is within the noise. In its profile the sweep went from 0.7% to 0.2%.
**P19 costs a write 0.8 ms at the median,** and nothing that shows at p99. An earlier run, with turns of two seconds, was too noisy to tell the changes apart.

In a profile of run 2, a backup's work was 5.9% of the core loops beside 32% for reads, where it had been 11.9 beside 36. That is more than the switches show. The profiles are of
different sizes, and some cache misses have probably moved to other code.

### Choices within them

- **Why 4 KiB.** A standby that never applied its log would also need half the memory, and so put off flushes. But a hedge would then wait for a whole log to be replayed, just when
  its primary is late, and a node's memory would jump by half in a failover. 4 KiB has nearly all of the gain from the cache. What is deferred counts as if it had been applied.
- **A copy that is being read defers nothing.** Otherwise a graph that fits in memory, whose reads go to every replica, would pay a hand-off to the core loop for most reads on a read loop.
  Such a cluster gains nothing from P18.
- **Catching up is explicit,** and not hidden in `Copy.data()`. A job on the store's thread calls that too, even after its primary has been deposed.
- **P19 holds only after a batch that several partitions' prepares shared.** By arithmetic, holding at 150 prepares a second for each peer would cost a write about 1 ms, and save a tenth of
  the packets. With the condition, 24 simulated nodes send 5% fewer packets to each other, and writes' median moves from 15.5 to 15.6 ms.

## The prepare's latency

A primary's sync already overlaps its backups'. Both start from the turn that logs the prepare. Two other ideas ran in the simulator, with 24 nodes and seed 1:
`simulate --packets 24 384 12 30`, and `simulate --noise 24`, whose nodes are not paced. [The patch](cheaper-writes-votes.patch) is against 4fbd2903.

| | Packets a traversal | Of those, nodes' to proxies | Syncs | Writes' p50, p99 | With noise |
|---|---|---|---|---|---|
| **As built** | 24.2 | 8.6 | 0.83 | 15.6, 19.9 | 15.0, 67.7 |
| Syncs are not paced | 25.0 | 8.8 | 1.48 | 15.0, 19.2 | The same |
| Every copy answers the proxy | 26.2 | 10.5 | 0.83 | 14.2, 18.5 | 13.5, 63.2 |

**Unpaced syncs** gave real processes no shorter writes either, as the table above shows, for half again as much CPU in the log's threads. A lone proxy's commits leave in every second period,
which probably absorbs the gain.

**Answers from backups** save one leg: 1.4 ms, and 7% of the noisy p99 in one run. They were not kept. A proxy gets 22% more packets from nodes, and on 48 machines the trips between those two were already
most of slow traversals' time. They also add three messages for each share, against the aim for CPU. And they leave the wait for the slowest of six copies, which is what slow writes' time on backups is.
The prototype is a ceiling, and unsafe: its votes name no epoch, joiner or log position. Its first version made writes slower, because a vote reached whichever of the proxy's loops had last
written to that node. A real one needs the loop's link in the append.

## Not built

The bounds are shares of the first profile, or estimates from it.

| Idea | Bound | Why not |
|---|---|---|
| One message for a node's prepares, and one for its outcomes | Under 0.5% of all CPU | They already share a packet, and only their framing would go |
| One message for the answers, with one list of positions | About 1% | A new format, and nothing to group in a wide cluster |
| Taking a turn's prepares together, with a pass that prefetches | About 1% | A node gets about six in a turn |
| A flat table of pending transactions | 0.4% | Since P18 only primaries miss the cache there |
| Smaller entries in the memory table | About 1%, in fewer flushes | A share takes about 190 bytes on each copy. A shorter header and sparse offsets would save an eighth |
| Logs always swapped out, and not counted towards flushes | A third of the flushes' cost | It would spend the page cache to get round `--memory` |
| Other system calls for the log | None measured | See below |

A C loop wrote 3,000 bytes every 2 ms on the busy machine's virtual disk, twice for each way. The figures include 32 µs for the sleep.

| | CPU, µs | Median time, µs |
|---|---|---|
| **`pwrite`, `fdatasync`** | 151, 199 | 425, 509 |
| The same with `O_DIRECT` | 170, 164 | 492, 427 |
| `O_DIRECT` and `O_DSYNC` | 160, 174 | 399, 514 |
| Those through `io_submit` | 114, 131 | 521, 807 |

The last leaves the flush to a kernel thread, which that figure does not count, and would block the core loop for 60 to 70 µs. This disk has no forced unit access, so every way takes a write and a flush.
A disk that has it may favour the third.

## What is left

At 400 traversals a second for each node, the log's threads were 30% of what the core loops took, and socket writes were 13% of those loops. Both are paid for each period or packet, so only a longer period
makes them smaller. At the peak, no step of a primary is over about 2% of its loop.
