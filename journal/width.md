# What grows with the width

No wide cluster of machines could be had, so two stand-ins were used. The simulator ran 192 nodes and 16,384 partitions with the real code, and one 32-core machine ran 48 real nodes.
[The manual](../docs/scaling.md) has both methods. Neither gives the peak for each core on separate machines, which is what release 0.1.0's 48% was.

## What would have broken at 192 nodes

All were found by counting packets and bytes in the simulator, and by profiling it. Work takes no simulated time, so a stall shows only in the profile.

| Found | Figure | Cure |
|---|---|---|
| The balancer planned on the leader's loop | 12 to 165 ms of CPU, four times a second, while partitions move | It plans on another thread, from copies. A partition that has changed meanwhile waits for the next plan |
| Every tick's reply held every proxy's unfinished decisions | 202 MB a second from the directory, with 32 proxies | A reply brings only the new ones. With the next row, 21 MB |
| Ticks were spaced by the root of the number of proxies | 58,000 packets a second from the members | By the whole cluster's rate: 34,000, of which 23,000 are the leader's |
| Nodes that started together were suspected | 114 of 192, and then over 3,000 needless moves | The first placement made the image large before they had heard of their own registration. It now waits for them, and a repeated registration counts as a sign of life |
| A node walked all 16,384 slots several times a tick | A tick was 20% of the profile, and then 6%, in a run that the row above had also shortened | It keeps a list of the copies that it holds |
| A proxy looked into every placement for each new image; a node into every peer for each round | 1% and 3% of the profile | Only what has changed, or is waiting |
| Each step of an index build, and each cutoff, sent the whole catalog to every process | Not measured: the benchmark's catalog is tiny | Names, users and teams are left out unless they have changed |

For the decisions, an exact delta would have to list what has finished too, which needs a history at the leader. A finished decision is still true, so a proxy may keep it. It is sent the whole set once it
holds twice as many as the leader does.

A p99 of 600 ms with 16 proxies looked like packets, and was not. The simulated proxies had one loop each, whose limit on running statements did not rise while over 0.8% of them were slow.
They now have three loops, as a proxy of 4 cores does.

The health monitor's median is 1.4% of the profile at 192 nodes, and was left. With one node 60 ms late, the p99s were 28.3 and 30.4 ms, against 28.0 and 30.0. An early read looks only at the partitions that it reads.
The simulated load has no segments, so flushes, key pages and expiry ran only on the 48 real nodes.

## 48 real nodes against 6

Medians of three runs, in µs of CPU for a traversal and its writes:

| Nodes, and traversals a second for each | 6; 1,500 | 6; 250 | 48; 250 |
|---|---|---|---|
| In all, with the range | 874 (865 to 929) | 2,808 (2,665 to 2,875) | 2,287 (2,193 to 2,360) |
| Nodes' core loops | 219 | 690 | 677 |
| Read loops | 186 | 408 | 414 |
| Log threads | 16 | 112 | 120 |
| Store, blob and disk cache threads | 89 | 288 | 319 |
| Proxies' loops; their I/O threads | 280; 0 | 507; 0 | 406; 191 |
| Directory | 63 | 665 | 60 |

I expected the width to show in the nodes, and it does not: at the same load for each, they cost the same with 48 as with 6. What costs is a *lightly loaded* node. At 250 traversals a second each message is a packet,
a wake-up and often a sync of its own, and the core loop costs three times what it does at 1,500. The target's load is only 400 for each node, so that is the cost to cut, at any width. Batching by a timer would cut it,
and would add to the writes' p99, which already ends every search. The width itself adds reads, 8.9 against 5.5, and the proxies' I/O threads.

The 48 nodes filled the machine at about 13,400 a second, and 2,080 µs. Their latencies say nothing, and their CPU is overstated by an unknown amount. The counts of packets were spoiled by sockets that closed between samples,
which the script now allows for.

## The method

The files were in memory, and the CPU leaves out the JVM's compilers. By role, the three columns' CPU was 510, 1,520 and 1,560 µs in storage, and 280, 520 and 610 in proxies.

The script is in commit 22c4b910. [`bench machines`](many-machines.md) has replaced it. The three columns' p99s were 12, 6 and 174 ms.

```sh
./keystone build
bench/width load /dev/shm/c48 48
bench/width run /dev/shm/c48 48 12000:50:10    # rate, seconds of warm-up, seconds measured
```

## Left

- The leader's packets grow with the proxies, at about 700 a second for each. On a tunnelled network that allows about 40.
- Each proxy builds its own filter of outliers, with two scans of the index, and only 16 versions can be pinned at once. With 32 proxies and billions of vertices, filters may take minutes to come. This was not run.
- At its first placement a wide cluster needs a second or more to send the image to every node. Primaries may drop and rejoin backups that have yet to get it.
- A new catalog still carries all its keys and indexes.
