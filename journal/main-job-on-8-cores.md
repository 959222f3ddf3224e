# The main job on 8 cores: less CPU, but no higher peak shown

New compiler flags ([collector](collector.md)), a new pacer ([turn-pacing](turn-pacing.md)), a new [concurrency limit](concurrency-limit.md) and an archive
that is on by default ([history](history.md)) had not been measured together on a quiet machine. These runs compare whole builds, so they do not say
what any one change gave or cost.

**The new build held neither 14,000 nor 16,000 traversals a second for 60 s, and 22c4b910 held 9,200 every time.** The aim of three times its peak is missed.

Old and new took turns on a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host, with a freshly loaded cluster each time. The newer
build's benchmark drove both, with new seeds. "Withheld" is the time that the machine's cores waited for the host's during a whole run, loading and
any fault trial included. Latencies are in ms. No answer was wrong, of 13 million.

```sh
export KEYSTONE_JAVA_OPTIONS=-Xmx16g KEYSTONE_NO_BUILD=1
run="$NEW/keystone bench churn --keystone=$SERVERS/keystone --nodes 4 --server-cores 0-7 --load-cores 8-11 --warmup 25"
small="$run --size 4 --up=--disk-cache=4g"
$small --seed 81547 --rate 9000 --seconds 30 --probe 10 --sweep 12000,15000,18000,21000   # 80b78e60 and 8749aaf2
$small --seed 92671 --seconds 60 --probe 60 --rate 14000 --sweep 16000                    # 81471088
$small --seed 92671 --seconds 60 --probe 60 --rate 8000 --sweep 9200 --no-expiry          # 22c4b910
$run --seed 92671 --size 0.5 --up=--disk-cache=1g --rate 9000 --seconds 22 --at 4-8:pause:storage-1 --at 15:kill:leader   # 81471088
```

## At 9,000 a second for 30 s, against 80b78e60

| In order | Withheld, s | Held | Traversals' p50, p99 | Writes' p50, p99 | CPU, µs | Cores: proxy, storage, directory, blob | Index builds: count, mean and longest, s |
|---|---|---|---|---|---|---|---|
| 80b78e60 | 176 | No | 33.0, 411.6 | 54.3, 436.2 | 703 | 2.24, 3.12, 0.74, 0.22 | 9, 9.7, 12.7 |
| 8749aaf2 | 44 | No | 11.0, 270.3 | 17.9, 294.9 | 636 | 1.85, 2.90, 0.73, 0.24 | 11, 7.9, 10.8 |
| 80b78e60 | 21 | No | 15.4, 41.0 | 29.1, 59.1 | 661 | 2.14, 2.95, 0.63, 0.23 | 10, 8.5, 9.6 |
| 8749aaf2 | 2 | Yes | 8.9, 18.4 | 14.1, 26.9 | 465 | 1.33, 2.08, 0.59, 0.19 | 14, 7.6, 9.4 |
| 80b78e60 | 1 | Yes | 10.3, 21.9 | 20.7, 34.3 | 505 | 1.57, 2.27, 0.50, 0.20 | 13, 8.6, 10.8 |
| 8749aaf2 | 0 | Yes | 8.9, 17.8 | 14.1, 25.2 | 458 | 1.30, 2.03, 0.59, 0.20 | 14, 7.6, 9.3 |

The host disturbed two old runs and one new one, so the medians' 30% less CPU is not a fair figure. **The three quiet runs show 9% less**: 16% in the proxy
and 9% in storage, while the directory took 18% more. Writes' median fell by a third. All of that rests on one old run.

Steps of 10 s followed. In the disturbed runs each was stopped as hopeless within 2 s. These are the quiet ones, with traversals' and writes' p99:

| | 12,000 | 15,000 | 18,000 | 21,000 |
|---|---|---|---|---|
| 8749aaf2 | Held: 18.9, 25.9 | Held: 22.9, 32.5 | Stopped at 2 s | Stopped at 9 s |
| 80b78e60 | Held: 24.3, 36.6 | Missed: 38.1, 55.0 | Missed: 41.5, 56.1 | Stopped at 8 s |
| 8749aaf2 | Stopped at 4 s, on 4.8 cores | Held: 29.7, 40.2 | Stopped at 7 s | Stopped at 4 s |

## For 60 s, against 22c4b910

| In order | Withheld, s | Rate | Result | Traversals' p50, p99 | Writes' p50, p99 | Cores | CPU, µs |
|---|---|---|---|---|---|---|---|
| 22c4b910 | 60 | 8,000 | Held | 3.6, 27.0 | 11.7, 39.7 | 6.3 | 782 |
| | | 9,200 | Held | 4.0, 26.9 | 12.5, 43.3 | 6.5 | |
| 81471088 | 1 | 14,000 | Missed | 9.6, 113.2 | 14.8, 115.2 | 5.1 | 363 |
| | | 16,000 | Missed | 9.9, 99.8 | 15.5, 102.4 | 5.6 | |
| 22c4b910 | 1 | 8,000 | Held | 2.5, 15.3 | 10.2, 28.3 | 6.6 | 820 |
| | | 9,200 | Held | 3.1, 26.5 | 11.1, 45.1 | 6.7 | |
| 81471088 | 105 | 14,000 | Missed | 22.8, 536.6 | 34.6, 557.1 | 6.4 | 455 |
| | | 16,000 | Stopped at 10 s; 1,063 unsent | 17.5, 89.1 | 26.6, 95.2 | 6.5 | |
| 22c4b910 | 8 | 8,000 | Held | 3.6, 20.7 | 11.9, 34.3 | 6.7 | 832 |
| | | 9,200 | Held | 3.2, 22.0 | 11.3, 36.9 | 6.7 | |
| 81471088 | 8 | 14,000 | Missed | 9.7, 618.5 | 15.0, 618.5 | 5.4 | 382 |
| | | 16,000 | Stopped at 6 s; 3,606 unsent | 18.2, miss | 28.8, miss | 6.7 | |

No step that ran to its end had an error. The longest index build took 10.2 s on the new build, and 15.3 s on the old.

**I chose both pairs of rates badly.** I took 15,000 for 10 s as a sign that 14,000 would hold for 60, and discounted the step that stalled at 12,000. So no
rate is known to hold for 60 s on this build. And the old one again never failed. Its 9,200 is a lower bound, which makes
[the 11,215 of 11f2db04](pacing.md#against-the-last-two-releases), on another seed, at most 1.2 times its peak, and not 1.5.

**Stalls set the limit, and not the average CPU.** On a quiet host the new build answered 16,000 a second at a median of 9.9 ms, with 2.4 cores idle. At 14,000
the two quieter runs' worst seconds had p99s of 229 and 705 ms, for traversals, and nearly the same for writes. Their cause was not examined. They may
be older than these changes, since 11f2db04 broke down once at 12,840 on a quiet host. The next step is `--timeline` beside the servers' logs of
collections and deoptimizations.

## A cold start

These are the first 9 s of each warm-up, in the order of the runs above.

| | Rate | Refused | Traversals' p50 | Cores | The next 9 s held |
|---|---|---|---|---|---|
| 80b78e60 | 1,350 | 6,756; 2,715; 2,336 | 733; 15; 19 | 6.7 to 6.9 | Twice, at 4,500 |
| 8749aaf2 | 1,350 | 510; 0; 131 | 1,450; 75; 782 | 7.8 to 7.9 | Once, at 4,500 |
| 22c4b910 | 1,200 | 2,857; 924; 0 | 237; 3; 3 | 6.4 to 7.4 | Twice, at 4,000 |
| 81471088 | 2,100 | 146; 0; 861 | 1,589; 3,359; 1,131 | 7.9 | Never, at 7,000 |

The new build refuses less, but answers far later and fills all eight cores. Compiling sooner and the new concurrency limit could each explain part
of that, and were not tried apart. Later in their warm-ups, the first run of 80b78e60 refused 52,569 more, and the first of 8749aaf2 refused 71.

## The first faults

A new cluster of 81471088, at size 0.5 and 9,000 a second, had a storage node paused from second 4 to 8, and the directory's leader killed at 15.

| Withheld, s | Refused in seconds 0 to 14 | From 15 to 21 | Traversals' p99: whole, worst second | Slowest write | Longest pause in writes |
|---|---|---|---|---|---|
| 1 | 33,724 | 5,700 | 1,966, 2,073 | 4,754 | 210 |
| 105 | 11,646 | 7,221 | 1,286, 1,384 | 2,823 | 189 |
| 8 | 1,293 | 0 | 307, 387 | 1,112 | 176 |

The refusals fell on writes: traversals were answered at the full rate. The first run was already at 504 ms in second 2, before any fault. The second
broke down only after the node had resumed. No older build ran this trial, and it was not run without faults, so it does not say whether the flags made
first faults worse, or how much is due to so small a graph's memory.

The archive's own cost, the light and deep shapes, uniform starts, a 12% window and 04c3f01 were not measured.
