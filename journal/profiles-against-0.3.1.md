# Profiles of the main job, beside those of 0.3.1

[No gain in CPU had been shown](main-job-against-0.3.1.md) since release 0.3.1. The guess was that new features had added enough to every statement to eat the gains.
**They add about 2% to each kind of loop, spread too thinly to take back. Nothing that was tried here lowered the cost of a traversal.** One stall of writes was found and shortened.

All runs are of `churn` in the small shape with the seed 7, on 8 cores of a 32-core Xeon virtual machine whose other cores were busy. "Stolen" is what the host withheld of those 8.
Every run at 17,000 a second is below. The check of the one with a profiled warm-up was not read, and no other had a wrong answer.

| Servers | Measured, s | Stolen cores | CPU, µs | Traversals' p99, ms | Writes' p99 | The slowest write | The warm-up's first median |
|---|---|---|---|---|---|---|---|
| df25f7de (0.3.1), profiled | 45 | 0.3 | 356 | 141 | 153 | 231 | 35 |
| beb79eaf, profiled | 45 | 0.9 | 350 | 215 | 234 | 1,043 | 2,556 |
| beb79eaf, twice; the first with its warm-up profiled | 3 | | | | | | 1,794, 1,720 |
| That, with no second sample | 3 | 0 | 341 | 46 | 68 | | 315 |
| That, with the compiler's earlier thresholds (5aec1875) | 60 | 0 | 321 | 32 | 51 | 863 | 204 |
| The same | 60 | 0.8 | 344 | 166 | 185 | 1,166 | 868 |
| That, with [late prepares refused](late-prepares.patch) | 90 | 0 | 317 | 28 | **42, held** | 117 | 51 |
| The same | 90 | 0.1 | 332 | 40 | 62 | 157 | 619 |

## The difference between the profiles

These are shares of 14 s of samples, from the first two runs. A tenth of a percent is noise, and a cache miss is charged to whoever touches an object first.

| | 0.3.1 | beb79eaf |
|---|---|---|
| The proxy's package `waiting`, which has the stage timers | 1.0% | 2.3% |
| Its package `access`, which reviews rights after each wait | 2.2% | 2.9% |
| Its package `packstream` | 4.3% | 3.3% |
| Edge ids | | No sample |
| The proxy's collector, in cores | 0.11 | 0.03 |
| A core loop's package `primary`. `AckTimes`, for the stage timers, is 1.2 of it | 3.5% | 5.2% |
| Its package `netty`, with the sockets | 16.9% | 14.2% |
| The package `tier` in a node's background threads. Telling successors of hot data is 6 of it | 3.9% | 11.1% |
| The directory's C2, in cores | 0.02 | 0.08 |

Combined updates and serializable transactions are not among the 22 methods that grew most. The proxy allocates 38 KB for a traversal, where 0.3.1 took 67. No method allocates over 6% of that.

Two small things are left as they were found. `CacheShard.giveHot` reads the entry of every piece that is news, for each peer that asks, only to learn its object. That is 0.4% of all CPU.
And the directory lost its `FreqInlineSize=50` when it took G1. One run with it on the leader decided nothing.

## What was tried, and gained nothing

Four proxies of one loop each served one cluster at 9,000 a second, each with its own variant and none with a start-up cache. CPU is the loop's, in thousandths of a core, over 20 s.

| Variant | CPU | In an overloaded run at size 1 |
|---|---|---|
| As it is | 430 | 427 |
| Compact object headers | 430 | 403 |
| Allocation prefetches twice as far, and twice as many lines | 429 | 417 |
| Allocation prefetches past the caches | | 429 |
| [Numbers of varying length read and written as one word](word-varints.patch) | 429 | |

Two more such runs gave nothing: the sampler missed one, and the host withheld 6 of the 8 cores from the other.

- **Compact headers** were my best suspect, since 0.3.1 had them and [they are now off](bugs/031-a10-compact-headers.md). They can be had without that fault: with `-XX:-ReduceBulkZeroing` the
  compiler never takes the faulty path, and the test's 55,295 wrong copies fall to none. The first column has that flag, and the second does not. A gain that shows in one run of two is no reason to come near silent
  corruption, so they stay off.
- **Numbers as words.** The two loops were 4% of a core loop, which I took for mispredicted branches. With the patch, the samples only moved to the callers: all such reading and writing was 3.1 and 2.4% of two nodes, beside 3.0 and 2.6% of two without.
- **Optimizing after 3,000 calls, not 10,000,** on two nodes of four. Their core loops took 7.3 and 7.8 s against 7.7 and 7.6, and their blob loops 0.5 against 0.7. C2 took 2 s more in each.
- **Pinning each loop to a core,** in turns of a second in the overloaded run. The loops' waits for a core fell by a tenth to two fifths, and their CPU did not fall.

## The first cutoff's second sample

`churn` sets its first cutoffs as the load begins. That call took 3.4 to 5 s, of which about 2.4 went to the commit. The commit closes the types, and sampled 10,000 times of each once more, from cold data. Writes waited, filled every
connection, and left a backlog that starved the compilers. Release 0.3.1 samples twice too, and its one run here came through far better, for a reason that was not found.

I thought that the second sample protected next to nothing. It meets mostly the same edges as the first, and an edge in another unit is found by the searches that follow it. [A patch](one-sample-of-times.patch) has the commit only search, if the call's sample was full.
For a cutoff in seconds on a type with numbers, that reads nothing. The warm-up's first median fell from 1.7 to 2.6 s in three runs to 0.05 to 0.9 s in five. Four of those also had the earlier thresholds, and the one without had 0.3 s.

**It landed, and was taken out again.** A second reader found that it weakens what 0.3.1 promises. If a large type's times are rewritten as text between the call and its commit, by that transaction or another, the
retention was refused. With the patch it commits, and those edges never expire. The runs at 17,000 in the first table had it, except the first ones. A cure must keep that check, perhaps by reading only what was written since the call.

## The bad seconds

The proxy's counters of slow writes were read once a second. These are the mean ms of a write that took over 50, in the worst quarter of the seconds.

| Stolen cores | Slow writes a second: the best half, the worst quarter | The primary's sync | Backups | The directory's commit | The proxy's stalls | Nodes' stalls |
|---|---|---|---|---|---|---|
| 0 | 0.3, 280 | 12 | 17 | 12 | 10 | 4 |
| 0 | 0.3, 138 | 8 | 17 | 10 | 11 | 5 |
| 0.1 | 12, 625 | 17 | 16 | 14 | 10 | 3 |
| 0.8 | 186, 2,217 | 9 | 15 | 12 | 18 | 4 |

**Two thirds of a slow write's time is in the three stages that wait for a sync.** They are late together, as they would be if the one disk that all processes share were, or if the threads that sync waited for a core. Those threads wait
about as long as they run on a quiet host, and four times as long on a crowded one. A second's mean time for the disk's flush followed the slow writes in the run with much stolen time (r = 0.76), and hardly in a quiet one (0.24).
The bytes that the nodes, the blob service or other programs wrote did not. Compiling (r = 0.2 to 0.4) and collecting (0.4 to 0.5) explain a part, and moves and builds little (at most 0.2).
So there is no one cause. Seconds are too coarse to tell the disk from the scheduler, which needs the time of each sync beside its thread's wait.

## A write that takes a second

In each of three runs, one or two writes of over half a million took 0.9 to 1.2 s while all others were quick. Those in the log were a `DELETE` or a `MERGE`, and their stages look like twenty lost conflicts. That is as long as a primary takes to ask about
a pending transaction (W6). My guess is that the write met its own first attempt, whose hedged prepare had come after its abort.

[The patch](late-prepares.patch) has a node remember aborts, and refuse such prepares. It refused 12 and 16 in two runs, so they do happen. But all came in the warm-ups. Neither run had a slow write, and the patch had no part in that, so **the cause is not confirmed,**
and the patch is not in the product. It needs a rule, and a test that delays a relayed prepare.
