# What a traversal costs at light load

At 400 traversals a second for each node, a traversal and its writes cost about 1,400 µs, against 390 at the peak. The aim was 60% of release 0.3.1's, with no worse a p99. **It is missed.**
Turns, syncs and packets cannot give that much. The one design that made them clearly fewer saved 5.5% in one quiet pair of runs, and made writes 3 to 5 ms slower, so it was not kept.
What was kept helps only proxies that have one busy loop, as those of wide clusters do.

Unless a figure says otherwise, it is from a 32-core EPYC virtual machine whose other cores were full. CPU is in µs for a traversal and its writes.

## The account

`churn --size 2 --nodes 12` at 4,800 a second, at c75791d6 on 11 cores, from 12 to 22 s after the warm-up. Threads' figures are from `schedstat`, and the parts of the core loop from a profile.

| Threads | CPU | Sleeps | Of that |
|---|---|---|---|
| Nodes' core loops | 645 | 2.3 | Reads 165, writes 155, sockets 120, jobs, manifests, ticks and heartbeats 100, sleeping and polling 85 |
| Their logs | 145 | 3.0 | 0.83 syncs. Waiting for the next one is a fifth |
| Their blob clients, stores and disk caches | 207 | 1.1 | |
| The blob service | 97 | 0.8 | |
| The proxy's loops; its `io-` threads | 228; 29 | 0.4; 0.2 | |
| The directory | 122 | 1.2 | |
| All compilers | 215 | | A tenth of the core loops' samples were not in optimized code yet |
| Collectors | Under 10 | | |
| **In all** | **1,700** | | |

Nodes sent each other 3.7 packets and the proxy 1.1, and it sent them 0.7. A sixth of the packets between nodes were bare acknowledgements. No method of ours has 2% of a core loop.
The tick and the heartbeat have 8% together, and most of that is planning jobs and ranking new objects, which follow changes.

## Why the same work costs more

A core that has slept has lost its caches. A C loop followed 500 pointers, one to a page, which fit in the first-level cache:

| Before each pass | ns a pointer, idle cores | Beside a running cluster |
|---|---|---|
| No sleep | 5 | 7 |
| 0.1 ms | 23 | 60 |
| 1 ms | 68 | 250 |
| 1 ms, on huge pages | 46 | 207 |

So a turn pays for every line of code and data that it touches, and the profile is flat because all of it is slow. Interface calls alone, which load a class's tables, are 5% of every loop.

| The roofline of a node's core loop and log, with today's period | |
|---|---|
| Reads and writes with warm caches, as at the peak | 120 |
| 2.5 turns. A Java thread that only sleeps takes 35 for each | 88 |
| 0.83 syncs, at 120 in C and 35 for the thread's own sleep | 130 |
| The kernel's part of the packets | 81 |
| **In all**, against 790 measured | **420** |

Even that roofline is only a quarter off the whole. With waves of 9 ms and just one turn in a period, the core loops still took 532 where they had taken 627. I had expected half.
What remains is paid for each message, probably in misses on partitions that were last touched tens of milliseconds ago. There are no hardware counters here to show it.

## Kept: a proxy's only active loop uses its own connections

With over six nodes, every loop handed its messages to an `io-` thread, so that loops share packets. A proxy with 800 traversals a second has one active loop, which has nobody to share with.
On [96 machines](two-billion.md) that thread was a fifth of the proxies' samples, though its sending and receiving must still be done somewhere.

Settings took turns of 2 s in one cluster. Each figure is the median of five to seven turns, and the noise is about 5%.

| The proxy's CPU; its sleeps | Through `io-` threads | Own connections |
|---|---|---|
| 7 nodes, 2,800 a second | 265; 1.5 | **231; 0.5** |
| The same, with waves | 250; 1.2 | **200; 0.5** |
| 12 nodes, 4,800 a second, more than one loop's work | **259; 1.0** | 285; 0.7 |

In the last row the nodes' loops also went from 627 to 687, for the second loop's packets, and traversals' median fell from 11.7 ms to 9.4. So loops share as soon as two are active. This has not run on many machines.

## Not kept: waves

A node syncs in every period, and sends records in nearly every turn, because its peers' turns fall anywhere. If all nodes count their turns by the time of day, they can send together, and one sync serves them all.
A write then waits for one common moment, and not for the latest of six nodes' own. So I expected half of the syncs for no more latency.

**At the proxy** ([patch](light-load-proxy-waves.patch)), prepares left every 9 ms, and commits in every period. These are the 12 nodes, with the settings in turns:

| | Core loops | Logs | Directory | Writes' p50, ms |
|---|---|---|---|---|
| No waves | 627 | 123 | 120 | 18.8 |
| Waves | 571 | 76 | 141 | 23.0 |

A proxy's turn is long and ends at no fixed time, so a wave was spread over several of the nodes' turns, and took nearly two syncs.

**At the primary** ([patch](light-load-waves.patch), with tests and the manual's changes), records leave in the first turn of every second period. A node learns in which turn they mostly arrive, and syncs then.
With a fixed turn, a slow network made that 0.79 syncs in the simulator, and with the learnt one 0.46. No format changes. This is `simulate --packets 12 192`, whose quick network took up to 0.15 ms each way in place of 1.9:

| Network, proxies | Waves | Syncs | Packets between nodes | Writes' p50, p99, ms |
|---|---|---|---|---|
| Quick, 1 | None | 0.83 | 3.5 | 11.7, 16.8 |
| | 6 ms | 0.41 | 2.4 | 13.7, 16.9 |
| | 9 ms | 0.28 | 1.8 | 16.4, 22.8 |
| Quick, 6 | None | 0.84 | 4.2 | 9.9, 13.4 |
| | 6 ms | 0.43 | 2.6 | 10.9, 15.5 |
| Slow, 6 | None | 0.84 | 4.3 | 15.5, 20.0 |
| | 6 ms | 0.46 | 2.5 | 18.0, 23.0 |

The second row promised the same p99. Real processes did not keep that promise. This is the Light shape on a machine that ran nothing else, in turns, with seed 90417 and 60 s measured.
"Waves" also has the proxy's change. No answer was wrong, and no request failed.

| In order | Seconds that the host withheld | CPU | Traversals' p50, p99, ms | Writes' |
|---|---|---|---|---|
| c75791d6 | 6 | 1,335 | 9.3, 18.3 | 15.0, 25.3 |
| Waves | 2 | 1,261 | 9.5, 18.6 | 18.4, 29.8 |
| c75791d6 | 90 | 1,504 | 10.0, 24.8 | 17.0, 38.1 |
| Waves | 791 | 1,737 | 13.0, 44.3 | 24.4, 74.8 |
| c75791d6 | 1,012 | 2,034 | 16.8, 46.3 | 32.4, 74.8 |
| Waves | 246 | 1,621 | 10.1, 26.4 | 18.6, 43.5 |

Only the first pair can be compared. On 4 nodes at 11,000 a second, waves took 4% off the loops and logs, and writes' p99 in the median second went from 54 ms to 58 or 63. That p99 is what ends the peak.

By arithmetic, I had missed two things. When all nodes turn together, each step waits a whole turn and not half of one. And a lone proxy's commits, which also leave every 6 ms, keep whatever distance from the wave they began with.

Both can be undone, at a price. On 7 nodes at 2,800 a second, with the settings in turns:

| | Core loops | Logs | Directory | Writes' p50, p99 in the median second, ms |
|---|---|---|---|---|
| No waves | 658 | 135 | 198 | 15.6, 27.8 |
| Waves of 6 ms | 618 | 98 | 200 | 17.6, 34.6 |
| And a finished sync wakes the loop, and commits leave in every period | 614 | 98 | 247 | 14.0, 28.2 |
| The same with waves of 9 ms | 635 | 75 | 232 | 17.2, 33.2 |

The third row has the old p99, but the directory takes back over half of the gain. By arithmetic about 3% would be left on 12 nodes, which is not worth relying on clocks for.

Waves are still a far better trade than [a longer period](pacing.md#what-each-part-gives), which cost writes 9 ms of p99 for as much CPU. They may suit a wide cluster, where a packet is dearer and 3 ms matter less.
They need clocks that agree within a millisecond or two, and were never run between machines.

## Also tried

| Idea | Result |
|---|---|
| `usleep` in place of parking, which takes a second system call | 36.4, 34.6 and 30.3 a sleep, against 36.5, 35.1 and 31.6 |
| Batches of reads 4 ms apart | Within the noise |
| `O_DIRECT` for the log, with or without `O_DSYNC` | 108 to 111 a sync in C, against 119 to 126. That is under 1% of the whole |
| Keeping the bean that tells a thread's CPU time | Kept. Looking it up was 0.2% of a core loop |

| Not built | Bound, from the profile |
|---|---|
| One buffer for all of a loop's packets, in place of Netty's pool | 2% of the loops |
| Syncing on the core loop, while it would sleep | About 55, but a slow disk would stop reads and heartbeats |
| Two turns in a period where the network is slow | A third of the 30% of a core loop that sleeping and polling took on 96 machines, for 0.25 ms a hop |

This file system has no journal, so two syncs in three also write the inode, for its new time. That is one of a sync's three waits.
