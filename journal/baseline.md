# The baseline

Commit `04c3f01`, tagged `baseline`, is the first that ran the main job from start to finish. Later versions are measured against it.

## Against `81d6042`

`keystone bench fraud --rate 8000 --warmup 30 --seconds 20 --seed 70105 --server-cores 0-7 --load-cores 8-11`, on a 32-core AMD EPYC
virtual machine that ran nothing else. The two commits took turns, in the order shown. Every run held its rate, with no error, and with
none of its 292,160 checked answers wrong.

| Run | Commit | CPU a traversal, µs | Cores: storage | Proxy | Directory | p50, ms | p99 | Writes' p99 | Load, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 708 | 3.09 | 1.96 | 0.61 | 5.6 | 13.2 | 23.0 | 15.2 |
| 2 | `81d6042` | 638 | 2.30 | 1.93 | 0.88 | 5.0 | 9.5 | 18.4 | 9.7 |
| 3 | baseline | 656 | 2.84 | 1.86 | 0.55 | 5.4 | 14.6 | 23.2 | 12.1 |
| 4 | `81d6042` | 596 | 2.14 | 1.86 | 0.77 | 4.6 | 8.0 | 16.1 | 10.5 |
| 5 | baseline | 619 | 2.61 | 1.85 | 0.50 | 4.5 | 9.9 | 19.3 | 11.0 |
| 6 | `81d6042` | 596 | 2.11 | 1.86 | 0.80 | 4.6 | 8.3 | 16.5 | 9.7 |

The medians are 656 and 596 µs, a gain of 9%. That is a weak result: the ranges overlap (619 to 708, and 596 to 638), the gain is
smaller than the baseline's own spread, and both sides got faster as the runs went on. Each run of `81d6042` also came straight after a
search for a peak, which the baseline's did not.

By role the picture is clearer, since those ranges do not overlap where they moved:

- Storage fell by a quarter, from 2.84 cores to 2.14. The prefetching and huge pages in [segment-format.md](segment-format.md) are among the changes.
- The proxy did not move.
- The directory got worse, from 0.55 cores to 0.80. The cause was not looked into.

## Against `6fbe59e`

The same rate, on seed 80105 and an AMD EPYC of family 25, again in turns. None of the 291,313 answers of any run was wrong.

| Run | Commit | CPU a traversal, µs | Cores: storage | Proxy | Directory | p50, ms | p99 | Writes' p99 | Load, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 711 | 3.14 | 1.95 | 0.58 | 5.6 | 17.0 | 25.0 | 17.4 |
| 2 | `6fbe59e` | 662 | 2.52 | 2.15 | 0.58 | 1.9 | 5.7 | 14.9 | 7.5 |
| 3 | baseline | 748 | 3.32 | 2.02 | 0.62 | 6.2 | 20.5 | 28.4 | 12.3 |
| 4 | `6fbe59e` | 711 | 2.84 | 2.15 | 0.64 | 2.4 | 9.0 | 19.2 | 7.4 |
| 5 | baseline | 642 | 2.75 | 1.87 | 0.49 | 4.6 | 11.8 | 20.9 | 12.6 |
| 6 | `6fbe59e` | 735 | 2.95 | 2.19 | 0.69 | 2.8 | 10.7 | 21.9 | 7.5 |

There is no gain in CPU at this rate: both medians are 711 µs, and the proxy takes a tenth more. The gains whose ranges do not overlap are the
median latency (5.6 to 2.4 ms), the p99 (17.0 to 9.0) and loading (12.6 to 7.5 s).

## Against `0303f84`

The same rate for 15 s, after a warm-up of 27, on seed 91733 and family 25. None of the 238,710 answers of any run was wrong, and the host withheld
under half a second of CPU from each.

| Run | Commit | CPU a traversal, µs | Cores: storage | Proxy | Directory | p50, ms | p99 | Writes' p99 | Load, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | baseline | 720 | 3.12 | 2.01 | 0.60 | 5.6 | 13.4 | 23.3 | 11.8 |
| 2 | `0303f84` | 690 | 2.57 | 2.26 | 0.62 | 2.3 | 6.5 | 16.1 | 7.6 |
| 3 | baseline | 617 | 2.57 | 1.82 | 0.51 | 4.5 | 9.9 | 18.4 | 12.1 |
| 4 | `0303f84` | 679 | 2.51 | 2.25 | 0.61 | 2.3 | 6.6 | 15.4 | 6.9 |
| 5 | baseline | 598 | 2.46 | 1.79 | 0.50 | 4.3 | 9.5 | 18.2 | 12.5 |
| 6 | `0303f84` | 731 | 2.80 | 2.30 | 0.68 | 2.8 | 7.3 | 16.8 | 6.7 |

CPU at this rate is 12% worse by the medians (617 and 690 µs), though the ranges overlap. The proxy takes a quarter more and the directory a fifth,
and those ranges do not. The median latency is halved (4.5 to 2.3 ms), the p99 falls by a third (9.9 to 6.6), and loading goes from 12.1 to 6.9 s.

## The searches for the peaks

The current results are in [docs/performance.md](../docs/performance.md). These are the steps of each search, as traversals a second and
the traversals' p99, with the writes' after a slash. A run stops early once it cannot hold, and "missed" is a p99 among unanswered requests.

### `81d6042`, seed 70105

| System | Short probes | Runs of 60 s | CPU a traversal at the peak |
|---|---|---|---|
| Keystone | 22,500: 40 / 59 ms. Then 18,371 and 16,600 each missed twice | 15,000: 148 ms. 14,019: 67 ms. **13,102: 19 / 36 ms** | 432 µs |
| PostgreSQL | 16,500 missed. 13,472 and 12,174 each missed twice | 11,000: 71 ms. 10,280: 70 ms. **9,608: 14 / 15 ms** | 595 µs |
| Neo4j | 7,500 missed. 6,124 missed, then held at 19 ms. 6,777: 29 ms | 6,777 and 6,334 missed. 5,919: 51 ms. **5,532: 33 / 37 ms** | 1,187 µs |

That is 1.4 times PostgreSQL and 2.4 times Neo4j. Keystone nearly held 22,500 for 8 s early in its search, and then failed at far lower rates,
with more than one core idle in most of them.

### `7d15671` and the baseline, seed 90417

On family 25, with no short probes. No answer was wrong, of 6.7 million.

| System | Runs of 60 s | CPU a traversal at the peak |
|---|---|---|
| Keystone | 20,000, 18,692, 17,469, 16,326 and 15,258 each missed within 3 s. 14,260: 55 / 77 ms. 13,327: 102 / 121 ms. **12,455: 34 / 50 ms** | 543 µs |
| The baseline | 11,500 and 10,748 missed. 10,045: 211 ms. 9,387: 186 ms. 8,773: 36 / 51 ms. **8,199: 25 / 37 ms** | 677 µs |
| PostgreSQL | 9,800: 10 ms. 10,486: 28 ms. **11,220: 30 / 31 ms**. 12,005 missed | 565 µs |
| Neo4j | 5,500 missed. **5,140: 39 / 44 ms** | 1,205 µs |

That is 1.1 times PostgreSQL, 2.4 times Neo4j and 1.5 times the baseline, and no better than `81d6042`. We had guessed 20,000, from the rate
that a cluster serves when it is offered too much, and began the search there.

Loading took 11.0, 7.7 and 7.5 s, against PostgreSQL's 13.7 and 17.5 and Neo4j's 37.7 and 35.6. At half of its peak, for 60 s, Keystone's p50 was 1.6 ms
and its p99 4.6, at 783 µs a traversal.

The same pattern came back. A fresh cluster on the same machine took 12,455 for 8 s with 5.7 cores and a p99 of 7.6 ms, and held 16,191. At the end
of the search, 12,455 took 6.8 cores and 33.5 ms. Flushes, fuller memory tables, longer traversals, the overloads before and
[the host's other tenants](#two-collector-threads) are all candidates; none was isolated.

### `0303f84`, seed 91733

On family 25, with no short probes. Keystone's search was meant to begin below its peak, so that it would not be warmed up in an overload. On the
first machine it did not: the host withheld 91 s of CPU from that search, and about 1 s from the peers'. Keystone and PostgreSQL were therefore run
once more on another, with the same commands. No answer was wrong, of 6.0 million.

| Machine | System | Runs of 60 s | CPU a traversal at the peak |
|---|---|---|---|
| A | Keystone | 13,000, 12,150 and 11,355 each missed within 3 s. **10,612: 31 / 49 ms** | 589 µs |
| A | PostgreSQL | 10,000 and 9,346 each missed within 2 s. **8,734: 40 / 42 ms** | 631 µs |
| A | Neo4j | 5,000 missed. **4,673: 30 / 35 ms** | 1,257 µs |
| B | Keystone | 13,000: 13 ms. 13,910: 22 ms. **14,884: 18 / 31 ms**. 15,926: 71 / 88 ms | 447 µs |
| B | PostgreSQL | 10,000: 141 ms. **9,346: 6 / 8 ms** | 569 µs |

## Settings tried for the peak

Eighteen runs at 14,000 a second for 70 s, on seed 4711 and family 25, each followed by 8 s at 16,000, 18,000 and 20,000. Three clusters ran side
by side, on 8 cores each, so only the runs of one round compare. "Withheld" is the time that the machine's cores waited for the host's, in a round
of about 170 s. No answer was wrong.

| Round, and seconds withheld | Setting | CPU a traversal, µs | p50, ms | p99 | Writes' p99 | Then held |
|---|---|---|---|---|---|---|
| 1: 165, so doubtful | The defaults | 464 | 17.7 | 93.7 | 112.1 | None |
| | Three times the gap between a proxy's requests for versions | 460 | 16.1 | 68.1 | 88.6 | None |
| | Linux's batch scheduling | 455 | 18.3 | 120.8 | 142.3 | None |
| 2: 16 | The JVM's own trap limits | 452 | 6.4 | 19.7 | 32.8 | 16,000 |
| | Two collector threads | 470 | 8.6 | 25.1 | 39.4 | 18,000 alone |
| | Three threads in the proxy, and one in each storage node | 444 | 12.0 | 35.3 | 47.6 | None |
| 3: 15 | The defaults | 475 | 7.9 | 27.9 | 43.8 | None |
| | Five times the gap | 460 | 9.7 | 31.5 | 48.1 | None |
| | Three times the gap, those threads, and batch scheduling | 441 | 10.0 | 55.3 | 70.7 | None |

Rounds 4 to 6 are void. The host withheld 756 to 920 s, and all nine clusters, the two with the defaults included, served only 7,800 to 12,600 a
second. So a gap of 1 or 5 ms between replication rounds, 256 partitions, 1,200 MiB of memory and three more combinations remain unmeasured.

### Two collector threads

Only that setting came near 20,000, so it was measured again, in turns, with one cluster at a time: 14,500 a second for 45 s on seed 5150, then
6 s each at 16,000, 17,500 and 19,000.

| Run | Collector threads | Seconds withheld | CPU a traversal, µs | p50, ms | p99 | Writes' p99 | Then held |
|---|---|---|---|---|---|---|---|
| 1 | Default | 204, so void | 504 | 1,548 | Missed | Missed | None |
| 2 | 2 | 9.2 | 453 | 14.2 | 45.6 | 63.7 | None |
| 3 | Default | 2.3 | 459 | 6.0 | 19.6 | 32.6 | None |
| 4 | 2 | 2.4 | 472 | 8.7 | 28.4 | 42.8 | None |
| 5 | Default | 0.5 | 429 | 3.8 | 12.7 | 24.4 | All; p99 15 ms at 19,000 |
| 6 | 2 | 0.3 | 403 | 2.9 | 8.6 | 19.7 | All; p99 16 ms at 19,000 |

There is no gain. The results follow the host's load: runs 3 and 5 have the same build and seed, and one missed 16,000 while the other held 19,000.
So one search for a peak can be out by a fifth or more, even on a machine that runs nothing else.

## Where the CPU goes

A profile near the peak, on 6 cores of a faster AMD EPYC (family 26), which served 23,800 traversals a second at 213 µs each. Storage took 2.77
cores, the proxy 1.99 and the directory 0.27.

| Proxy | Share | Storage | Share |
|---|---|---|---|
| The executor | About 30% | The read loop | 63% |
| Writing replies to clients' sockets | 21% | … expanding lists | 19% |
| Writing to storage nodes | 9% | … prefetching | 18% |
| Reading sockets, and waiting | 5% | … cached fetches | 7% |
| Resuming fibers | 4% | … sockets | 6% |
| Decoding replies | 3% | … finding copies | 4% |
| The collector | 2% | … encoding | 3% |
| | | The core loop | 26% |
| | | The log | 5% |

Nothing else is over 3%. No one cost is large enough that removing it would double the rate.

## The figures of release 0.1.0

### Peak rate

The highest rate held for 60 s with p99 ≤ 50 ms, for traversals and for writes, at size 1 (18 million edges, all in memory). A and B are two
machines of the same kind, with the same build and seed. The peers are PostgreSQL 18 and Neo4j Community 2026.08.1.

| | A: Keystone | PostgreSQL | Neo4j | B: Keystone | PostgreSQL |
|---|---|---|---|---|---|
| **Traversals a second** | **10,605** | 8,722 | 4,683 | **14,890** | 9,347 |
| Seconds of CPU that the host withheld in the search | 91.2 | 1.4 | 1.0 | 1.4 | 0.5 |
| Writes a second | 7,970 | 6,556 | 3,513 | 11,171 | 7,021 |
| Traversals a second for each of the 8 cores | 1,326 | 1,090 | 585 | 1,861 | 1,168 |
| Traversals' p50, ms | 7.8 | 0.6 | 1.0 | 5.4 | 0.5 |
| Traversals' p99 | 31.1 | 39.9 | 29.6 | 18.0 | 6.4 |
| Writes' p99 | 48.6 | 41.5 | 34.6 | 30.8 | 7.5 |
| Busy cores | 6.25 | 5.50 | 5.89 | 6.64 | 5.32 |
| CPU for a traversal and its share of writes, µs | 589 | 631 | 1,257 | 447 | 569 |
| Edges that a traversal meets | 1,070 | 1,073 | 1,087 | 1,275 | 1,121 |
| Traversals checked in the search; none was wrong | 926,906 | 716,267 | 431,394 | 3,058,395 | 866,746 |
| Lowest rate that failed | 11,355 | 9,346 | 5,000 | 15,926 | 10,000 |
| Seconds to load the CSV files | 12.5 | 15.0 | 36.9 | 9.0 | 17.9 |
| Stored bytes an edge, vertices included, for one copy | 27.4 | 148.8 | 93.1 | 27.4 | 148.8 |

**The host decides much of a peak.** It was busy during Keystone's search on A, which is why B was run, and Keystone's two peaks differ by 40%.
Each column is one search, in steps of 7%, and one stall can fail a step: PostgreSQL's 10,000 on B failed with two cores idle, and on another seed
it has held 11,240. The graph grows during a search, so a longer one ends with longer traversals. This page has every
step, and the searches of other commits, whose ratios to PostgreSQL were 1.1 and 1.4.

### CPU by role

Busy cores, summed over the processes of each role.

| Machine | Size | Traversals a second | Storage (3) | Proxy (1) | Directory (3) | Blob service | CPU a traversal | Edges met | p50 | p99 | Writes' p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| B | 1 | 14,890, its peak | 3.64 | 2.53 | 0.44 | 0.03 | 447 µs | 1,275 | 5.4 ms | 18.0 ms | 30.8 ms |
| A | 1 | 7,953, the median run of three | 2.57 | 2.26 | 0.62 | 0.03 | 690 µs | 1,007 | 2.3 ms | 6.5 ms | 16.1 ms |
| A | 1 | 5,299, half of its peak | 2.57 | 2.03 | 0.85 | 0.03 | 1,035 µs | 1,229 | 2.0 ms | 5.6 ms | 12.5 ms |
| C | 1 | 10,016 | 2.50 | 2.30 | 0.50 | 0.03 | 532 µs | 1,089 | 2.2 ms | 5.9 ms | 16.0 ms |
| C | 10 | 10,011 | 2.72 | 2.24 | 0.49 | 0.11 | 556 µs | 1,029 | 2.3 ms | 7.4 ms | 17.9 ms |

A traversal costs less at a higher rate because messages, log writes and directory rounds are shared by more of them. At the peak,
latency gives out before the cores are full. Size 10 has 180 million edges, and loads in 90 s.

### Repeating it

```sh
export KEYSTONE_JAVA_OPTIONS=-Xmx24g
cores='--server-cores 0-7 --load-cores 8-11'

run="./keystone bench fraud --seed 91733 $cores"   # A and B
$run --system keystone --peak --probe 0 --rate 13000
$run --system postgres --peak --probe 0 --rate 10000
$run --system neo4j    --peak --probe 0 --rate 5000
$run --rate 8000 --warmup 27 --seconds 15
$run --rate 5306 --seconds 30

run="./keystone bench fraud --seed 90417 $cores"   # C. Its peaks: as above, from 20000, 9800 and 5500
$run --rate 6227 --sweep 1245,3113,6227,8718,10586,12455,14323,16191   # the peers: --seconds 5, and the same shares of their peaks
for size in 1 10; do $run --size $size --rate 10000 --warmup 45 --seconds 30 --up='--memory 10g'; done
```

Each machine was a 32-core AMD EPYC (family 25) virtual machine that ran nothing else, on a shared host. Every server process shared cores 0-7, and
the load generator had four others. Keystone had its default settings: 1,024 partitions, with fsync on. A and B ran commit `0303f84`, and C the
slightly earlier `7d15671`. CPU withheld is the time that the machine's cores waited for the host's, as the host measured it. It was at most 1.4 s in
every run but Keystone's search on A, and its search and sweep on C (3.1 s).

## After early reads, short writes and fewer loops

Commit `79dacab1`, seed 51407, family 25. [docs/performance.md](../docs/performance.md) has the table. These are the steps, with the traversals' and the writes' p99.

| System | Probes of 6 s | Runs of 60 s |
|---|---|---|
| Keystone | 12,000: 18 / 31 ms. 18,000 missed, then 49 / 60 ms. 14,697: 31 / 44 ms. 16,265: 42 / 58 and 43 / 55 ms | **14,697: 34 / 47 ms**. 15,726: 50 / 60 ms |
| PostgreSQL | | 9,300: 7 / 9 ms. **9,951: 18 / 19 ms**. 10,648 missed |
| Neo4j | | 4,700 and 4,393 missed. 4,105: 68 / 76 ms. 3,837 missed. **3,586: 10 / 11 ms** |

The peak did not move: the release held 14,890 at 447 µs on its quiet machine, and this commit 14,670 at 481. Those are single searches on different machines and seeds,
so the difference means nothing, but no gain of the size that was wanted can hide in it. The search now ends with 7.1 of 8 cores busy, and on the writes' p99. Fewer
round trips matter little over loopback, and [fewer loops](active-loops.md) cannot help a proxy that needs them all. What remains is the proxy at 192 µs a traversal
and storage at 251, much of it [the kernel's, and the write path's](active-loops.md#what-a-traversal-costs-now).
