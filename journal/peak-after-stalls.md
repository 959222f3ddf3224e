# The peak after the work on stalls, in three runs

[One run had held 15,000 traversals a second, against 8,000 for 22c4b910](stalls.md#the-result). Repeating it made the gain smaller. **8474ce4f held 13,000 in
three runs of three, 15,000 in one and 16,500 in two. 22c4b910 held 9,500 in all three.** I stopped the old build there because it had missed that rate before.
That was a wrong guess, so its peak was not found. The ratio of the rates that always held is 1.4, and that of the best runs is 1.7.

## Method

The machine was a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host. The benchmark of 8474ce4f drove both builds in turns, with a new
seed. Each run loaded a fresh cluster, and then tried its rates in rising order.

```sh
# servers is a script that clears KEYSTONE_JAVA_OPTIONS and runs that build's keystone.
export KEYSTONE_NO_BUILD=1 KEYSTONE_JAVA_OPTIONS=-Xmx16g
A="--keystone=$PWD/servers --up=--disk-cache=4g --warmup 25 --seed 68213"
S='--size 4 --nodes 4 --server-cores 0-7 --load-cores 8-11'
./keystone bench churn $A $S --seconds 60 --probe 60 --rate 13000 --sweep 15000,16500   # old: --no-expiry --rate 8000 --sweep 9500
./keystone bench churn-overload $A $S --rate 14000 --seconds 40
KEYSTONE_JAVA_OPTIONS=-Xmx32g ./keystone bench churn $A --size 12 --nodes 4 --partitions 4 --rate 6000 --seconds 40 --probe 40 --sweep 10000   # deep
./keystone bench churn $A --size 2 --nodes 12 --rate 4800 --seconds 30   # light
```

## Every run on 8 cores

Pairs are p50 and p99, in ms. "Withheld" is how long the machine's cores waited for the host's in the whole run, with its load and any benchmark that followed it.

| In order | Withheld, s | Rate | Held | Traversals | Writes | Busy cores | CPU, µs | Longest index build, s |
|---|---|---|---|---|---|---|---|---|
| Old | 11.6 | 8,000 | Yes | 2.9, 16.5 | 10.8, 28.8 | 6.7 | 834 | 13.2 |
| | | 9,500 | Yes | 2.9, 18.2 | 10.9, 33.3 | 6.7 | | |
| New, then the overload | 2.1 | 13,000 | Yes | 9.7, 22.5 | 17.0, 33.0 | 5.1 | 392 | 9.9 |
| | | 15,000 | **No** | 10.1, 39.9 | 17.3, 54.5 | 5.6 | | |
| | | 16,500 | **No** | 10.7, 52.0 | 18.2, 87.6 | 5.8 | | |
| Old | 0.7 | 8,000 | Yes | 3.0, 16.0 | 10.9, 28.9 | 6.6 | 829 | 13.5 |
| | | 9,500 | Yes | 3.2, 21.8 | 11.1, 34.8 | 6.6 | | |
| New, then the deep shape | 4.9 | 13,000 | Yes | 9.4, 21.4 | 16.8, 31.2 | 4.7 | 357 | 10.2 |
| | | 15,000 | **No** | 10.8, 39.4 | 18.6, 56.3 | 5.9 | | |
| | | 16,500 | Yes | 10.8, 27.5 | 18.6, 38.1 | 5.9 | | |
| Old | 0.8 | 8,000 | Yes | 2.6, 14.4 | 10.3, 26.2 | 6.6 | 825 | 14.8 |
| | | 9,500 | Yes | 3.6, 25.1 | 12.1, 40.4 | 6.8 | | |
| New, then the light shape and the directory | 2.6 | 13,000 | Yes | 9.5, 23.0 | 16.6, 33.8 | 4.9 | 376 | 10.3 |
| | | 15,000 | Yes | 9.7, 22.4 | 16.8, 32.3 | 5.1 | | |
| | | 16,500 | Yes | 10.2, 27.0 | 17.4, 37.1 | 5.6 | | |

No answer was wrong, of 8.7 million from the new build and 3.5 million from the old. No request failed at a run's first rate, or in a step that missed. A later
step that holds prints no count of errors. The misses had two cores idle, and one run held a higher rate after a miss, so stalls probably still end a search. They were not traced.

## Overload

This was [the new concurrency limit](serving-through-trouble.md#overload)'s first run on a quiet machine, and the fear was that it serves less. Offered 42,000
traversals a second, it served 18,684, and 13,783 within 50 ms. Answers had a median of 43 ms and a p99 of **241, which misses the aim of 100**. The old limit had served
18,422 of 36,000 at 211 and 561 ms, in an earlier run that did not take turns with this one.

It refused 9,815 requests a second, with **a median of 676 ms**, and 31,122 a second found no connection. Once the load fell, every second's p99 was 16 to 20 ms.
No answer was wrong, no outcome was unknown, and the longest index build took 10.9 s.

## The deep and light shapes

Each ran once, on all 32 cores, with no error or wrong answer. The old build did not run them here.

| Shape | Rate | Held | Traversals | Writes | Busy cores | CPU, µs | Index builds |
|---|---|---|---|---|---|---|---|
| Deep | 6,000 | **No** | 8.7, 17.4 | 15.1, 34.0 | 4.2 | 695 | None for 26 s |
| | 10,000 | **No** | 8.8, 18.4 | 15.7, 36.6 | 5.0 | | None for 28 s |
| Light | 4,800 | Yes | 9.2, 18.8 | 14.4, 25.5 | 6.2 | 1,301 | 6.6 s at most |

The deep shape misses only the rule of a build in every 20 s. Its five builds took 20.5 s on average.

## The directory

[The command for 1,000 stand-in nodes and 200 proxies](wide-directory.md#what-each-change-gave) ran once, on 12 cores, with its folders in memory. Nothing was aborted.

| A second | Commits | Ticks answered | MB from the leader | The leader's cores; its loop's | A commit's tick: p50, p99, longest |
|---|---|---|---|---|---|
| Steady | 301,086 | 44,505 | 42.7 | 1.56; 0.41 | 4.8, 15, 29 ms |
| The leader killed | 301,824 | 36,606 | 39.8 | 1.99; 0.42 | 5.0, 31, 617 ms |

The earlier build had 114,000 ticks and 202 MB, for about the same CPU. I did not separate what the code's changes and the other machine each contributed.

## Not measured

Uniform starts, a 12% window, 04c3f01, the peers, and faults at the peak.
