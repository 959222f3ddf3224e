# Measuring release 0.3.0

Most of the manual's figures were [of older releases](earlier-figures.md), so I measured again. This has every run. The machines were 32-core AMD EPYC
virtual machines on shared hosts, a fresh one for each commit. "Withheld" is how long their cores waited for the host's. Pairs are p50 and p99, in ms.
No checked answer was wrong.

## Side by side was a wrong guess

To fit more runs in, I first ran three clusters at once, each pinned to its own 8 cores. **That lowers every peak.** `fraud`'s three systems each held about
two thirds of what they later held in turns, and `churn` missed 9,000 a second. They shared a disk, and the host withheld 38 and 236 s. I did not separate the causes.

After that, three clusters were loaded together and then measured one at a time, while those that waited stood idle on other cores. A line added to the benchmark,
and not kept, made it wait before its warm-up. Only comparisons of CPU stayed side by side.

## The main job: dfb204f4 against 22c4b910

[The manual of that time](earlier-figures.md#the-main-job-on-8-cores) has the command, and pools these runs with [the earlier six](peak-after-stalls.md).
The host withheld **761 s** during the first three runs, and 3 s during the last three. "Stopped" is a step that the benchmark gave up.

| In order | Seed | Rate | Held | Traversals | Writes | Busy cores | CPU, µs | Longest index build, s |
|---|---|---|---|---|---|---|---|---|
| New | 70301 | 15,000 | **No** | 12.7, 93.2 | 21.2, 107.5 | 6.0 | 402 | 9.3 |
| | | 17,500; 20,000 | Stopped at 2 s; 3 s | | | 6.7; 6.5 | | |
| Old | 70301 | 9,500 | **No** | 7.1, 49.2 | 17.2, 62.0 | 6.5 | 687 | 15.4 |
| | | 11,000 | **No** | 5.7, 41.5 | 14.7, 58.4 | 6.6 | | |
| | | 13,000 | Stopped at 33 s | | | 6.9 | | |
| New | 70302 | 15,000 | Yes | 9.9, 26.1 | 17.4, 37.6 | 5.5 | 367 | 10.3 |
| | | 17,500; 20,000 | Stopped at 37 s; 38 s | | | 6.0; 6.4 | | |
| Old | 70302 | 9,500 | Yes | 3.4, 23.7 | 11.7, 38.9 | 6.7 | 709 | 14.3 |
| | | 11,000 | Stopped at 13 s | | | 6.9 | | |
| | | 13,000 | Yes | 4.6, 25.6 | 13.2, 37.6 | 7.0 | | |
| New | 70303 | 15,000 | Yes | 10.5, 32.6 | 18.3, 44.5 | 5.9 | 391 | 9.5 |
| | | 17,500; 20,000 | Stopped at 10 s; 6 s | | | 6.5; 7.0 | | |
| Old | 70303 | 9,500 | Yes | 4.0, 24.2 | 13.1, 40.4 | 6.8 | 719 | 15.0 |
| | | 11,000 | **No** | 5.1, 37.1 | 14.5, 53.5 | 7.0 | | |
| | | 13,000 | Stopped at 27 s | | | 7.2 | | |

**The old build held 13,000 once, which I had not expected.** So the gain in peak is 1.15 by this comparison's best runs, 1.3 with the earlier 16,500, and 1.6 by
the rates that held twice here. At 13,000 the old build used 7.0 cores, and the new one 4.7 to 5.1. Every stopped step had run out of connections. The stalls were not traced.

93a3679e ran other shapes once, for 30 s a rate, with seed 70211 and 7 s withheld. All held.

| | Rate | Traversals | Writes | CPU, µs |
|---|---|---|---|---|
| `--uniform` | 10,000 | 9.0, 20.7 | 16.5, 32.5 | 453 |
| | 13,000 | 9.5, 21.8 | 17.2, 32.0 | |
| `--window-percent 12` | 8,000 | 9.3, 21.5 | 16.6, 34.8 | 556 |
| | 11,000 | 9.7, 23.2 | 17.3, 34.0 | |

04c3f01 loaded the graph in 93 s, against 42, but has no indexes, so it cannot run today's `churn`.

## `fraud` beside the peers

| | Keystone | PostgreSQL | Neo4j |
|---|---|---|---|
| At once: 078a50e0, `--peak --probe 5`, seed 70101. Runs that missed | 14,000, 13,084, 12,228 | 8,253, 7,713, 7,209 | 5,151, 4,814, 4,499, 4,204, 3,929 |
| The run that held, with the p99 of traversals and writes | 11,428: 23.0, 37.6 | 6,737: 19.3, 20.4 | 3,672: 12.9, 15.2 |
| In turns: 93a3679e, seed 70201, 10 s withheld | 13,000: 23.9, 33.3 | 8,000: 5.8, 7.8 | 4,000: **297, 309** |
| | 15,000: 32.0, 44.8 | 9,200: 7.4, 8.3 | 4,600: 10.9, 15.8 |
| | 17,300: 33.0, 44.3 | 10,600: 25.5, 26.5 | 5,300: 35.3, 41.7 |
| CPU at the first of those rates, µs | 369 | 573 | 1,344 |

I chose the rates in turns too low, so no peak was found there. At once, Neo4j's load generator had two cores and the others three. None used one whole core.

## The archive, the feed and a limited user

The flags were `--up=--history=0s`, `--setup "ALTER DATABASE neo4j SET OPTION txLogEnrichment 'FULL'"` and `--limited`. Each row ran side by side.

| CPU a traversal, µs | Withheld, s | No archive | Default | Feed | Limited |
|---|---|---|---|---|---|
| 078a50e0, size 4, 9,000 a second for 40 s. None held | 236 | 633 | 630 | 642 | |
| 93a3679e, `--size 1 --memory-percent 40`, 4,000 a second for 25 s on 6 cores. All held | 5 | 826 | 812 | 850 | 840 |
| The same, with another seed and the cores rotated | 2 | 732 | 779 | 795 | 776 |

While the cold cluster warmed up, the limited user was refused 901 and 531 times for having used its team's fair share. The six runs beside them printed no such refusal.

## The official drivers: 078a50e0

`bench wide --clients 16 --seconds 8 --warmup 20` ran with seeds 70110 to 70112 side by side. The third had two cores for its clients, and the others three.
The warm-up was too short for `identity`, whose cost was still halving.

| CPU a request, µs | Keystone | Neo4j | Keystone, `--managed` | Neo4j, `--managed` |
|---|---|---|---|---|
| `identity` | 1,483, 1,378, 1,548 | 2,045, 1,979, 2,146 | 1,795, 1,783, 1,925 | 2,555, 2,539, 2,467 |
| `payments` | 1,406, 1,385, 1,524 | 1,472, 1,412, 1,423 | 1,470, 1,577, 1,728 | 1,681, 1,608, 1,726 |
| `laundering` | 1,491, 1,497, 1,598 | 1,227, 1,203, 1,195 | 1,500, 1,500, 1,556 | 1,401, 1,357, 1,363 |

A script sent auto-commit statements through the JavaScript driver 6.3.2 to a default cluster on 8 cores, with 20,000 vertices of five edges each:
`MATCH (:A {id: $a})-[:E]->()-[:E]->(c) RETURN count(c)` and `MATCH (a:A {id: $a}), (b:A {id: $b}) CREATE (a)-[:W]->(b)`. It warmed up for 32 s, ran each row
for 4 to 6 s, and checked each count and the number of edges. The builds ran side by side and swapped cores, with 1 s withheld.

| | p50, ms | 22c4b910's | CPU, µs | 22c4b910's |
|---|---|---|---|---|
| Read, 1 client | 0.64, 0.55, 0.63 | 0.63, 0.58, 0.62 | 564, 482, 561 | 587, 531, 587 |
| Read, 16 | 2.32, 2.87, 3.08 | 2.96, 3.43, 3.27 | 417, 449, 466 | 366, 386, 379 |
| Edge, 1 | 2.40, 2.49, 2.52 | 3.07, 2.89, 2.90 | 3,093, 3,251, 3,246 | 4,100, 3,604, 3,566 |
| Edge, 16 | 4.27, 4.66, 4.50 | 6.62, 6.91, 6.61 | 1,214, 1,288, 1,249 | 1,026, 1,069, 1,024 |

With 16 clients the new build answers sooner, and **takes a fifth more CPU** for each request.

## Faults and overload: 5fb3d0b6

[The earlier figures](earlier-figures.md#faults-and-overload-before-release-030) have the three commands and their main figures. Each ran once, in turns, with 13 s withheld in all.

- **Single faults.** Of the 114 seconds before everything was killed, 22 had a p99 over 50 ms and 6 over 100. Most others were near 30. The aims were two over 50 for a fault, and none over 100.
- **Everything killed.** `up` began at second 116 and returned at 141. In all, 358,176 requests found no connection, 1,030 lost theirs, and 567 were refused. The last failure was due in
  second 137. The p99 then fell from 5.0 s to 2.3 s by second 149.
- **Overload.** Each second, 9,733 requests were refused (p50 655 ms, p99 803) and 31,549 found no connection. No outcome was unknown. The proxy used 3.33 cores and the nodes 2.83.
  Served traversals met 109 edges on average, where about 155 is usual, so the rate served does not show that the peak could be as high.
- **The bucket.** The outage itself hardly showed, though no index was built for 73 s. In the second after the bucket had been back for one, 1,488 requests failed with "No replica can answer in time".
  The lag reached 3.1 s, and then fell by about 0.4 s a second. In the whole run 75 cold traversals failed.
- **Idle transactions.** Three of the ten seconds were over 100 ms. That run's last warm-up step had a p99 of 124 ms, and its first second 90, so they may not be the cause.
- **Scans** took 40.4 to 40.9 s, but the load ended after the first 20. Of those seconds, 9 were over 100 ms.

My own time limit ended the last run before its summary line. It had already checked the measured answers, and reported none wrong.

## Not measured

Two nodes of eight that stall, and 10,000 connections. PostgreSQL with synchronous standbys, a node with 16 cores against 4, the deep shape with 75 edges a vertex, `bench wide` at set rates, and the feed's lag at half of the peak.
