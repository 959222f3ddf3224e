# The proxy's work that grew with the cluster

[The run on 48 machines](half-cause.md) found two costs in the proxies' loops that follow the cluster's size, and not the load.

## How they were measured

A throwaway program drove each class alone, with release 0.3.1's classes and with the new ones, and took its thread's CPU time. Each figure is
one run on a crowded machine, so trust only the ratios. No wide run has checked them.

| µs | 48 nodes: old, new | 1,000 nodes: old, new |
|---|---|---|
| A review of peers, with its 6 requests. One answer in ten is late | 8.3, 2.7 | 108, 8.7 |
| A new image and its routing, when 8 of 16,384 placements change | 1,366, 240 | 1,139, 268 |
| The same when a node dies or comes back | 8,270, 377 | 14,609, 93 |

The second row's new figures include an image that was still copied whole, and then cut into chunks to be compared. Images that share
chunks are spared both.

## The median of the peers' delays

The first reading of the profile was wrong: the median was already found once in a review, and not once for each peer. But that is every 2 ms,
with two sorts of all peers, and was 7.7% of the proxy. Asking whether a late peer may be held out did walk all peers for each late one.

| Option | Verdict |
|---|---|
| Find the median less often, or from a sample | Changes verdicts, and needs a new constant. Not built |
| Select from a flat array | Still looks at every peer. Not built |
| Two heaps | Logarithmic, but more code than moving at most 8 KB within an array. Not built |
| **A sorted array, in which only peers that owe an answer or have had news are moved** | Chosen |

The monitor also keeps the set of slow peers, and refuses a zone only once in a review. Over 120,000 reviews the old and the new monitor gave
the same digest of every verdict, at both sizes. `HealthMonitorTest` compares the median with a full count.

## Routing

`Routing.at` compared every placement of two images, and the cast in `List.get` made each a cache miss. One node's death worked all of them
out again. `RoutingUpdates` compares only chunks that the images do not share, and keeps each node's partitions in a bit set.
Working out a partition's copies at its first read was weighed, and dropped: it adds two cache misses to every target of every hop.

## The rest

| Work | Was | Now |
|---|---|---|
| `FetchedRows` | A window of 8,192 places for every write, 0.7% of the proxy | Slices of what is there. The other uses of `windowFixed` are in jobs and schema changes |
| Counting the proxies | For every statement and tick, 0.15% with 24 | When their list changes |
| Comparing the list of proxies | For every tick, after an equal list had come | Once |

These are left, since each took under 0.2% and comes only with a change: a copy of 64 KB of references for an image that moves a partition, and a
walk of the nodes for zones, relay groups and the locators' ring when a node changes. The sweeps of reads and commits, 1.7% and 2.8%, follow the
requests in flight. A review of a node's own monitor still makes `Complaints` walk all its peers.
