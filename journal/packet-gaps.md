# Holding packets, and not loops

## The problem

On [96 machines](first-paced-wide-run.md) the proxies' periods were 0 to 1.25 ms, and a write took 4.5 syncs. In the simulator, 192 nodes overloaded proxies whose
period had reached its limit of 4 ms. A longer one was no way out, since a write took about eight of them.

| Cause | Cure |
|---|---|
| What clients bear was capped at 4 ms *before* the time of six requests was deducted. At 1,400 requests a second that is 4.3 ms | The cap is 9 ms |
| Each loop counted its own clients, and a connection stood for all loops only after eight transactions of under 50 ms | A process's loops count together |
| One period spaced both wake-ups and packets, so a long one was also paid at every hand-off between threads, and before each answer to a client | Loops turn every millisecond. Batches have a gap of their own |
| The leader's loop was paced, and JRaft hands a commit back to it three times | The directory is not paced |
| A tick's timer rang before the commits of the same turn had reached the session | An alarm on a paced loop rings at the end of the turn |

## The gap

The first version multiplied by the time of a socket write, as the old rule did. Then a profile on the 96 machines showed that a write takes 4 µs there, and that the other 30 are spent in
the tunnel's own processes. What did show a full proxy was the round trip on all its links: a median of 3 ms on the best, 7 on a usual one and 36 on the worst. So a batch now carries
a time, which returns with the next reply. The median takes the place of a packet's cost. A gap in plain proportion to it would have doubled each hop of a small cluster with distant nodes.

The old rule, the geometric mean of a constant and the time in socket writes, also holds when that is useless. With 96 nodes and 91 messages a second for each, 4 ms saves 16% of the packets.
For Poisson arrivals, if *n* packets leave each gap *G* and *n₁* of them carry one message, the rate of packets falls with *G* by (*n* − *n₁*) / *G*². So only the packets with several
messages are counted now. A thin load then gets no more than the period, however dear its packets.

The ticks' gap follows the same rule, with two of the leader's packets for each proxy and the round trip to the leader.

## Simulated

`keystone simulate --packets` with 96 nodes and seed 1, at 38,400 traversals a second. Each row has all the changes together. The simulator has neither JRaft's nor a proxy's hand-offs between threads,
and counts no bare acknowledgements. The partitions were 1,536 in the first two rows, 192 in the last and 384 in the rest.

| Proxies, µs a packet | Code | Packets a traversal | Most a second from a proxy; a node; the leader | Syncs a write | Traversals' p50, p99, ms | Writes' |
|---|---|---|---|---|---|---|
| 12, 55 | 80b78e60 | 21.7 | 27,500; 5,800; 9,600 | 0.9 | 12, 24 | 22, 27 |
| 12, 55 | The gap by a write's time, and two turns in a period | 14.0 | 13,400; 4,100; 8,800 | 1.1 | 17, 30 | 21, 28 |
| 12, 55 | **By the round trip, and three turns** | 20.6 | 26,100; 5,900; 7,700 | 1.1 | 12, 24 | 19, 25 |
| 36, 110 | The same | 32.2 | 15,400; 8,700; 13,300 | 1.1 | 12, 27 | 22, 31 |
| 12, 110 | The same, with reads relayed for 32 nodes | 14.1 | 13,100; 16,000; 8,500 | 1.2 | 87, 933, and refusals | 30, 891 |
| 12, 110 | **Reads and writes relayed for 16** | 11.6 | 5,600; 13,900; 9,000 | 1.1 | 23, 40 | 24, 29 |

With 36 proxies a link carries under one message in 5 ms, so no gap that a traversal can bear shares much, and the aim of 20 packets is out of reach without relays.

## Relays

On the 96 machines, at 19,200 a second, relays took the median second's p99 from 225 ms to 155 with 12 proxies. With 36, and a period of 4 ms, they took it from 90 to 133. So they stay, for proxies whose
network is full. Such a proxy still sent more packets of writes than of relayed reads, so writes now take the relay too. A relay for 32 nodes was itself the fullest machine, so groups are of 16.
Trials begin at a round trip of 12 ms and not 6, since a healthy proxy there has 7, and a trial doubles its latency. The three changes were simulated only together.

Longer gaps made a fault test fail: the nodes behind a paused relay were blamed before it was. A relay was probed only once it had answered the last probe. It now gets one with each turn's reads.

I had left a write that a relay lost to R10. But any later answer makes a primary look healthy, so it waited for the resend at 250 ms: with a relay cut off from its group, writes' p99 was 268 ms.
Such a write is now sent again when the reads leave its relay, which makes that 41.

## Real processes

`churn --size 2 --nodes 12` at 4,800 a second, on a machine that other work had overloaded, with the first version of the gap. Each setting was switched on twice for 6 s in one running cluster
([the switches](packet-gaps-switches.patch) are against that version, which was never committed). CPU is in µs for a traversal and its writes. The proxy was left out by a mistake in the script.

| | Nodes' core loops | Their wake-ups | Directory | Data packets, bare acknowledgements | Traversals' p50, ms | Writes' |
|---|---|---|---|---|---|---|
| Two turns in a period of 3 ms | 537, 506 | 2.1, 2.2 | 114, 98 | 11.7, 1.8 | 15.0, 14.9 | 19.1, 18.0 |
| The directory paced too | 519 | 1.9 | 93, 83 | 11.5, 1.7 | 14.3, 17.4 | 21.4, 21.8 |
| A gap of 6 ms | 465 | 1.9 | 113, 96 | 10.0, 1.1 | 18.2, 20.4 | 19.5, 19.7 |
| One turn on the nodes | 464, 463 | 1.5, 1.4 | 97, 102 | 10.5, 2.1 | Disturbed | |
| Three turns on the nodes | 557, 529 | 2.8, 2.8 | 107, 93 | 11.4, 2.1 | Disturbed | |

Where a row has one figure for the core loops, reads had gone to the read loops in its other step. So not pacing the directory takes 3 ms off a write, for 18 µs. **No period brings this shape near 600 µs.** A node's turn costs
about 60, and the other 380 of its core loop are paid for each message. Three turns were chosen because latency, and not CPU, ended the runs on many machines. On 4 nodes and 8 quiet cores at 13,000 a second, the best steps'
writes had a median of 18 to 20 ms with three turns, and 21 to 24 with two. That rate was at the edge, and half of the steps of every setting were lost to one long backlog, so it is weak evidence.

## Group commit for a few clients

Sixteen clients that wait for each answer are never paced, so few writes share a round of the directory. I expected them to fall into step, and to take about 250 µs a write, if a commit's tick
waited for the transactions that were still being prepared. [The patch](group-commit.patch) does that. It ran on 3 nodes, with one new edge a write and a hand-written Bolt client, in three steps of 2.5 s for each
setting. The machine's load was about 95 on 32 cores, so the rates say little. The CPU leaves out the compilers, and cannot be compared with the 980 µs that were measured before.

| With 16 clients, a tick waits | Until this long after the last | µs a write | Of those, the directory's | Writes a second |
|---|---|---|---|---|
| **Never** | | 841, 779, 657 | 269, 297, 237 | 2,317, 1,940, 1,959 |
| While more are being prepared than wait, and under 8 wait | 3 ms | 799, 795, 710 | 262, 291, 252 | 1,932, 1,563, 1,466 |
| The same, and all ticks are 1.5 ms apart | 3 ms | 784, 626, 685 | 294, 213, 250 | 1,493, 3,224, 1,486 |
| While any is being prepared, and under 16 wait | 3 ms | 1,123, 619, 729 | 314, 208, 264 | 1,266, 2,539, 1,504 |
| The same | 6 ms | 717, 546, 482 | 264, 175, 153 | 1,543, 2,611, 2,438 |

Only the last row gained, by about a quarter. It was not kept: one long prepare would make every other write wait up to 6 ms, and a full machine hides what waiting costs on an idle one. It is worth
another run there. The aim of 400 µs is missed.

## Not done

| Idea | Why not |
|---|---|
| `TCP_QUICKACK=0` on clients' sockets. One proxy sent a bare acknowledgement for 83% of its requests | Linux sends one when this answer or the last took over 40 ms. With answers of 15 ms there were 3 in 60, and with 60 ms there were 60, with or without it. With 20 and 60 ms mixed evenly it made 50 into 30. They are a symptom |
| Other bare acknowledgements, a fifth of a proxy's packets to nodes | As I read Linux, it sends one for two small packets in a row, such as a read's answer and a prepare's. Holding the second for the next batch would add half a gap to every write |
| One connection between two nodes | By arithmetic, an append and an answer for the same peer meet in a tenth of the turns that have either |
| Versions in the answers to commit ticks, or those answers held for the next version's | Either halves the leader's packets, and adds about as much to a write as doubling the ticks' gap |
| Syncs that overlap | Recovery relies on a frame being written only after the last is durable, and syncs are 3 ms apart in any case |
| A proxy's threads in phase | It could save at most 1 ms of a hop |
