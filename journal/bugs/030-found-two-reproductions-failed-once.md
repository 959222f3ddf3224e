# Two reproductions failed once, on a machine that was also running the test suite

Both had passed before a change to the end of feed queries, and two to the judging of lapses. A developer, a model, ran them again on four
cores, with a build from before those changes (b266aef9) and one from after (65460e9b). These are all the runs.

## Late writes with 16,384 partitions

The script looks for [nodes that stand still once a minute](030-d4-stalls-and-elections-with-many-partitions.md), and fails if two writes of
over 0.7 s are about a minute apart. In the failed run, 46 of 437 writes took 0.3 to 3.9 s. They were spread over the whole run, and no node
was suspected.

| Also on those cores | Build | Writes in 110 s | Over 0.3 s | Slowest, s | Benchings | Verdict |
|---|---|---|---|---|---|---|
| Nothing, until a build in the last 20 s | After | 945 | 0 | | | Passed |
| Another cluster's start and a build, in the last 40 s | After | 823 | 9, all then | 2.7 | | Passed |
| 6 busy loops | After | 78 | 53 | 9.6 | 11 | Failed |
| | Before | 153 | 62 | 5.5 | 9 | Failed |
| | After | 92 | 60 | 14.6 | 17 | Failed |
| | Before | 92 | 59 | 15.4 | 7 | Failed |
| 16 busy loops | After | | | | | Not settled in 150 s |
| | Before | | 28 | 35 | | Failed |

In the first run, each node's busiest thread, compilers aside, used 108 to 208 ms in every one of 92 seconds. So nothing works once a minute. Any run
with many late writes has two that are a minute apart, and both builds have them when they lack cores. The old bug is not back. The later
build benched more often in both pairs, and two pairs cannot say whether that is chance.

## A feed query after an outage of the bucket

The script had printed nothing when it was stopped after 400 s, and its cluster's logs were not kept.

| Also on those cores | Build | Runs | Whole run, s | The query, s |
|---|---|---|---|---|
| Nothing | After | 2 | 45 and 48 | 2.0 and 2.2 |
| | Before | 1 | 46 | 2.0 |
| 16 busy loops | After | 1 | 68 | 2.5 |
| | Before | 1 | 66 | 2.1 |
| A second run of it | After | 8 | 63 to 77 | 2.5 to 3.5 |

Each gave all 8,001 events, and fetched less than had been stored. One more attempt never started, since its build had been deleted. The
change to feed queries only makes one end sooner.

**Not explained.** A lack of cores does not account for 400 s. The script makes 800 large writes in turn, so a slow disk might, but that was
not tried, since others were using the disk. A rare hang is not ruled out, and no test shows it.
