# The main job against release 0.3.1

The question was whether [deferring backups](cheaper-writes.md), [the shorter commit](commit-time.md), [fewer collections](pauses.md) and [packed loops](active-loops.md) add up to a gain.
**No gain in CPU or in the peak was shown, and a loss at 17,000 a second is not ruled out.**

One build of the benchmark drove both servers in turns, old first, on a fresh 32-core EPYC virtual machine. The shapes are [the manual's](../docs/performance.md#the-main-job), with 25 s of warm-up and 60 s
measured. Each cell has its three runs in order. No answer was wrong.

| Shape, rate, seed | Servers | Held | Traversals' p99, ms | Writes' p99 | CPU, µs | Seconds that the host withheld in a run |
|---|---|---|---|---|---|---|
| Small, 14,000, 33871 | df25f7de | 1 | 25, 36, 651 | 36, 52, 668 | 377, 396, 444 | 2, 1, 24 |
| | d0d5a4b8 | 2 | 35, 25, 4,719 | 50, 38, 4,719 | 392, 388, 499 | 1, 1, 118 |
| Small, 17,000, 61207 | df25f7de | 0 | 60, 467, 46 | 72, 479, 59 | 383, 422, 356 | 7, 15, 2 |
| | 7f7679cc | 0 | 557, 274, a miss | 569, 287, a miss | 414, 413, 737 | 20, 13, 459 |
| Light, 4,800, 74419 | df25f7de | 2 | 21, 106, 21 | 28, 111, 29 | 1,459, 1,649, 1,545 | 13, 49, 12 |
| | 7f7679cc | 3 | 21, 22, 21 | 27, 29, 28 | 1,371, 1,511, 1,516 | 81, 87, 10 |

The miss served 6,909 a second, and 984,438 of its requests found no free connection.

- In the small shape, latency follows the withheld time in both builds. The new servers met more of it at 17,000, so that comparison must be repeated.
- `churn` builds indexes without a break. The new servers finish about 60% more of them, in 5 s each against 8, and that work is in their CPU.
- At light load the proxy took 1.09 to 1.17 cores against 1.23 to 1.48, and the directory 0.53 to 0.62 against 0.67 to 0.71. The nodes, which are 70% of the cost, did not move.

## What is left for twice the rate

The ideas that were expected to give most have now been tried. [Shared runs of reads](batches.md) gave 3% of the cluster's CPU, and cheaper writes 2 to 3%. Grouped messages are bounded by 1%. No method of the proxy
takes over 2%. Not yet tried or repeated: the compiler's default inlining, which gave 6% of the loops and slowed starts; fewer requests that only confirm uploads, which are 40% of the bucket's; and the cause of the bad
seconds, which end the peak while cores are idle.

## Again, with cheaper jobs and fewer bad seconds

The same method compared 0.3.1 with servers that have [cheaper background work](cheap-background-work.md) and [the cures for bad seconds](bad-seconds.md). No answer was wrong.

| Shape, rate, seed | Servers | Held | Traversals' p99, ms | Writes' p99 | CPU, µs | An index build, s | Seconds that the host withheld |
|---|---|---|---|---|---|---|---|
| Small, 14,000, 41947 | df25f7de | 1 | 173, 47, 26 | 164, 64, 38 | 423, 427, 390 | 7.7 | 13, 3, 1 |
| | 6eb42917 | 3 | 27, 32, 28 | 40, 45, 41 | 401, 389, 405 | 5.0 | 9, 1, 1 |
| Small, 17,000, 27583 | df25f7de | 0 | 55, 3,441, 1,155 | 68, 3,457, 1,163 | 378, 365, 392 | 8.2 | 1, 110, 191 |
| | ae1030e1 | 0 | 868, a miss, 598 | 885, a miss, 610 | 356, 440, 403 | 5.1 | 32, 96, 2 |
| Light, 4,800, 95731 | df25f7de | 3 | 20, 19, 21 | 28, 26, 27 | 1,409, 1,355, 1,323 | 6.0 | 5, 2, 12 |
| | 68053c03 | 3 | 20, 21, 20 | 27, 27, 27 | 1,362, 1,423, 1,397 | 3.8 | 48, 10, 18 |

The miss served 14,821 a second, and 117,766 of its requests found no free connection. The old servers refused 172 in their first run at 14,000. ae1030e1 still had [the falling thresholds](restart.md), which were then taken out.

- **There is still no gain in CPU or in the peak.** The new servers held 14,000 three times, but the old ones' misses met a little more withheld time.
- **At 17,000 the new servers have now looked worse twice.** In each side's one quiet run the p99 was 598 ms against 55. The later compiling of [bad-seconds](bad-seconds.md) is a suspect, and so are 60% more index builds in a run.

## Later compiling loses

beb79eaf took turns with the same code less 54d2c218, which had made nodes optimize a method after 30,000 calls and not 10,000, and proxies after 3,000 and not 750.
This is the small shape at 17,000 a second, with seed 58211. The host withheld under 1 s in every run. No run held, and no answer was wrong.

| | Traversals' p99, ms | Writes' p99 | CPU, µs | The nodes' cores | The proxy's | Seconds with writes' p99 of 51 ms or more | Index builds |
|---|---|---|---|---|---|---|---|
| Later compiling | 92, 68, 131 | 103, 78, 142 | 369, 385, 375 | 3.04, 3.23, 3.13 | 2.59, 2.67, 2.58 | 20, 17, 13 | 20, 20, 20 |
| **As before** | 59, 41, 88 | 76, 57, 103 | 361, 351, 367 | 2.89, 2.86, 2.96 | 2.62, 2.49, 2.67 | 13, 9, 17 | 19, 20, 19 |

The earlier thresholds won every pair, so they are back (5aec1875). The time in C1's code, which a profile had put at 2% of a node's core loop, costs the nodes 7%. The proxy shows no difference, and
the two roles were not tried apart. With the later compiling, 3 requests were refused in one warm-up.

That explains 4% of CPU, but not a p99 of 598 ms, which did not come back. The effect of more index builds is still untested.

Seconds 15 to 18 were among the worst in all six runs. The hot accounts change every 3 s, so that is probably a heavy account of this seed. If so, a peak belongs to its seed as much as to its host.

## The release's servers

2c115e9b took turns with df25f7de, with the start-up cache and new seeds. [The manual](../docs/performance.md#the-main-job) has the commands. The small shape ran 16,000 straight after 14,000, on the same cluster.
Its withheld time covers both, and is the guest's count of stolen time, as is the light shape's. In the deep shape the new servers went first, and time ran out before the old ones' third run. No answer was wrong.

| Shape, rate, seed | Servers | Held | Traversals' p99, ms | Writes' p99 | CPU, µs | An index build, s | Seconds that the host withheld |
|---|---|---|---|---|---|---|---|
| Small, 14,000, 64577 | df25f7de | 2 | 27, 32, 2,916 | 39, 45, 2,933 | 385, 413, 489 | 8.3 | 1, 1, 135 |
| | 2c115e9b | 1 | 25, 70, 89 | 39, 90, 100 | 394, 439, 475 | 5.2 | 1, 1, 38 |
| Then 16,000 | df25f7de | 1 | 65, 36, stopped at 2 s | 75, 48 | About 360, 370 | | |
| | 2c115e9b | 2 | 23, 29, stopped at 3 s | 34, 41 | About 330, 360 | | |
| Light, 4,800, 29153 | df25f7de | 2 | 21, 20, 38 | 27, 27, 61 | 1,371, 1,442, 1,744 | 6.1 | 2, 2, 932 |
| | 2c115e9b | 3 | 20, 20, 20 | 27, 28, 29 | 1,461, 1,470, 1,388 | 3.9 | 2, 33, 273 |
| Deep, 6,000, 86243 | df25f7de | 0 of 2 | 17, 19 | 29, 37 | 588, 759 | 23.5 | 3, 366 |
| | 2c115e9b | 2 | 18, 315, 19 | 33, 205, 32 | 680, 700, 709 | 12.1 | 44, 32, 42 |

- **The peak and the CPU are level.** Each side held three of its six minutes in the small shape. In quiet pairs the new servers took 2 to 7% more CPU at 14,000 and in the light shape, and 2 to 9% less at 16,000.
- **The new servers missed 14,000 on a quiet host, and then held 16,000.** That points at warming up, which outlasts the 25 s. In their third run, 11,243 requests were refused in the warm-up.
- **The deep shape's builds now end in time.** The old servers stalled in both runs, for 60 and 41 s. The new ones' miss was 736 refusals with "No replica can answer in time", so [those](hand-over-refusals.md) are not gone.
- **The directory has grown dearer:** 0.53 to 0.61 cores in the small shape against the old servers' 0.42 to 0.45. It took 0.40 at 17,000 in the comparison above. Starting in unprofiled code (c78c2487) came in between, and is a suspect
  for this and for the slower warming. It was not tested.
