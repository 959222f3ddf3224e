# Scaling out: it is the packets

All figures are measured, on the machines [described below](#the-machines), and most are one run. Settings were compared by
changing them every 10 to 15 s in a running cluster; a slice's p99 is that of its median second. Storage nodes had 2 cores. Proxies had 8
cores in the first rounds and 4 later.

## The problem

The first try at 24 nodes held 5,500 traversals a second. Six nodes held about 15,000. Counters on each machine said why: a traversal and its
writes sent 47 packets, and two thirds of the storage machines' busy time was outside our process, in the network. The design's claim that a
busy loop batches by itself holds only while it has few peers. With dozens, a turn has one message for each.

| Source | Why it grew |
|---|---|
| Replication | The balancer broke ties at random, so a node shared partitions with every node of the other zones, and each append went alone |
| Reads | Each hop chose few nodes, but different hops chose different ones, so a wave reached them all |
| Prepares and outcomes | Each goes to one primary of all the nodes. No choice helps |
| All of a proxy's | Each loop had its own connections |

## What was tried

| Step | Nodes, rate | Result |
|---|---|---|
| Few replica sets, a budget of socket writes, and reads by zone | 24, 24,000 | p50 20 ms, p99 31; 12.5 packets a traversal |
| The same without zones | | p50 24, p99 40; 16 packets |
| The same without the budget | | p50 30, p99 51; 25 packets |
| Replication rounds four times as far apart | 48, 60,000 | Storage machines' busy cores 1.14 to 0.86. The gap now grows with the number of peers |
| Twice as many proxies, of 2 cores and one loop | 24, 42,000 | Worse: p50 35 against 23. A 2-core machine stalls at 1.3 busy cores, since its host's work counts against it |
| Three loops a proxy | 48, 44,000 | p50 40, p99 81; 47,000 packets a second from each proxy |
| One loop a proxy | 48, 48,000 | p50 29, with refusals; 27,000 packets |
| Three loops that share connections (chosen) | 48, 48,000 | p50 22, p99 46; 27,000 packets |
| With that, holds of 4, 3 (chosen) and 2.2 ms | | p99 51, 46 and 52 |

Holding loops back had been [tried on three nodes](turn-pacing.md) and gained nothing. That was right: there a turn is already a batch. So
the budget applies only to a loop with many peers, and is restored whenever a hold gathers nothing, as with a lone client.

"Many" first meant over eight connections, so a fifth node took a half-idle cluster's p50 from 1.5 to 8 ms. Raising the number would only
move that cliff, and give up the batching at six nodes' peak. Holding pays when peers fall behind, so up to 12 nodes a proxy holds for as
long as its reads take beyond 1 ms, not counting the hold. Five nodes on one machine at 12,400 a second then had a p50 of 2.0 to 2.4 ms
against 9, for about 14% more CPU a traversal. Six nodes on separate machines, whose round trips are longer, showed no difference in
alternating runs: at 12,000 a second p99 was 47 and 25 ms, against 77 and 27, and neither held 15,000. The old rule returns by degrees
between 12 and 24 nodes, so the wider figures stand; 12 nodes were not measured again.

Scattered replicas are usually chosen so that repair can draw on many peers. Here a new copy reads its segments from the blob store, so that
reason is gone. What is left is where a dead node's load falls, which is why a node is in two sets and not one. The first rule for reusing a
set demanded exactly even loads at every step, and leaked: 22 peers at 1,000 nodes. A slack of two partitions, removed near the end, gives 8.

Sharing connections was left until last, because it adds two hand-offs between threads to every hop. It gained the most at 48 nodes. Before
it, more threads made a proxy slower. Both forms remain in the product, since small clusters use their own connections.

## What was kept

| Technique | When | How |
|---|---|---|
| Batching | Always | Each connection has one batch in flight. The next leaves when the node has answered, or after two usual round trips |
| Shared connections | Over 6 storage nodes | A proxy's loops share one pair of connections to each node, with one I/O thread for every eight loops |
| One zone at a time | All data is in memory, and each zone has several nodes | Reads reach a third of the nodes. The zone changes every 3 ms |
| Few peers | Over 5 nodes | A node shares its partitions with about 4 others, or 8 to 15 if the zones are unequal. Moves keep that near 8, at the cost of about 60% more moves to fill a new node |
| Piggybacked outcomes | Under load | Commit outcomes wait up to 20 ms to travel with other messages. No client waits for them |

The next step was [relays](relays.md).

## Wrong guesses

- **That the holds caused the latency.** At 24 nodes p50 stayed near 20 ms with holds of 2.5 or 4 ms. With three loops at 48 nodes a
  *longer* hold was quicker (28 against 40 ms), since the wait was in the tunnel's queue.
- **That refusals meant overload.** Six nodes refused work with their cores two thirds idle. A statement keeps its place while it waits for
  hops, so 64 places a loop were a cap of about 4,000 a second. Places now follow the quickest round trip ever seen, plus the usual hold. A
  recent minimum was rejected unbuilt: an overloaded loop would lengthen it and so admit more.
- **That zones had worked.** Socket counters showed a batch reaching 29 read connections, not 16. Large hops were spread over all primaries,
  the zone changed in mid-batch, and 1.3% of requests were hedged because queues looked like silence.
- **That the load generator's drift between proxies caused the noisy searches.** It now deals requests in turn, and the next searches were
  no better. They were worse at every size, even with one proxy. Whether that was the later build or busier hosts was not found.

## What is left

At 48 nodes a proxy's batch goes to 16 nodes for reads and about 30 for writes, 333 times a second, whatever the rate. So cost for each
traversal falls as the rate rises, but latency gives out first: a write is eight round trips in a row, with two holds, two rounds and the
commit's gap. Not built, in the order that we would try them:

1. Send a batch's prepares through the 16 nodes that it already reaches, to be forwarded within their replica sets. [Relays](relays.md) were built later, but for reads only.
2. Keep moves within replica sets. Today a grown or repaired cluster drifts back towards many peers, and only the pacing protects it. Moves [later kept the peers few](replica-sets.md).
3. Run a traversal's later hops on the storage side, to save round trips. That moves the executor into the nodes.

## Checking answers from many machines

An answer is right if it lies between the writes acknowledged before it was sent and those sent before it was answered, which needs one
clock. Giving each generator its own part of the graph would have avoided that, but then no read would meet another proxy's write. So clocks
are bounded by causality, with 200 exchanges before and after a run, and foreign writes are widened by the bound. At 48 nodes 98% of answers
still had only one right value. Swapping and checking takes about half as long as the run.

## Measurements of release 0.1.0

Every process had its own AMD EPYC virtual machine, with default settings but `--memory 1500m` and fixed heaps. There were 1,024 partitions,
all in memory. For each 6 storage nodes of 2
cores there was one proxy of 4 cores, and 9 million edges. The directory's three members had 2 cores each, and are counted. A rate is held if
traversals and writes both have p99 ≤ 50 ms for 30 s. None of 13 million answers was wrong.

| Storage nodes | 6 | 12 | 24 | 48 |
|---|---|---|---|---|
| Cores | 22 | 38 | 70 | 134 |
| **Traversals a second** | **13,700** | **24,200** | **23,400** | **40,000** |
| For each core | 622 | 638 | 334 | 299 |
| The same, without the directory's cores | 856 | 757 | 365 | 313 |
| Traversals' p50, p99, in ms | 18, 35 | 20, 34 | 19, 40 | 18, 37 |
| Writes' p99, in ms | 47 | 42 | 48 | 47 |
| A second search, on a slightly later build | 11,800 | under 18,700 | under 26,200 | under 39,300 |

Three of the second searches were stopped before they found a rate that held. Take a peak as good to about 25%: near it, p99 hardly depends
on the rate, and one stall fails a run. At 24 nodes, 32,700 a second missed by 0.7 ms and four lower rates then missed by more. At 48 nodes,
48,000 a second had p99s of 49 and 60 ms.

### Where the work goes

For one traversal and its 0.75 writes, at the peaks above. The figure in brackets is for the whole machine, and includes the network's tunnel.

| Storage nodes | 6 | 12 | 24 | 48 |
|---|---|---|---|---|
| Storage CPU, µs | 181 (383) | 157 (318) | 305 (758) | 329 (909) |
| Proxy CPU, µs | 92 (174) | 104 (196) | 169 (353) | 188 (420) |
| Directory CPU, µs | 33 (61) | 21 (43) | 22 (57) | 14 (38) |
| Packets sent: storage, proxy, directory | 2.3, 3.3, 0.2 | 1.8, 2.5, 0.2 | 4.9, 3.6, 0.4 | 7.0, 4.8, 0.3 |
| KB sent: storage, proxy, directory | 3.8, 1.8, 0.02 | 3.7, 1.9, 0.03 | 4.0, 2.2, 0.07 | 4.0, 2.4, 0.11 |
| Busy cores of a storage machine, least and most | 0.7, 1.2 | 0.5, 0.8 | 0.5, 1.1 | 0.6, 1.1 |

Bytes hardly grow with the cluster, and packets do. Latency ends each search, with about half of the cores idle.

### The machines

Their traffic passed through tunnels in user space. An idle round trip took 0.7 to 1.1 ms, a packet cost its two ends roughly 55 µs, and a
machine's round trips grew to several milliseconds beyond about 30,000 packets a second each way. A real network should be kinder to wide
clusters, but none was measured. A fixed loop took from 61 to 82 ms on these machines, with a median of 69. Their hosts were shared, and other
large runs were under way.
