# Pacing

[Packets now have a gap of their own](packet-gaps.md), and the rule for the period has changed.

Figures are measured, on 32-core virtual machines. Each is one step of 6 to 8 s in a running cluster unless it says otherwise, so compare only within a table.
CPU is that of every server process, for a traversal and its 0.75 writes.

## The problem

`churn` took over 1,000 µs a traversal at 6,000 a second, and about half of that at its peak. A skeleton with the same processes, messages, replicas and syncs
took 261 µs unpaced and 82 when each loop ran once in 2 ms. A packet costs 3 to 5 µs, but about 50 if it wakes a thread, and what follows runs on cold caches.
Four mechanisms each held something back by a rule of its own: a budget of syncs, a window of one batch for each peer, gaps between ticks and a gap between the
leader's rounds. None of them stopped a loop from waking for every packet.

Holding a loop back had been tried twice. It [gave nothing](turn-pacing.md) at the peak with gaps of up to 1 ms, and it
[was dropped](active-loops.md#resting-between-turns) at light loads because nothing could tell a lone client from a light load.

## Who may be kept waiting

Sixteen clients that wait for each answer send more requests than an open load that pacing should slow down. These rules were thought through, and only the last was built:

| A period that follows | Why not |
|---|---|
| The rate | 16 such clients make 18,000 reads a second here. A period of 2 ms would leave them about 2,500 |
| The requests in flight, or the messages in a turn | By Little's law it caps every closed loop at the same rate at which it begins to pace an open one |
| Trials of a longer period, to see whether the rate falls | Arrivals in 50 ms vary by 6%, and every loop would be trying at once |
| **How long connections idle between requests** | Kept. Idle time times the rate is the number of clients that are not waiting, and only they can add to a batch |

So a period is half of the mean idle time and a sixteenth of the mean wait, less the time in which six requests arrive. For clients that come straight back it is
zero up to about a hundred of them. Only a proxy sees clients, so it tells the nodes and the leader its period, in the packet of each batch, and they take half.

The period is also no longer than the geometric mean of 32 ms and a turn's overhead, which is the time in writes to other servers plus the time overslept. The cost of a
sync is not measured: one sync runs at a time, so a slow disk spaces them by itself.

**A pool that reuses its warmest connections** hides its idle ones, and the benchmark's does. The first version counted each loop's clients alone, with a quarter of the idle
time. It had two stable states: the same 6,000 a second took 5.5 cores in one step and 4.0 in the next, because a longer period brings more connections into use. Each
request now stands for as many as there are active loops.

## What each part gives

`churn --size 2 --nodes 4` on 8 cores, with the period forced. [pacing-switches.patch](pacing-switches.patch), against d29b6d82, has the switches. "Unpaced" lacks the old four mechanisms too.

| At 6,000 a second | Cores | Traversals' p50, p99, ms | Writes' |
|---|---|---|---|
| Unpaced | 6.8 | 5.6, 29 | 15, 41 |
| 1 ms | 6.1 | 4.8, 15 | 12, 25 |
| 2 ms | 4.9 | 7.6, 23 | 18, 32 |
| 3 ms | 4.4 | 10, 25 | 23, 38 |
| 2 ms, and nodes take a quarter of it | 5.1 | 7.5, 17 | 16, 28 |
| 2 ms, and nodes take all of it | 4.4 | 9.7, 21 | 24, 37 |
| 2 ms, and other threads' tasks end a hold | 5.0 | 7.7, 17 | 18, 28 |
| 2 ms on all four of the proxy's loops | 5.0 | 6.9, 14 | 17, 28 |
| 2 ms on one | 3.7 | 12, 72 | 22, 72 |

The same with 12 nodes on 16 cores:

| At 4,800 a second | Cores | Traversals | Writes |
|---|---|---|---|
| Unpaced, twice | 11.3, 10.9 | 4.6, 15 and 3.3, 10 | 10, 26 and 8.4, 18 |
| 2 ms | 8.0 | 8.7, 20 | 19, 31 |
| 3 ms | 6.8 | 12, 27 | 24, 39 |
| 4 ms | 6.5 | 15, 33 | 31, 48 |
| 3 ms, and nodes take all of it | 6.0 | 21, 51 | 31, 54 |
| 3 ms, and tasks end a hold | 7.2 | 9.9, 21 | 18, 31 |
| 3 ms on eight loops, and on one | 7.4, 6.4 | 11, 23 and 15, 31 | 22, 33 and 27, 44 |

A write's median is about eight periods, so 4 ms, or nodes at the full period, leave no room under 50 ms. Letting tasks end a hold only moves along the same curve as a
shorter period, so it was not kept.

**In those two tables no timer ended a hold.** I had given Netty a time from its own ticker where it wants `System.nanoTime`, and found that only by reading its
bytecode. `PacedIoHandlerTest` now covers it. Holds end on a fixed grid, and frequent timers are set for a point of it, so that they need no wake-up of their own.

**Packing connections onto few loops stays.** The plan was to delete it, but at 2 ms one loop takes 1.3 cores less than four, and at 12,000 a second two took 5.3 cores
where four took 6.6. It had nearly stopped working: any full 20 ms doubled the loops for a second, and the work of all nodes together counted as one thread's. It now
keeps the loops 70% busy on average.

## Clients that wait for each answer

A two-hop read and one new edge, on three nodes with 6 cores, against release 22c4b910. There were two runs of each, in turns, of 4 s for each row.

| | Before: a second | Median, µs | After | Median |
|---|---|---|---|---|
| 1 reader | 1,781, 1,752 | 506, 521 | 1,605, 1,915 | 560, 460 |
| 16 | 17,872, 18,008 | 815, 818 | 20,250, 21,699 | 716, 680 |
| 64 | 37,908, 36,297 | 1,612, 1,623 | 40,767, 42,171 | 1,487, 1,449 |
| 256 | 71,849, 48,436 | 3,245, 4,863 | 61,370, 56,719 | 3,920, 4,274 |
| 1 writer | 309, 291 | 2,769, 3,173 | 278, 420 | 3,226, 2,144 |
| 16 | 2,410, 2,477 | 6,339, 6,262 | 3,304, 3,543 | 4,589, 4,122 |
| 64 | 6,414, 6,883 | 9,357, 8,477 | 11,880, 12,174 | 5,148, 5,043 |
| 256 | 12,997, 16,787 | 19,083, 14,362 | 18,751, 27,584 | 12,909, 8,872 |

The old gaps had cost such writers more than they saved. With 16 clients an edge takes 790 to 870 µs of CPU where it took 910 to 1,010, and a read 180 to 200 where it took 150 to 160.

That was before each request stood for all active loops, and with a third of the idle time.

## What ends a search

At its peak the small cluster leaves 1.2 to 1.7 of 8 cores idle. A write crosses about ten threads, and each waits for a core: 120 to 250 µs a turn on average at 12,000 a second.
Writes' p99 then passes 50 ms while traversals' is still under 40. I expected background threads to be in the way, and changed the scheduling of a running cluster:

| At 12,000 a second | Cores | Traversals | Writes | A proxy's loop waits for a core, µs |
|---|---|---|---|---|
| As it is, first step | 6.9 | 15, 48 | 28, 61 | 253 |
| Loops ask for time slices of 0.3 ms | 6.6 | 13, 31 | 25, 43 | 192 |
| Compilers and the store's thread at nice 10 | 6.4 | 12, 33 | 25, 47 | 179 |
| Those at `SCHED_IDLE` | 6.3 | 11, 27 | 23, 41 | 158 |
| Short slices and nice 10 | 6.5 | 13, 44 | 25, 59 | 211 |

None stands out of the drift from step to step, and none held 14,000, so none was kept. The loops mostly wait for each other. Overlapping syncs were not tried.

A step also fails in its first second if it finds the proxy packed onto one loop. So the loops still double once all have been full for two reviews.

## The compiler and the collector

Two clusters ran side by side, on 8 cores each. One had no compiler flags and the parallel collector.

| | The servers' own | Neither flags nor G1 |
|---|---|---|
| CPU at 10,000 a second, µs | 640 | 598 |
| The proxy's loops at 12,000, µs | 191 to 209 | 165 to 170 |
| The highest step of 8 s that held | 12,000 | 16,000, at 6.3 cores |
| Median of the first 15 s, at 1,500 a second, ms | 5 | 88 |

That is the largest gain left, and it was not taken. A run to tell the flags from the collector was spoilt by a host that withheld 545 s of CPU. It showed only that without
the flags a start is far slower again. The parallel collector also stops everybody for a full collection, which [was the reason against it](collector.md#the-flags-reviewed) before,
and no run had a fault or a large transaction in it.

## The roofline

The skeleton's 82 µs at 2 ms has no conflicts, cold data or background work. At 12,000 a second Keystone takes about 540: 200 in the proxy's loops, 110 in read loops, 100 in
core loops, 45 in the directory, 20 in the log's threads and 60 in the background. Raising the period from 2 to 3 ms saves only a tenth, so most of that is now paid for each
request and not for each turn. The aims of three times the old peak at 280 µs, and of 600 µs at 400 a second for each node, are missed: the second took 1,420 µs at 3 ms, against 2,300 unpaced.

## Against the last two releases

These runs compare whole builds, so they do not say what pacing gave by itself. Old and new took turns on a 32-core AMD EPYC virtual machine that ran
nothing else, on a shared host, with a freshly loaded cluster each time. The newer build's benchmark drove both, with a seed that nobody had tuned on.
"Withheld" is the time that the machine's cores waited for the host's during a whole invocation, its loading included. Latencies are in ms.

```sh
export KEYSTONE_JAVA_OPTIONS=-Xmx16g KEYSTONE_NO_BUILD=1
run="$NEW/keystone bench churn --keystone=$SERVERS/keystone --size 4 --nodes 4 --up=--disk-cache=4g --server-cores 0-7 --load-cores 8-11 --seed 70913 --warmup 25"
$run --rate 6000 --seconds 40 --probe 12 --sweep 9000,12000,15000   # the fixed rate, on both
$run --peak --probe 0 --seconds 60 --rate 12000                     # the new peak
$run --peak --probe 0 --seconds 60 --rate 7000 --no-expiry          # 22c4b910's
```

### At 6,000 a second, against 271d43c0

Both had expiry on. No answer was wrong, of 3,095,772.

| In order | Withheld, s | Held | Traversals' p50, p99 | Writes' p99 | CPU, µs | Errors | Index builds: count, mean and longest, s | Highest step of 12 s held |
|---|---|---|---|---|---|---|---|---|
| 271d43c0 | 149 | No | 7.3, 86.0 | 114.2 | 1,087 | 0 | 9, 11.3, 20.8 | None |
| a33230ce | 1 | Yes | 8.3, 17.4 | 28.3 | 614 | 0 | 14, 8.6, 9.9 | 12,000 |
| 271d43c0 | 170 | No | 13.7, 417.8 | 481.3 | 970 | 3,504 | 8, 11.1, 15.9 | None |
| a33230ce | 125 | No | 11.6, 42.8 | 69.1 | 853 | 0 | 10, 8.9, 11.3 | None |
| 271d43c0 | 78 | No | 6.2, 67.1 | 96.3 | 1,049 | 0 | 10, 10.4, 12.1 | 9,000 |
| a33230ce | 2 | Yes | 8.3, 17.7 | 28.0 | 603 | 0 | 14, 8.5, 10.3 | 12,000 |

**The host favoured the new build**: it disturbed all three old runs, and one new one. So the medians' 41% less CPU is not a fair figure. Among the disturbed
runs the new one took 12 to 22% less, and had the lowest p99s. The runs show that `churn` is no slower than on 271d43c0, except at the median, and little more.
The errors were refusals for overload. Warm-ups had 53,664 more in the first old run, and 103 in the second new one.

### The peak, against 22c4b910

The old servers ran without expiry, and 11f2db04 with everything on. Each row is one step, of 60 s unless it was stopped as hopeless.

| Search, in order | Withheld, s | Rate | Result | Traversals' p50, p99 | Writes' p50, p99 | Cores | CPU, µs |
|---|---|---|---|---|---|---|---|
| 22c4b910 | 2 | **7,000** | Held | 2.4, 13.6 | 9.7, 25.9 | 6.5 | 930 |
| | | 7,490 | Stopped at 34 s; 32 refused, 655 unsent | 4.9, 133.1 | 14.1, 116.7 | 6.9 | |
| 11f2db04 | 7 | 12,000 | Not held | 13.3, 38.1 | 24.8, 54.8 | 5.7 | |
| | | **11,215** | Held | 10.2, 22.5 | 20.1, 33.3 | 4.4 | 397 |
| 22c4b910 | 1 | 7,000 | Held | 2.4, 12.7 | 9.6, 24.1 | 6.6 | |
| | | **7,490** | Held; the search was cut off | 2.4, 15.8 | 9.8, 28.9 | 6.5 | |
| 11f2db04 | 102 | 12,000 | Stopped at 29 s; 1,499 unsent | 12.2, 111.6 | 23.3, 128.0 | 5.5 | |
| | | 11,215 | Stopped at 2 s; 15,741 unsent | 806.9, miss | 839.7, miss | 5.6 | |
| | | 10,481 | Stopped at 2 s; 6,081 unsent | 276.5, miss | 309.2, miss | 5.5 | |
| | | 9,796 | Stopped at 2 s; 3,056 unsent | 53.2, miss | 82.4, miss | 5.6 | |
| | | 9,155 | Stopped at 23 s; 7 unsent | 17.9, 54.5 | 33.5, 77.8 | 5.5 | |
| | | **8,556** | Held | 10.0, 24.7 | 19.7, 40.2 | 4.0 | 465 |
| 22c4b910 | 1 | 7,000 | Held | 2.1, 12.4 | 9.2, 23.3 | 6.4 | |
| | | 7,490 | Held | 2.8, 18.4 | 10.3, 30.1 | 6.5 | |
| | | **8,014** | Held; the search was cut off | 2.5, 13.4 | 9.9, 23.6 | 6.6 | |
| 11f2db04 | 1 | **12,000** | Held | 11.7, 28.8 | 22.9, 43.3 | 5.5 | 457 |
| | | 12,840 | Stopped at 34 s; 3,034 unsent | 12.1, 128.5 | 23.2, 108.5 | 5.6 | |

**Two old searches never found a rate that failed.** I had limited each invocation to 295 s and started them too low, so their peaks are lower bounds, and the
ratio of the medians, 1.5, is an upper one. The aim was 3. They printed no summary either, so their CPU is known only from the cores: about 870 and 820 µs.
One Java process was still there as the last of them ended. The new search that came next was the best of its three.

- No finished step had a wrong answer or a stall, and no step that held in a finished search had an error. The new searches checked 4,240,525 answers.
- The new searches built 17, 19 and 15 indexes, in 9.2 to 9.3 s on average and 11.5 at most. The first old one built 12, in 10.4 s and 14.4 at most.
- The new medians are four times the old for traversals and twice for writes, each at its own peak. At 6,000 a second a traversal still takes 8.3 ms.
- The new build misses with over two of its eight cores idle. Why 12,840 broke down after 34 s on a quiet host was not examined.
- A cold new cluster refused 4,058, 3,478 and 2,613 requests in its first 9 s, at 1,800 a second. The old one refused none, but was offered 1,050.

The light shape, uniform starts, a 12% window and 04c3f01 were not measured in this comparison.
