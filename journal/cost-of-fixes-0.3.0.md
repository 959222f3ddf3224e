# What the fixes of release 0.3.0's bugs cost

**In all, the fixes cost about 5% of CPU for a traversal, and about 1 ms of p99 on twelve nodes.** At 2186224c, the last commit timed for release 0.3.1,
the median of CPU was level with 74554d49's on the small shape, 4% higher on twelve nodes and 5% higher with large partitions. Each is within the old build's
range, so the size of the cost is rough, but the new build took 5% more in the quietest pair of every shape. Over four comparisons of the small shape, its median
was from 1% lower to 10% higher, and the old build and the new ones each held in ten runs of twelve. With large partitions, both still build indexes too slowly.

The benchmark of 74554d49 drove both builds in turns, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
No checked answer was wrong in any run. A cell has the three runs in order. A table that names no seed had the one in these commands.

```sh
export KEYSTONE_JAVA_OPTIONS=-Xmx16g
A='bench churn --keystone BUILD/keystone --up=--disk-cache=4g'
./keystone $A --seed 61933 --size 4 --nodes 4 --server-cores 0-7 --load-cores 8-11 --warmup 25 --seconds 60 --rate 13000
./keystone $A --seed 77141 --size 2 --nodes 12 --rate 4800
./keystone $A --seed 52817 --size 12 --nodes 4 --partitions 4 --rate 6000
```

## The small shape

| | 74554d49 | 1848af05 |
|---|---|---|
| Held | Yes, yes, yes | Yes, **no**, yes |
| CPU for a traversal, µs | 427, 397, 388 | 379, 416, 392 |
| Traversals' p99, ms | 26.5, 23.0, 22.3 | 22.1, **89.6**, 21.9 |
| Writes' p99, ms | 38.7, 34.0, 32.4 | 31.6, **109.6**, 32.4 |
| Errors | 0, 0, 0 | 0, 0, 0 |
| Index builds completed | 13, 13, 13 | 13, 13, 12 |
| The longest, s | 10.8, 8.8, 8.3 | 8.7, 9.0, 9.4 |

The medians of CPU, 397 and 392 µs, differ by less than the runs do. One run of the new build missed the p99. Its host withheld no CPU, and its
logs were not kept, so the cause is unknown.

With later fixes, and seed 38261:

| | 74554d49 | fdea5092 |
|---|---|---|
| Held | Yes, yes, yes | **No**, yes, yes |
| CPU for a traversal, µs | 419, 418, 427 | 430, 447, 457 |
| Traversals' p99, ms | 24.1, 27.6, 25.7 | 35.8, 26.6, 35.1 |
| Writes' p99, ms | 35.1, 40.4, 37.6 | **50.9**, 38.9, 49.4 |
| Errors | 0, 0, 0 | 0, 0, 0 |
| Index builds completed | 13, 13, 13 | 13, 13, 12 |
| The longest, s | 9.1, 9.1, 8.8 | 8.5, 8.6, 10.0 |

The fixes now cost about 7% of CPU: every new run took more than every old one. Which fix does that was not traced.

With seed 46703:

| | 74554d49 | 65460e9b |
|---|---|---|
| CPU for a traversal, µs | 388, 422, 371 | 387, 427, 430 |
| Traversals' p99, ms | 21.2, 24.2, 21.8 | 22.9, 24.2, 28.2 |
| Writes' p99, ms | 30.7, 35.3, 31.9 | 33.3, 34.8, 40.2 |

Every run held, with no error and 13 index builds. The medians of CPU are 10% apart, but two of the three pairs are within about 1%.

With seed 27653:

| | 74554d49 | 2186224c |
|---|---|---|
| Held | **No**, **no**, yes | Yes, yes, yes |
| Seconds that the cores waited for their host | 52.3, 2.1, 0.4 | 1.6, 8.9, 0.5 |
| CPU for a traversal, µs | 482, 413, 386 | 415, 456, 404 |
| Busy cores | 6.3, 5.4, 5.0 | 5.4, 5.9, 5.2 |
| Traversals' median, ms | 14.4, 9.9, 9.7 | 10.0, 11.1, 9.8 |
| Their p99, ms | **183.3**, 39.2, 22.4 | 26.0, 35.6, 22.9 |
| Writes' p99, ms | **177.2**, **52.7**, 32.6 | 36.9, 49.4, 32.8 |
| Errors | 0, 0, 0 | 0, 0, 0 |
| Index builds completed | 13, 13, 13 | 13, 13, 13 |
| The longest, s | 10.0, 9.2, 8.5 | 9.2, 8.8, 8.4 |

The medians of CPU are level, at 413 and 415 µs, but the host was busy during the old build's first run. In the last pair, which was the quietest, the new
build took 5% more. The old build's second miss came on a quiet host, so such misses are older than the fixes.

## Twelve nodes

| | 74554d49 | f8662cbf |
|---|---|---|
| CPU for a traversal, µs | 1,299, 1,325, 1,244 | 1,373, 1,325, 1,294 |
| Traversals' median, ms | 9.2, 9.4, 9.0 | 9.7, 10.0, 9.4 |
| Their p99, ms | 17.9, 18.7, 17.4 | 19.5, 19.7, 18.7 |
| Writes' p99, ms | 25.1, 26.0, 24.8 | 27.1, 26.4, 25.7 |

Every run held, with no error and 17 index builds. In each pair the new build's median was about 0.5 ms later, and its p99 over 1 ms.

With later fixes, and seed 83419:

| | 74554d49 | 2186224c |
|---|---|---|
| Held | Yes, yes, yes | Yes, yes, yes |
| Seconds that the cores waited for their host | 17.6, 5.3, 1.4 | 8.4, 1.5, 2.5 |
| CPU for a traversal, µs | 1,357, 1,271, 1,242 | 1,349, 1,322, 1,304 |
| Traversals' median, ms | 9.7, 9.3, 9.3 | 9.6, 9.7, 9.7 |
| Their p99, ms | 18.9, 18.3, 18.3 | 19.3, 19.6, 19.8 |
| Writes' p99, ms | 26.2, 25.2, 25.1 | 26.5, 25.3, 26.0 |
| Errors | 0, 0, 0 | 0, 0, 0 |
| Index builds completed | 17, 17, 17 | 16, 16, 17 |
| The longest, s | 6.9, 6.5, 6.4 | 6.5, 7.2, 6.8 |

The median of CPU is 4% higher, which is within the old build's range. The traversals' p99 is again about 1 ms later.

## Large partitions

| | 74554d49 | 1ee2cf2c |
|---|---|---|
| Seconds that the cores waited for their host | 664, 80, 15 | 30, 238, 62 |
| CPU for a traversal, µs | 1,054, 862, 708 | 667, 748, 710 |
| Traversals' p99, ms | 473, 270, 19.5 | 24.7, 112, 18.3 |
| Errors | 3,160, 1,241, 0 | 81, 1,138, 0 |
| Index builds completed | 3, 4, 7 | 5, 5, 6 |
| The longest time without one, s | 55, 43, 21 | 37, 47, 22 |

Neither build held in any run, since an index may take only 20 s. The host was busy, so only the last pair compares the builds, and it shows no cost.

With later fixes, and seed 59021:

| | 74554d49 | 2186224c |
|---|---|---|
| Held | **No**, **no**, **no** | Yes, **no**, **no** |
| Seconds that the cores waited for their host | 250, 269, 39 | 160, 47, 45 |
| CPU for a traversal, µs | 1,314, 722, 726 | 764, 743, 764 |
| Traversals' median, ms | 10.7, 8.8, 8.7 | 8.7, 8.8, 8.8 |
| Their p99, ms | **3,179**, 21.2, 18.8 | 21.9, 19.5, 20.2 |
| Writes' p99, ms | **3,375**, 35.3, 39.2 | 37.6, 41.7, 37.6 |
| Errors | 193, 0, 0 | 0, 0, 0 |
| Index builds completed | 5, 6, 3 | 7, 5, 5 |
| The longest, s | 38.8, 27.6, 62.9 | 18.9, 23.0, 37.5 |

Every run that missed went over 20 s without an index. The old build's last run also ended with a move that was 29 s old, and the new build's second with
an index unfinished after 25 s. The host was busy again, so one run that held does not show a gain.

## An earlier pair

Beside the test suite, on an Intel Xeon, one run each of the small shape with seed 90417 held, at 274 µs for 74554d49 and 281 for c130d3c9.
