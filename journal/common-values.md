# Not fetching a flag

## The problem

`shared_devices` ends by reading `b.flagged` of every account that it has met, and that is false 99 times in 100. By the design's figures, those fetches would be
65% of a traversal's messages on 1,000 nodes, and leaving them out gained 9% in memory and 16% on cold data on one machine.

## Options

| Option | Verdict |
|---|---|
| Copy the flag onto edges | Flagging an account would rewrite all of its edges, and a hub has 50 million |
| Cache values at the proxy | The design measured it: the hits are owed to skewed starts, and there are none at the target |
| A filter of the vertices where the property is `true` | My first plan. It cannot tell false from absent, so it serves `= true` and not `RETURN b.flagged` or `NOT b.flagged` |
| **A filter of the vertices that differ from a common value** | Kept. It also serves `status = 'active'`, and a property that few vertices have |

## How it is declared

With no declaration at all, a proxy would have to scan every vertex to build its filter, and 85% of them are cold. An ordinary index already sorts by the value, so
the outliers are the pages whose bounds are not both the common value. An index lookup would then check each hit against its row, which at the target is 400 million
cold reads for each proxy. A filter needs only a superset, so `MAY_DIFFER` skips that check. In `OutlierScanTest`, 30,000 cold vertices take at most ten reads.

Numbers cannot be common values, since 0 and 0.0 sort as equals and a page's bounds hide the difference. A flag of 0 and 1 therefore gains nothing.

The value itself is found from the traffic. I first meant to sample by a scan with a limit, which would touch all 16,384 partitions for each proxy and each indexed
property. Now the proxy keeps 512 of the vertices that queries fetch anyway, and reads those.

## Keeping it exact

Outliers travel as a session command in the tick that commits them, so the log needed no new kind of entry, and repeats are already handled. The directory keeps
the latest ones outside its snapshots. A proxy that has missed some fetches as before and builds again, which is also the answer to imports and huge transactions.

I considered doing without the fence, by having each commit say which declarations it was planned under. That avoids one replay in the life of an index, and
needs its own rules for gaps. The fence was one line.

The filter's size is unknown until it has been built. An overfull Bloom filter is still right, so the first build doubles as the count for the second.

Of four broken variants, random seeds catch the unlisted outlier (seed 23) and the filter that outlives its declaration (seed 145). They did not catch the missing fence or the
filter that answers for an earlier version in 150 seeds, so `OutlierTest` and `IndexOutliersTest` arrange those.

## Figures

In `churn` on six nodes at size 1, with and without the index in turns, two runs of 15 s each on a machine so busy that three of the four refused some work:

| For each hop | Without | With |
|---|---|---|
| Ranges that nodes read from disk or blobs | 0.99, 1.76 | 0.34, 0.27 |
| Requests to nodes | 2.04, 2.10 | 1.79, 1.89 |

On three nodes and 8 cores at 6,000 a second, in three runs, CPU for a traversal did not change: 1,063 to 1,129 µs with the index, and 1,071 to 1,092 without. At that load wake-ups
dominate, and every hop asks all three nodes anyway. The runs with the index had the worse p99, 65 to 90 ms against 22 to 40. Later runs showed such stalls with the filter switched off too.

On 12 nodes at 12,000 a second, switching the filter off in a running cluster took the traversals' median from under 5 ms to 12, 20 and 43 in three runs. That overstates the
gain, since the rows had dropped out of the caches while they were not needed. It does show a risk: a proxy that loses its filter meets cold rows until it has built another.
