# What operators were promised, and what they are promised now

A review (by a model) compared the manual of 0.3.0 with that of 22c4b910, the release before, and with itself. This is what became of each point. The
verdicts come from reading the code and this journal, unless a row says that something was run.

## Restored, or never lost

| Promise | Now |
|---|---|
| A backup survives a change of primary, and copies 250 MiB a second | The manual says both. One small backup was run while a node was paused and then killed, and succeeded. The rate is still that of release 0.1.0, and has not been measured since |
| An import stays within `--memory` | The earlier page had the same two limits, with the 192 MiB of a Parquet row group |

## Designs

| Change | Why it is no failure |
|---|---|
| Replaced objects stay for 30 hours, not 30 s | They are [the history](history.md), which repairs the loss of every disk. `--history 0s` gives the earlier behaviour |
| The audit takes an hour, and markers are read less often | The old checks made [thousands of requests a second](bucket-lease.md), and kept a throttled bucket throttled. An endpoint is still read before it is changed, and a read that misses an object reports it at once |
| Erasure does not reach a copy, or what the feed gave out | Those features are new, and their results belong to others, as backups always did |
| `admin erase` costs the history, and a named checkpoint or an unfinished backup refuses it | They hold the data that is to go. Dropping a checkpoint that someone has named is the operator's decision |
| A write without room fails at once if flushes have stalled | It gets the same retryable error, without holding its connection for 20 s first. Nodes now [swap](swapping.md), so room runs out later |
| A real fault holds writes 25 ms longer, or 1.5 s among noisy machines | The shorter patience [benched healthy nodes](wide-causes.md), which cost seconds each time |
| A move gives old edges only six seconds to warm | Waiting for [a large partition](deep-partitions.md) held moves up. The recent window is still waited for, with a second for each MiB |
| Exports of 0.2.0 or earlier need `--allow-unverified` | [Nothing can tell](bugs/found-cut-export-imports-as-whole.md) whether one is whole, and a cut one loaded in silence |
| `import` stops at files that it loaded | It had guessed their headers, ends or numbers, sometimes wrongly. It now asks |
| `/health` and `/ready` answer without a certificate | Kubernetes' probes can show none. They get only the verdict |
| A node needs 3 GiB of disk beside its cache, not 2 | The rest is for swapping |
| `admin rebuild` may keep half a transaction. `take-bucket` and a restore in place lose writes | They follow losses beyond those covered, or an operator's choice of an earlier state. Before, the only way was the last backup |
| A directory without a quorum needs all members | So it did before. A member [cannot tell whether its disk is old](directory-restarts.md), and a majority of old disks would lose commits |

## Open failures

| Failure | State |
|---|---|
| `admin erase` exits with 0 if the store may keep copies and will not say | It says so. S3's API does not show soft delete. A known issue |
| A restore in place that never attached its graph refuses `admin erase` | Running the restore again ends that, unless the cluster has been written to |
| Noticing a dead or lossy leader has no fixed bound, and nor has slowness after a failover | The margins [follow the machines' noise](slow-leader.md), and warming takes as long as the data needs. The earlier figures cannot be promised |
| An import can lose a first row that reads as a header | Such a file has the same bytes as one with a header. A known issue |
| An upgrade from 0.2.0 or earlier can miss a lost log file, and old retentions and selective indexes need steps by hand | Losses that [left a trace](bugs/030-a12-lost-logs-that-left-a-trace.md) are now caught. The rest is a known issue |
| A rolling restart needs conditions of idle drivers, and a paused proxy needs `CAP_NET_ADMIN`, which the chart does not give | Known issues |
| After every process is killed, service takes longer than 10 s | See the [known issues](../docs/known-issues.md) for today's state |
| Cold queries are fast only if the recent window fits in memory | A goal that is not met |
| No cloud store, no Kubernetes and no cluster of 1,000 real nodes has been tried | Still so |

## Pages that disagreed

In two cases [the product was mended](bugs/030-e6-flushes-and-exports-kept-the-weaker-promise.md), and systemd's example now gives a proxy the
65 s that it may need. Most others lacked a condition that another page had. In three the product keeps the narrower statement:

| Statement | Why |
|---|---|
| Flushes need more than half of the endpoints, so both of two | With exactly half, [two copies of a cluster](silent-endpoint.md) could each keep their own half |
| An audit's round takes a minute or an hour, but at most ten reads a second | Both cannot hold on a large node. The cap protects a bucket that has just had a fault |
| An index build or a survey takes an earlier release's segment whole, past 256 MiB | That is open. An index file belongs to one whole segment, so the segment would have to be cut up first, as its next merge does |
