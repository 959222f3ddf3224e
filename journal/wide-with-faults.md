# 96 machines, with the archive on and machines failing

Since [the last run on 96 machines](wide-after-fixes.md), the archive is on, [benching waits longer](wide-causes.md), one proxy builds the filter of outliers
for all, and index builds and the window are cheaper. Only many machines have the noise and the packets that these were meant for.

## The questions

1. At which rate does `churn` hold 50 ms for a minute, and what is its p99 at 38,400 a second?
2. Are the bursts of benchings gone?
3. Does the first load on a new cluster still meet refusals?
4. What do clients see when a node or the leader is paused, or loses power, and when two nodes stall at once?

## The set-up

8b5e3586 with the seed 33871, 36 proxies of 4 cores and 6 generators. It took 22 minutes and 153 core-hours. No answer was wrong, and no request was refused
outside the warm-ups. Each row is one run, in this order.

**These hosts were far more crowded than the last run's.** The worst storage machine lost 31 to 60% of its time, five proxies about 40%, and two or three of the
generators 20 to 38%. The floor's p99, for the median sender, was 34 ms at 19,200 a second and 109 at 38,400, where it had been 14 and 15. This time the
servers were left running beside it, with no clients. So the run cannot show whether the code has become better or worse.

| Offered | Seconds | Traversals' p50, p99 | Writes' p99 | Longest index build, s | µs: storage, proxy | Packets | Syncs a write |
|---|---|---|---|---|---|---|---|
| 19,200 | 60 | 29, 243 | 264 | 24 | 1,935, 1,317 | 45 | 2.2 |
| 38,400 | 60 | 68, 2,589 | 2,621 | 27 | 995, 792 | Over 30 | 0.8 |
| 19,200, `--least-busy` | 60 | 23, 82 | 135 | 24 | 1,588, 974 | 43 | 2.2 |
| The same, as `recent` | 30 | 22, 61 | 96 | | 1,336, 931 | Over 35 | 2.4 |
| 9,600, `--least-busy`, with faults | 125 | 15, 52 | 129 | 28 | 3,017, 1,728 | Over 48 | 4.7 |

## The answers

1. **No rate held.** At 38,400 a backlog of up to 3 s lasted for the first 23 s, while the median stayed near 70 ms, so it was probably on one or two crowded machines. The
   p99 was then about 300 ms.
2. **No.** Nodes returned from 265 benchings in 20 minutes, loading included, against 420 in 14. Five nodes had 61 of the first leader's 209. Patience was often about a second, and several of the last benchings
   were for a habit. A node on a crowded host looks well once it has no work, returns, and is benched again. The leader was replaced once with no fault
   injected, in second 10 of the last run. Its successor had to learn patience anew, and writes' p99 reached 933 ms.
3. Fewer: 375 in the first 15 s, where 48 machines had refused 4,400 at the same rate. The p99 was still 3.3 s.
4. No request was refused, but writes waited for up to half a second, which is the time to suspect a silent node. A usual second had p99s of 45 and 90 ms.

   | Fault | That second's p99: traversals, writes, ms |
   |---|---|
   | A node is paused for 6 s | 58, 428 |
   | A node loses power, and starts after 6 s | 53, 393. Three seconds of 213 to 319 for writes came as it rejoined |
   | Two nodes are paused for 8 s | 48, 536 |
   | The leader loses power | Not measured: my plan began 38 s late, and the load had ended |

## What to try next

- Patience is learnt from spells in which a node still answers, but is also given to one that has stopped. Learning a separate, shorter one for total silence would cut these waits.
- A node that is benched again and again should stay out for minutes, as a lagging proxy does.
- Two changes may have cost something on machines of 2 busy cores, and were not tried apart: the compiler now runs only on idle cores, and long index builds may take a third of a thread.
  Proxies' CPU fell by a quarter from the first run to the third, which fits late compiling.
- Measure the floor first, and do not go on where it is this high.
- While the caches filled after loading, the blob services were so busy that 299 jobs failed and were repeated.
