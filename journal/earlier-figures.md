# The manual's figures before release 0.3.0

These sections left the manual because they were measured on release 0.2.1 or earlier, which is what "Keystone" means in them.
[The figures of 0.3.0](figures-of-0.3.0.md) replace them.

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

![Traversals' median and 99th percentile against their rate, for the three systems](../docs/latency.png)

**This chart is of release 0.1.0**, on another machine, so its peaks (the hollow points) differ from the table's. Each line is a freshly
loaded system, offered rising rates for 8 s each, and such short runs hold more than the peak. Rates that failed are left out: 14,586 for
PostgreSQL and 5,140 for Neo4j. Keystone's line ends at the last rate tried. [latency.gnuplot](../docs/latency.gnuplot) draws it from
[latency.dat](../docs/latency.dat).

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
