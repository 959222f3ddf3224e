# The manual's figures of earlier releases

These sections left the manual because they were measured on release 0.2.1 or earlier, which is what "Keystone" means in them.
[The figures of 0.3.0](figures-of-0.3.0.md) replace them, and [the last section](#the-performance-page-of-release-031) has the page of release 0.3.1.

## Peak rate

The highest rate held for 60 s with p99 ≤ 50 ms, for traversals and for writes, at size 1 (18 million edges, all in memory). The peers are
PostgreSQL 18 and Neo4j Community 2026.08.1.

| | Keystone | PostgreSQL | Neo4j |
|---|---|---|---|
| **Traversals a second** | **14,670** | 9,950 | 3,586 |
| Writes a second | 11,000 | 7,472 | 2,700 |
| Traversals' p50, ms | 7.7 | 0.8 | 1.1 |
| Traversals' p99 | 34.0 | 17.7 | 9.9 |
| Writes' p99 | 46.8 | 18.9 | 11.2 |
| Busy cores | 7.05 | 6.30 | 5.49 |
| CPU for a traversal and its share of writes, µs | 481 | 633 | 1,532 |
| Edges that a traversal meets | 1,130 | 1,168 | 1,128 |
| Traversals checked in the search; none was wrong | 2,471,985 | 1,324,904 | 794,980 |
| Lowest rate that failed | 15,726 | 10,648 | 3,837 |
| Seconds of CPU that the host withheld in the search | 9.2 | 1.6 | 16.0 |
| Seconds to load the CSV files | 9.9 | 18.0 | 40.7 |
| Stored bytes an edge, vertices included, for one copy | 27.9 | 148.8 | 93.9 |

Keystone's busy cores are 3.68 for the three storage nodes, 2.81 for the proxy, 0.51 for the directory and 0.05 for the blob service. A
traversal costs more at lower rates, since fewer share each message, log write and round of the directory.

**The host decides much of a peak.** Each column is one search, in steps of 7%, and one stall can fail a step. Neo4j's search began above
its peak, on a busy host. In other searches it has held 4,700 to 5,500, which would make the ratio 3.1 to 2.7, and PostgreSQL up to 11,240.
Release 0.1.0 held 10,600 and 14,900 on two such machines. The graph grows during a search, so a longer one ends with longer traversals.
[The journal](baseline.md) has every step.

## Repeating it

```sh
export KEYSTONE_JAVA_OPTIONS=-Xmx24g
run='./keystone bench fraud --seed 51407 --server-cores 0-7 --load-cores 8-11 --peak'
$run --system keystone --probe 6 --rate 12000
$run --system postgres --probe 0 --rate 9300
$run --system neo4j    --probe 0 --rate 4700
```

The machine was a 32-core AMD EPYC (family 25) virtual machine that ran nothing else, on a shared host. Every server process shared cores
0-7, and the load generator had four others. Keystone had its default settings: 1,024 partitions, with fsync on. It had an index on
`flagged`, and PostgreSQL a partial one. CPU withheld is the time that the machine's cores waited for the host's, as the host measured it.

## Latency against throughput

![Traversals' median and 99th percentile against their rate, for the three systems](latency.png)

**This chart is of release 0.1.0**, on another machine, so its peaks (the hollow points) differ from the table's. Each line is a freshly
loaded system, offered rising rates for 8 s each, and such short runs hold more than the peak. Rates that failed are left out: 14,586 for
PostgreSQL and 5,140 for Neo4j. Keystone's line ends at the last rate tried. [latency.gnuplot](latency.gnuplot) draws it from
[latency.dat](latency.dat).

## The main job on twelve machines

This is `churn` at size 40 (722 million edges, 15% in memory, 192 partitions), on 12 storage machines of 4 cores in three zones, 2 proxies
of 8, and 3 directory members and 4 blob services of 2. Nodes have `--memory 290m --disk-cache 6g`. They are AMD EPYC virtual machines on
shared hosts, whose tunnelled network takes 2 ms or more for a round trip. A traversal meets 55 vertices and 155 edges. No answer was wrong.

In one search, **21,400 traversals a second held for 60 s**, or 274 for each server core, at 691 µs of CPU each. A rate of 24,000 failed.
The writes' p99 ends a search, with the machines half idle.

| The median of three runs of 20 s, in turns and without expiry, and the range | Keystone | Release 0.1.0 |
|---|---|---|
| The highest rate that held, of 9,000, 13,000, 16,000, 20,000 and 24,000 | 20,000 (16,000 to 20,000) | 9,000 (none to 13,000) |
| At 9,000: traversals' p50, ms | 10.7 (10.2 to 11.8) | 18.0 (17.0 to 18.4) |
| Traversals' p99 | 27 (24 to 27) | 34 (29 to 36) |
| Writes' p50 | 19.8 (18.7 to 22.8) | 31.0 (30.7 to 31.6) |
| Writes' p99 | 36 (32 to 46) | 49 (47 to 53) |
| CPU for a traversal and its share of writes, µs | 1,300 (1,200 to 1,390) | 1,540 (1,490 to 1,570) |

The medians meet their aim of two thirds of release 0.1.0's. **The aim of twice its peak is not firmly met**: the ratio is 2.2 by the medians,
but 1.5 by the best runs. That release's writes are near 50 ms at any rate here, and on a faster network it has held 18,000.

In single runs, 16,000 held with uniform starts, and 17,000 with a window of 12% of the edges. The default of 1,024 partitions has not been
measured here. [Failures](../docs/failures.md) has the same cluster under faults, and [the journal](reference-cluster.md) has every run.

```sh
G='--size 40 --seed 51217'
keystone bench load --workload recent $G --directory $D --blob-endpoint $BLOBS --part $I --parts 17
keystone bench churn $G --attach $PROXIES --directory $D --dir state --generators 3 --generator $I --meet $FIRST:7800 \
  --connections 1024 --load-threads 1 --rate 20000 --probe 60 --sweep 21400,24000   # release 0.1.0: --keystone FILE --no-flag-index --no-expiry
```

## What the fixes cost

These compare release 0.2.0 with [the fixes that followed it](../CHANGELOG.md#021). Each figure is the median of three runs of 30 s,
in turns, on a 32-core AMD EPYC virtual machine. `fraud` ran with all of the fixes, and `churn` with most. Every run held its rate, and no answer was wrong.
The peaks above have not been measured again. [The journal](cost-of-fixes.md) has the commands and each run.

| Release 0.2.0, then the fixes | `fraud` at size 0.2 and 5,000 a second, on 8 cores | `churn` at size 0.1 and 3,000 a second, on 6 |
|---|---|---|
| CPU for a traversal and its share of writes, µs | 904, **980** | 1,617, 1,671 |
| Traversals' p99, ms | 5.2, 5.2 | 12.5, **16.9** |
| Writes' p99 | 12.9, **14.1** | 22.4, **29.2** |
| An index build, s | | 2.9, **4.5** |

## Targets

| Measure | Target | Result |
|---|---|---|
| Peak against PostgreSQL | 2.5 times | **Missed**: 1.5 |
| Peak against Neo4j | 5 times | **Missed**: 4.1 in this search |
| Stored bytes an edge | 32 | Met: 27.9 |
| Loading, against the faster peer | 3 times as fast | **Missed**: 1.8, in one load each |
| Traversals' p99 at half of the peak | 10 ms | Met by release 0.1.0, with 5.6 to 7.3 ms. Not measured since |
| CPU for each edge met, on ten times the graph | At most 1.3 times | Met by release 0.1.0, with 1.11. Not measured since |

## Tiers

They are single runs on AMD EPYC virtual machines, with memory for 15%. Rates are traversals a second. All but the last row's come from
`--sweep`, in steps of 12 or 15 s, so they are rough. None of the answers that were checked was wrong. **The aims for the rates are missed.**

| Workload | Size | Cores | Rate in memory | Rate mostly cold | Share | Aim |
|---|---|---|---|---|---|---|
| `fraud` | 2 | 6 | 9,000 | 3,200 | 36% | 50% |
| `recent` | 2 | 6 | 11,500, on three nodes | 5,500, on four | 48% | |
| `churn` | 4 | 8 | 17,000, as `recent` | Missed 9,000, with the writes' p99 at 60 ms | Under 53% | 80% |
| `churn --window-percent 12` | 4 | 8 | 17,000 | Missed 7,500, with the writes' p99 at 52 ms | Under 44% | 60% |
| `churn --no-disk-cache` | 4 | 6 | 15,950, as `recent` | 6,330 | 40% | 60% |

No step of `churn` with a disk cache held. At size 2 the cores also ran the load, on a busy machine. The eight shared a disk with two other
clusters. The last row has [whole searches](steady-state.md#the-peak-with-no-disk-cache) with `--peak`, on a machine of their own.
[The journal](packed-cache.md) says what limits each, and [performance](../docs/performance.md) has `churn`
on several machines.

| Also measured | Result |
|---|---|
| `bench storm --restart --storm-rate 20 --size 8.1 --partitions 500 --blob-mib 38 --up=--disk-cache=2g`, on eight cores | Warm traversals had a p99 of 6.4 ms, and new transfers 16. Deletes, a twentieth of the writes, wait for the blob store, and had 63. No cold traversal was refused |
| `bench misses --size 0.5`, the mean of three passes | A whole-history traversal makes 36 lookups, and costs 13.8 disk reads, 62 KB and 244 µs of CPU |
| The same, with 128 traversals at once | A lookup's disk read had a p99 of 4.0 ms, against 3.4 beside two |

## A failover with most data cold

With 15% on three nodes and 4,000 traversals a second,
  [pauses and a kill](bugs/f-nothing-refused-after-failover.md) refused nothing in three runs, and their worst second had a p99
  of 105 ms. With no disk cache, in one run, that was 590 ms.

## Teams and overload

They are single runs,
and no checked answer was wrong. Pairs are the p99 of traversals and of writes, in milliseconds.

| Benchmark | Case | Result |
|---|---|---|
| `bench cold-teams`, 8 cores | One team floods, beside 100 that send 3,000 traversals a second with 15% of the graph in memory | The others had 47 and 74, against 7 and 19 without it, and no refusals. The first second had 128 and 219 |
| `bench churn-overload`, the reference cluster | 900 teams offer three times the peak | 121% of the peak was served, and 84% within 50 ms. The p99 was 202 ms. Refusals reached their cap, so most of the excess found no connection |

### Beside a team that strains the limits

Eight teams ran `churn` at 1,500 traversals a second on 8 cores, with their data on a file system in memory, while one more tried 13 extreme
cases, such as adding 300 MB to one vertex. No process ended, and none of the eight was refused. Over each case their p99 was at most 50 ms,
except **60 ms beside the loading of lists of 100,000 strings**. Six cases had single seconds over 50 ms, the worst at 105, since a very
large statement can hold a thread for tens of milliseconds and lengthens the collector's pauses.
[The journal](large-writes.md#with-quick-connections-moved-away) has each case.

## Identity, payments and laundering

These are single runs of the command above, on 0.6 million edges, against Neo4j Community 2026.08.1 on an AMD EPYC virtual machine that ran
all the workloads side by side. Neo4j's peaks were given and not searched for, and it held none of them within 50 ms. No read differed when
asked again.

| Workload | Requests a second | Keystone's cores | Neo4j's | Keystone's p99, ms | Neo4j's |
|---|---|---|---|---|---|
| `identity` | 1,275 | 2.5 | 1.3 | 19 | 8 |
| | 2,550 | 3.9 | 2.9 | 63 | 198 |
| | 5,100 | 6.8 | 4.7 | 7,864, with refusals | 3,572, with errors |
| `payments` | 1,050 | 2.2 | 1.5 | 14 | 9 |
| | 2,100 | 3.7 | 3.1 | 42 | 36 |
| | 4,200 | 4.4 | 4.9 | 171 | 1,966 |
| `laundering` | 1,275 | 2.1 | 1.4 | 14 | 7 |
| | 2,550 | 3.6 | 3.0 | 43 | 35 |
| | 5,100 | 5.5 | 4.5 | 6,980, with refusals | 100 |

A system that falls behind can exceed its 5 cores, because CPU time is divided by the run's planned length. **The targets are missed.** They
are 0.6 of Neo4j's CPU at its peak, and no more than its CPU at a quarter of that. At half of the peak, a median should be within 2 ms of
Neo4j's, and only 4 of the 26 kinds of request are.

## FinBench's reads

`keystone bench finbench` sends LDBC FinBench's 18 reads to both servers, one at a time, on 11.8 million edges. It is not an audited
FinBench run. In one run on the same machine, **a read took 1.54 ms of Keystone's CPU and 2.37 ms of Neo4j's**. The fifteen reads whose
figures were kept gave equal answers, with medians of 0.6 to 3.6 ms against Neo4j's 0.9 to 6.1.

## The soak

One run of `bench soak`, with a build shortly before release 0.2.1 and on 8 cores of a busy
32-core AMD EPYC virtual machine, held 1,628 traversals a second while every edge was replaced twice. It was steady, no request failed, no
answer was wrong, and the audit passed. Each node had the least memory allowed, which is far more than 15% of so small a graph. A run at
4,480 a second, on a still earlier build, **was not steady**, and has not been repeated at that rate.
[The journal](steady-state.md#the-hour) has both.

| Minutes | Traversals' p99 | Writes' p99 | Cores | Live heaps | Stored | Uploads |
|---|---|---|---|---|---|---|
| 30 to 40 | 17 ms | 27 ms | 4.29 | 345 MB | 83 MB | 0.69 MB/s |
| 50 to 60 | 16 ms | 27 ms | 4.22 | 348 MB | 84 MB | 0.70 MB/s |

## The change feed

This alone is of a build between 0.2.1 and 0.3.0.
In one run of `churn` at a low rate, the feed took at most 4% more CPU, and the p99 from a commit to its event was
[1.6 to 2.3 s](change-feed.md#measurements).

## Fault tests of release 0.2.1

These are runs of release 0.2.1. Later code has had only [shorter checks](check-of-feed-rights-and-lookups.md). [The journal](verification.md#the-final-check) has their commit, flags and findings. None lost a write
or gave a wrong answer. Nor did such runs of release 0.2.0, in which testers who read the code then found [many bugs](bugs/README.md).

| Latest run | Size | Result |
|---|---|---|
| The simulator | 10,000 seeds | All passed |
| `verify --seconds 180 --cold --copies --imports` | 67,956 requests, 4 rounds of faults | Passed |
| `verify --planned` | 42,540 requests | Passed |
| A separate recorder, through the JavaScript driver | 43 short runs, 289,979 requests, 250 faults | **Four failed:** seven writes took 5.1 to 5.7 s, soon after all processes had started on busy cores. That is a [known issue](../docs/known-issues.md). One run could not finish, by a fault of the recorder's |

The recorder has no check for 38 of the 127 promises that it lists. Power loss and clock jumps on separate machines were last checked for release 0.1.0.

## Single figures

| Page | Figure |
|---|---|
| Directory | A dead, late or cut-off leader was noticed after about 30 ms under load, 75 if members had lately stalled, and up to 0.35 s with no proxy. One that lost 1% of its packets was noticed in under 1 s |
| Deployment | Without the start-up cache, a new leader could pause writes for 0.5 s |
| Security | A password's hash took about 0.1 s |
| Testing | A seed of the simulator took 1 to 3 s |

## Faults and overload before release 0.3.0

In this section alone, the build is 5fb3d0b6.

These are single runs of [`churn`](../docs/performance.md) at 12,000 traversals and 9,000 writes a second, with four storage nodes
and all servers on 8 cores of a 32-core AMD EPYC virtual machine. They are of a build shortly before release 0.3.0, which did not
yet [spread out](../docs/storage.md#memory) an outage's flushes. No checked answer was wrong. The aim is no refusal, and no second with a p99
over 100 ms, or over 50 ms in the last six rows.

| Trouble | The worst second's p99, of traversals or writes, ms | Refused |
|---|---|---|
| A node is paused for 4 s, and resumes | 88 | 0 |
| The leader is paused for 4 s, and resumes | **106** | 0 |
| A node is killed | 96 | 0 |
| It starts again on the same cores | **143** | 0 |
| The leader is killed | 89 | 0 |
| It starts again on the same cores | **303** | 0 |
| A node sends everything 60 ms late | **136**, in the first second | 0 |
| The leader sends everything 60 ms late | **112**, in the first second | 0 |
| The bucket answers 503 to half of all requests for 15 s | 41 | 0 |
| It recovers | **404**, and normal after 3 s | 0 |
| It answers 503 to all for 60 s | **52** | Only reads of uncached data can be |
| It recovers | **Over 3,000**, and normal after 11 s | **1,491** |
| 100 transactions stay idle for 10 s | **278** | 0 |
| Four clients scan every transfer, which takes 41 s | **393** or more, in the first 20 s | **182** |

A process that starts, and a bucket that comes back, each take two or three more cores for a few seconds, to compile or to work off flushes,
merges and deletes. Leave spare cores.

```sh
export KEYSTONE_JAVA_OPTIONS=-Xmx16g
A='--size 4 --nodes 4 --up=--disk-cache=4g --server-cores 0-7 --load-cores 8-11 --warmup 25 --seed 70401'
./keystone bench churn $A --rate 12000 --seconds 150 --at 6-10:pause:storage-1 --at 24-28:kill:leader --at 44-48:kill:storage-2 \
    --at 70-80:late:storage-3 --at 90-94:pause:leader --at 100-108:late:leader --at 115-116:kill:all
./keystone bench churn $A --rate 12000 --seconds 140 --at 3-13:idle:100 --at 15-30:throttle:50 --at 40-100:throttle:100 --at 120-125:scans:4
./keystone bench churn-overload $A --rate 15000 --seconds 60
```

### Overload

Offered 45,000 traversals a second for a minute, the same cluster **served 21,475, and 15,735 of them within 50 ms**. Answers had a median of
43 ms and a p99 of 232, which misses the aim of 100. In the first second after the load fell, the p99 was 21 ms.

A refusal is sent at once, but costs the proxy about half as much as a request. So the proxy then [pauses](../docs/teams.md#overload) the refused
connection, and most of a large excess finds no free connection in its client's pool instead. With that pause, a refusal held its connection
for a median of 655 ms.

## The performance page of release 0.3.1

Only the three shapes were measured on 0.3.1. The rest is from just before 0.3.0, and the fixes since then cost the main job [about 5% of CPU](cost-of-fixes-0.3.0.md).
All runs were on 32-core AMD EPYC virtual machines on shared hosts, and no checked answer was wrong.

### The main job in three shapes

This is `churn` on release 0.3.1, with three replicas and fsync on. Each cell is the range of three runs of 60 s. No request failed.

| | Small | Light | Deep |
|---|---|---|---|
| Size; storage nodes | 4; 4 | 2; 12 | 12; 4, with four partitions |
| Cores | 8, and 4 for the load | 32, shared with the load | 32, shared with the load |
| Traversals a second | 13,000 | 4,800 | 6,000 |
| Runs that held | **3 of 3** | **3 of 3** | **1 of 3** |
| Traversals' p50, ms | 9.8 to 11.1 | 9.6 to 9.7 | 8.7 to 8.8 |
| Their p99 | 22.9 to 35.6 | 19.3 to 19.8 | 19.5 to 21.9 |
| Writes' p99 | 32.8 to 49.4 | 25.3 to 26.5 | 37.6 to 41.7 |
| CPU a traversal, µs | 404 to 456 | 1,304 to 1,349 | 743 to 764 |
| The longest index build, s | 8.4 to 9.2 | 6.5 to 7.2 | 18.9 to 37.5 |

The deep shape kept its p99, but twice an index took longer than the 20 s allowed. Its host was busy. The small shape has little room, and one stall can fail a run.

```sh
export KEYSTONE_JAVA_OPTIONS=-Xmx16g
run='./keystone bench churn --up=--disk-cache=4g'
$run --seed 27653 --size 4 --nodes 4 --server-cores 0-7 --load-cores 8-11 --warmup 25 --seconds 60 --rate 13000   # small
$run --seed 83419 --size 2 --nodes 12 --rate 4800                  # light
$run --seed 59021 --size 12 --nodes 4 --partitions 4 --rate 6000   # deep
```

### The main job on 8 cores

This is the small shape (72 million edges, 15% in memory) at other rates, **measured only before release 0.3.0**. Keystone
held 15,000 traversals a second for 60 s in three runs of six. Release 0.2.1 held 9,500 in
five of six, and 13,000 in one of three. The ratio of the best runs is 1.3, and a traversal took a little over half the CPU.
Release 0.2.1 ran without expiry, which stalls its index builds.

| The range of all whole runs | Rate | Runs that held | Traversals' p50, ms | Their p99 | Writes' p99 | Busy cores | CPU a traversal, µs |
|---|---|---|---|---|---|---|---|
| Keystone | 15,000 | 3 of 6 | 9.7 to 12.7 | 22 to 93 | 32 to 108 | 5.1 to 6.0 | 367 to 402, in three |
| | 16,500 | 2 of 3 | 10.2 to 10.8 | 27 to 52 | 37 to 88 | 5.6 to 5.9 | |
| | 17,500; 20,000 | 0 of 3 each | | | | | |
| Release 0.2.1 | 8,000 | 3 of 3 | 2.6 to 3.0 | 14 to 17 | 26 to 29 | 6.6 to 6.7 | 825 to 834 |
| | 9,500 | 5 of 6 | 2.9 to 7.1 | 18 to 49 | 33 to 62 | 6.5 to 6.8 | 687 to 719, in three |
| | 11,000 | 0 of 3 | 5.1 to 5.7 | 37 to 42 | 54 to 58 | 6.6 to 7.0 | |
| | 13,000 | 1 of 3 | 4.6 | 26 | 38 | 7.0 | |

The builds took turns, and each run tried its rates in rising order on a freshly loaded cluster. **A busy host lowers the peak**, and one stall
can fail a step: Keystone misses with one or two cores idle.

```sh
KEYSTONE_JAVA_OPTIONS=-Xmx16g ./keystone bench churn --size 4 --nodes 4 --up=--disk-cache=4g \
  --server-cores 0-7 --load-cores 8-11 --seed 70301 --warmup 25 --probe 60 \
  --rate 15000 --sweep 17500,20000   # release 0.2.1: --keystone FILE --no-expiry --rate 9500 --sweep 11000,13000
```

Two variants ran once each, and were offered no more than this.

| `churn` with | Rate | Held | p99 of traversals, writes, ms | Busy cores |
|---|---|---|---|---|
| `--uniform`, for 30 s | 13,000 | Yes | 21.8, 32.0 | 5.1 |
| `--window-percent 12`, for 30 s | 11,000 | Yes | 23.2, 34.0 | 5.1 |

### `fraud` before release 0.3.0

This is `fraud` at size 1 (18 million edges, all in memory), on 8 cores, beside PostgreSQL 18 and Neo4j Community 2026.08.1. A rate holds if
traversals and writes keep p99 ≤ 50 ms for 60 s.

| | Keystone | PostgreSQL | Neo4j |
|---|---|---|---|
| **In turns: the highest of three rates offered, which held** | **17,300** | 10,600 | 5,300 |
| Traversals' p50 and p99, ms | 12.4, 33.0 | 0.7, 25.5 | 1.2, 35.3 |
| Writes' p50 and p99 | 20.1, 44.3 | 1.3, 26.5 | 2.4, 41.7 |
| Busy cores | 6.0 | 6.2 | 6.6 |
| Seconds to load the CSV files, all three at once | 14.3 | 22.1 | 49.4 |
| Stored bytes an edge, vertices included, for one copy | 27.9 | 148.7 | 93.9 |
| **All three at once on one machine and disk: the peak of a search** | **11,428** | 6,737 | 3,672 |
| CPU for a traversal and its share of writes, µs | 368 | 693 | 1,527 |

Each is a single run. The rates in turns are lower bounds, since no system was pushed until it failed.

| Keystone's busy cores by role | Storage nodes | Proxy | Directory | Blob service |
|---|---|---|---|---|
| `fraud` at 13,000 a second | 2.44 | 1.94 | 0.39 | 0.04 |
| `churn` at 15,000 | 2.87 | 2.30 | 0.47 | 0.23 |

A traversal costs more at lower rates, since fewer share each message, log write and round of the directory.

```sh
export KEYSTONE_JAVA_OPTIONS=-Xmx16g
run='./keystone bench fraud --seed 70201 --server-cores 0-7 --load-cores 8-11 --warmup 25 --probe 60'
$run --system keystone --rate 13000 --sweep 15000,17300
$run --system postgres --rate 8000 --sweep 9200,10600
$run --system neo4j    --rate 4000 --sweep 4600,5300
```

### Through the official drivers

This is Keystone's CPU for a request of [the wider workloads](../docs/workloads.md), over Neo4j's, with 16 clients of the Java driver and 8 cores.
Each cell is the median and range of three short runs, made side by side, of `keystone bench wide --clients 16 --seconds 8 --warmup 20`.
`identity` ran first, while both servers were still warming up.

| Reads are | `identity` | `payments` | `laundering` |
|---|---|---|---|
| Auto-commit statements | 0.72 (0.70 to 0.73) | 0.98 (0.96 to 1.07) | 1.24 (1.21 to 1.34) |
| Managed transactions | 0.70 (0.70 to 0.78) | 0.98 (0.87 to 1.00) | 1.10 (1.07 to 1.14) |

A client that waits for each answer does not wait for batches. These are medians of three runs with the JavaScript driver, on three nodes and 8 cores.

| Keystone, then release 0.2.1 | Clients | p50, ms | Requests a second | CPU a request, µs |
|---|---|---|---|---|
| A read of two hops | 1 | 0.63, 0.62 | 1,450, 1,487 | 561, 587 |
| | 16 | 2.9, 3.3 | 4,628, 4,511 | 449, 379 |
| One new edge | 1 | 2.5, 2.9 | 384, 320 | 3,246, 3,604 |
| | 16 | 4.5, 6.6 | 3,367, 2,355 | 1,249, 1,026 |

### What history and rights cost

These are two runs of `churn` at size 1 and 4,000 traversals a second, with four clusters side by side. The differences are about as large as the noise.

| CPU a traversal, µs | First run | Second |
|---|---|---|
| Without [the archive](../docs/history.md) | 826 | 732 |
| With it, the default | 812 | 779 |
| With [the change feed](../docs/change-feed.md) on too, and no consumer | 850 | 795 |
| As [a limited user](../docs/rights.md) | 840 | 776 |

### The targets of those releases

Results are from before release 0.3.0 unless they say otherwise.

| Measure | Target | Result |
|---|---|---|
| `churn` on 8 cores | 24,000 a second, and 3 times release 0.2.1 | **Missed**: 16,500 at best, and 1.3 times |
| Its CPU for a traversal | 280 µs | **Missed** in release 0.3.1, by the [small shape](#the-main-job-in-three-shapes) |
| The same at 400 a second for each node | 600 µs | **Missed** in release 0.3.1, by the light shape |
| `fraud` against PostgreSQL; against Neo4j | 3 times; 6 | **Missed**: 1.6 to 1.7; 3.1 to 3.3 |
| The wider workloads' CPU, against Neo4j's | Half | **Missed**: 0.7 to 1.2 |
| One new edge with 16 clients | 400 µs | **Missed**: 1,249 |
| A lone client's median | No worse than release 0.2.1 | Met |
| The archive's CPU; with the feed too; a limited user's | 3% more; 10%; 5% | Not settled: -2 and 6%; 3 and 9%; 3 and 0% |
| Stored bytes an edge | 32 | Met: 27.9 |
| Loading, against the faster peer | 3 times as fast | **Missed**: 1.4 to 1.5 |
