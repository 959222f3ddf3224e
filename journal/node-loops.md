# What a storage node's loops cost

## The problem

Under `churn`, the nodes' core and read loops took 206 µs for a traversal and its writes. A skeleton with the same messages takes 27, and the aim was 80.
**The aim is missed.** The profile is flat, and the changes below take off about a twentieth, apart from the one that keeps reads on the core loop.

| µs, at 10,000 a second, before | |
|---|---|
| Reads: decoding 7, setting up 6, prefetching 13, finding records 9, walking lists 17, replying 7, the rest 11 | 70 |
| Writes: backups 17, prepares 15, outcomes 4, acknowledgements 6, rounds and syncs 6 | 48 |
| Sockets and sleeping | 37 |
| Cold reads | 17 |
| Ticks, manifests and jobs' bookkeeping | 13 |
| The rest | 21 |

## How it was measured

`bench churn --size 2 --nodes 4` on a 32-core Xeon virtual machine, whose load average from other work was 35 to 150. Two runs of the same build gave 206 and 278 µs,
so runs in turn could show nothing. Instead **each of the four nodes of one cluster ran another build**, under async-profiler. They then share the load and the noise.
Figures are scaled to four nodes.

Two early runs were wrong. The benchmark does not pass `KEYSTONE_JAVA_OPTIONS` to servers, and a stale jar came first on a class path. The second made all four nodes run
the same code, and so gives the method's noise: reads took 67 to 82 µs, and writes 45 to 49. The lowest node had kept more of its reads on the core loop; the others took 76 to 82.
Under about 5 µs, trust only a difference in the function that was changed. No run held its rate, and no peak was measured.

## Is it the stack of segments?

That was the first guess, and the cure would be one list for each vertex. Before building it I measured what a short stack gains, with a merge policy that folds
each flush into the last: `new MergePolicy(byFanIn(3), 0.75, byFanIn(3), 2048)`. One run at 12,000 a second, with most reads on the read loops:

| µs | Prefetch | Find | Walk | All of reads | The store's thread | |
|---|---|---|---|---|---|---|
| Before | 23.0 | 13.5 | 35.0 | 101 | 27 | |
| A short stack | 17.2 | 9.2 | 29.4 | 84 | 55 | Dropped: it costs more than it saves |
| A filter of each resident segment's lists, and one summary for all old slices | 23.4 | 11.5 | 29.2 | 94 | 29 | Kept. The two were not measured apart |
| Those, and [prefetching each record's shapes](prefetched-shapes.patch) | 32.1 | 11.7 | 30.9 | 103 | 25 | Dropped |

So the stack is about a sixth of a read. Merging lists in memory would do the same rewriting without the upload, and the window has no room for a second copy:
of a node's 30 MB, windows and flushes took 19 to 21, and footers 5 to 8. It was not built.

The filter takes two bytes a record, which a fuller hash table gives back. It is keyed by vertex and list, so a hop no longer opens a record that has only the other direction.

By my count from the code, a vertex touches about 20 cache lines, and prefetching them took about 400 ns. That is near the 11 to 25 ns that
[a miss costs when misses overlap](segment-format.md). So I did not build prefetching across requests. Only fewer lines would help, such as one filter for a whole stack.

## Each change

| Change | Gain |
|---|---|
| Short reads return to the core loop | At 13,000 a second on quiet cores, the loops took 142 to 146 µs with reads on the core loop, and 215 without. One full tick sent them away for good, since the dearer sum never fell under 60% of a loop. Now the core loop is busy above a smoothed 85%, and reads return once all loops together take less than one. In one run at 5,000 a second, read loops had 65% of the time under the old rule, and 17, 32 and 64% on three nodes with the new |
| A write's vertices are looked up without a request, a reply or prefetching | 6.1 and 7.3 µs became 3.1 and 3.4 |
| `Expiry` holds an array and keeps its bytes; varints have a path for one byte | Within the noise on the nodes: decoding took 9.7 µs before, and 6.5 to 9.8 after. Not measured on the proxy |
| Withdrawing a cold read makes no stack traces | In a collapsed run, withdrawals took 12 of 215 µs. Not measured again in that state |
| An index lookup prefetches unflushed values, and its first 64 partitions | Not measured. The way to those values was a tenth of the loops under `bench wide`, with 1,024 partitions |
| A tick touches less of each idle copy | Nothing with 48 copies. Not measured with 1,024, where ticks were a tenth of the loops |
| `PerMethodTrapLimit=1` in place of 0 | 312 µs became 296. At 0 the compiler drops an intrinsic, so each capturing lambda took 80 ns in place of 1 to 3 |

I also guessed that allocation was missing the cache. A young generation of 12 MB left decoding and setting up as they were, and took the collector from 11 µs to 74.
Prefetching further ahead of allocation changed nothing.

## One hot vertex

In one process, with 2,000 unflushed changes of one vertex. Each is the best of 14 passes, and a read includes encoding its reply. The machine was noisy: the last row's code hardly changed.

| µs | Before | After |
|---|---|---|
| Read a property that each change set | 244 | 50 |
| Check the next update for conflicts | 12.8 | 0.3 |
| Read a list whose edges were all added and deleted | 87 | 64 |
| The same once flushed | 4 | 2 |

An exclusive write is let in only after all earlier writes of its row have been decided. So a check stops at the first one that committed by its snapshot,
and a read does not decode the patches that one has overwritten. It still walks them. Folding earlier patches into each new one would end that, but it would copy large values,
and an import between two patches would need them apart.

Reads now count the entries of long chains that they pass. Once that has cost about as much as a flush, the partition is flushed. Before, a chain of under 2,048 entries stayed
for up to five minutes, however often it was read. The constants are estimates, and only reads at the primary count.

Updates of one vertex still commit one at a time, each after two durable rounds. Nothing here changes that.

## The cliff is not at the window's edge

One run that was offered 15,000 a second served 5,600, with over a third of the loops' time in cold reads. I expected late queries that reach behind the window.
In the next two runs, whose requests were a second or more late, I counted one node's cold reads by cause:

| A second | |
|---|---|
| Old segments, for whole-history queries and writes | 300 to 2,000 |
| Slices that had just left the window, with those same queries | Under 200 |
| **Windows and flushes of partitions for which the node is a standby** | 20 to over 10,000 |

A miss costs a loop about 40 µs, and a standby misses in every segment that has the vertex. So when cores are short, hedges add load just where there is no time for it.
A margin on the window would not help, and none was added.

## A node with many cores: not built

The aim was three times the work from 16 cores as from 4. It was neither measured nor met. With all reads elsewhere, the core loop took 117 of a node's 395 µs, so it is full
when the node uses about 3.4 cores. For the aim it could take only a twelfth.

| Option | Estimate from the profile |
|---|---|
| Apply backups' records, and look up read sets, on other threads | Takes about 20 µs off the loop. Far too little |
| Shard `Primaries`, `Writes` and `Backups` by partition, over one log and one connection | Each message crosses threads twice. Sockets and sleeping, a third of the loop, stay on one thread, and so do flushes and merges |
| Run one whole `StorageNode` for every four cores, each with its own log, store and ports | Everything divides, and the simulator runs it as it is |

The last is the one to build. The directory must learn of machines, so that no partition has two copies on one; today it knows only zones. Peers must be judged by machine.
A folder must remember its number of shards. The price is width: a proxy has four times as many nodes to send to, unless the shards share a connection.
