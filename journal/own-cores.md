# What the threads of a full machine wait for

The aim was that the small shape holds 20,000 traversals a second on 8 cores, in three runs of three. **It is missed.** Nearly half of a sync's time is its thread's wait for a core, and
the loops wait beside idle cores too. **Giving each loop a core, and short time slices to what requests wait for, won one comparison and none of the next three, so it is not in the product.**
[The patch](own-cores.patch), against 04b74af4, has it with its tests.

"Shared" is 8 reserved cores of a 32-core EPYC virtual machine. Its other cores, its last cache and its disk were busy, at a load average of 20 to 90. "Quiet" is such a machine that ran nothing else.
No run had a wrong answer.

## Where 8 cores go

These are 18 s of ef5683d4 at 18,000 a second on the shared machine, from `schedstat` and a trace of every wake-up, switch and sync (`perf record` of `sched_waking`, `sched_switch` and the calls).

| Threads | Ran, cores | Of that, in the kernel | Waited for a core |
|---|---|---|---|
| The proxy's four loops | 2.44 | 0.62 | 0.71 |
| The four core loops | 2.03 | 0.41 | 0.53 |
| The directory's loops and Raft's threads | 0.56 | 0.18 | 0.64 |
| The nodes' blob loops and disk caches | 0.28 | 0.10 | 0.46 |
| The blob service | 0.24 | 0.13 | 0.24 |
| Compilers, in bursts of up to 1.7 | 0.38 | 0.02 | 1.18 |
| The nodes' logs | 0.23 | 0.14 | 0.64 |
| Flushes, merges and index builds | 0.22 | 0.01 | 0.10 |
| Collectors | 0.08 | | 0.14 |
| Read loops and the rest | 0.04 | | |
| Idle | 1.5 | | |

- **Two thirds of the loops' waiting was beside an idle core.** A core's median idle spell is 0.09 ms. As I read Linux, that is too short for it to pull a waiting thread over.
- **They mostly wait for each other:** in the first 8 s, 0.74 of 1.5 cores of waiting was behind another loop, 0.09 behind the optimizing compilers and 0.07 behind jobs. So background work is not what takes their cores.
- Each loop changed its core 160 to 270 times a second, and so lost its second-level cache.
- Some process is collecting for 4% of the time, in pauses of 5 to 24 ms, and every request needs nearly all of them.

### A sync

| A node's sync, mean of 22,000 | ms |
|---|---|
| Its thread waits for a core, to begin | 0.27 |
| It computes | 0.08 |
| The device writes the data; the inode; flushes | 0.15; 0.12; 0.08 |
| The thread waits for a core after those | 0.25 |
| The rest: the block layer's queue, and its interrupt on a busy core | 0.25 |

The call alone took 0.9 ms, and the slowest 1% took 7.4. Raft's syncs are alike. The device's p99 was under 1 ms for each step and its worst 6, although a second cluster was writing to it and discarding.
The device's times include that cluster's requests, and the waits after them are `schedstat`'s total less those that the trace saw.

I had suspected the file system's journal. This ext4 has none, and so `fdatasync` also writes the inode whenever the file's time has changed, which was in two syncs of three. I know no way for a program to avoid that.
So a sync wakes its thread up to four times, and all three of a write's syncs draw on the same cores.

On 96 machines a request waited 4.1 ms for a sync of 0.3. That was not traced. By arithmetic, half of it is pacing: 1.5 ms for the period, and 0.5 for the turn that hears of the end.

## The options

A script changed a running cluster's threads every 3.1 s, in random order, at 17,000 a second on the shared machine. *Short slices* are 1 ms for loops, and 0.3 for the logs, the directory, read loops and collectors.
Each row is the median of about 15 seconds, in seven turns.

| Setting | Traversals' p99, ms | Writes' p50, p99 | Loops ran, waited | Logs, directory and read loops waited |
|---|---|---|---|---|
| As it was | 27.3 | 19.6, 38.7 | 4.03, 0.56 | 0.66 |
| A core for each loop | 25.3 | 19.1, 34.8 | 3.62, 0.59 | 0.58 |
| Short slices, and jobs at `SCHED_IDLE` | 26.9 | 19.8, 36.9 | 4.19, 0.48 | 0.33 |
| Short slices, a core for each collector thread, and two for each of the proxy's loops only | 31.1 | 20.4, 42.0 | 4.15, 0.77 | 0.36 |
| **A core for each loop and collector thread, and short slices** | 20.4 | 17.4, 28.9 | 3.62, 0.41 | 0.28 |
| That, and jobs at `SCHED_IDLE` | 21.0 | 18.0, 31.4 | 3.87, 0.36 | 0.37 |

[Each had been tried alone](stalls.md#what-failed), for nothing. I thought that they needed each other: slices do not keep two loops off one core, and with a loop on every core the brief threads need to go first.

The patch adds `ThreadScheduling` and `CoreSeat`. A loop that runs for a quarter of the time stays on the core where it is found, unless another Keystone process has claimed that. It leaves below an eighth, or
once it has waited three quarters as long as it ran for 0.6 s. Eight loops found eight cores within 0.5 s of the load's start. The reviews take 0.002 cores for each process.

| Tried | Result |
|---|---|
| Leaving after 0.2 s in which a loop waited half as long as it ran | At 19,000 a second, seats changed 745 times in 130 s. The run had a backlog of 3 s throughout, and no run without seats was made beside it |
| A core for each collector thread | A node's pauses had a p90 of 13 ms against 17, and the proxy's 14 against 18, in that run. Not built, since a pause would then wait for the busiest core of a machine that has idle ones |
| Jobs, the quick compiler and the blob service at `SCHED_BATCH` and nice 10 | The loops waited 0.64 cores against 0.76. Not built, since a thread cannot undo it, and flushes could starve beside other programs |
| Syncs through `io_submit` | Not built. It would save the four wake-ups, but moves the work to a kernel thread that no benchmark counts, and the fault tests could no longer slow a sync |

## What it gives

**Nothing that stands out of the noise.** On the quiet machine, 87bed2ed and that with the change took turns, with the seed 40217. Each had 45 s at 17,000, and then up to 20 s at 20,000.

| | Before | After |
|---|---|---|
| Held 17,000 | No, no, no | No, no, yes |
| Traversals' p99, ms | 40, 173, 61 | 86, 102, 35 |
| Writes' p99 | 56, 191, 77 | 100, 122, 48 |
| CPU a traversal, µs | 371, 411, 390 | 401, 379, 349 |
| The proxy's cores | 2.62, 2.78, 2.64 | 2.59, 2.52, 2.39 |
| The nodes' | 2.95, 3.39, 3.20 | 3.39, 3.12, 2.75 |
| At 20,000, stopped after | 7, 3, 18 s | 1 s; not stopped, with p99s of 46 and 58; 1 s |

Only the proxy's CPU lies outside the old range. Runs differ by more than the change, so it was also switched on and off within runs, on the shared machine:

| Off, on | Turns of each | Writes' p99 in the median second, ms | Loops ran | Loops waited |
|---|---|---|---|---|
| At 17,000, before reads were handed to read loops | 12 | 47.4, 53.5 | 4.17, 4.18 | 0.94, 0.76 |
| At 15,000, on 04b74af4 | 25 | 42.0, 39.7 | 3.70, 3.61 | 0.63, 0.69 |

In the last row, all threads together took 0.5% more CPU with it, in the median pair of turns. The threads of the logs and the directory waited less, 0.50 cores against 0.66, and the background ones twice as long.
So it mostly moves the waiting about. I had believed the first table, whose seven turns of each setting ranged from 3.1 to 4.4 cores. That table also bound the collectors' threads, which the patch does not.
A machine whose speed holds still could yet show a few percent.

The light and deep shapes, an idle cluster and many machines were not measured. A loop under a quarter of a core is never bound.

## The cost of the last fixes

[They had seemed to cost 2 to 10%.](cost-of-fixes-0.4.0.md) In two profiles, no class that they added is among the 70 largest of the proxy's loops or of the core loops, so each is under 0.3%.
`Lifeline.decidingFor` has 0.7% of the proxy. It is on the way back from a commit's wait and does next to nothing, so I take that for the fiber's cache misses. Nothing was changed, and 0.4.0 was not profiled beside it.

## Packets

| Idea | Result |
|---|---|
| `TCP_QUICKACK=0` after each send, and before each read too, on every connection | With 12 nodes and 3 proxies at 555 a second, so that links are as thin as a wide cluster's, there were 0.25 bare acknowledgements for a packet of data with it, and 0.24 and 0.33 without |
| Outcomes and their answers wait 60 ms for another packet, in place of 20 | `simulate --packets 96 768 48 30` gave 33.5 packets a traversal against 33.6 |

In that simulation 28 of the 34 packets are between proxies and nodes, for 13.4 reads and their answers. Nodes send each other 4.7. So writes are not what sends them, and only fewer proxies or [relays](relays.md) make reads share.

## What stands in the way

- **CPU.** At 320 to 390 µs, 20,000 a second take 6.4 to 7.8 cores. The one run that held here took 5.9. The profiles are flat: the kernel has 26% of the proxy's loops and 18% of the core loops, fibers 6% of the former, and no method of ours has 5% of either.
- **The first half minute.** On the quiet machine, the bad seconds of the changed build were mostly in the first 25. Compilers still took 0.3 to 0.5 cores then on the shared one.
- **A backlog does not drain.** The benchmark has 1,024 connections for 35,200 requests a second, so the mean latency must stay under 29 ms. At 19,000 a backlog stood for two minutes, with 1.2 cores idle. The proxy's loops ran or
  waited for 92% of the time. Linux shares time between sessions, so its four loops together weigh as much as one node.
