# What pays on 48 machines

The leader's loop [no longer gives out](half-cause.md), yet the p99 is still about twice the floor. One machine has neither hosts that stall by themselves nor dear
packets, so it cannot say which of the mechanisms that were built for them pay.

## The questions

The shape is the wide one: 48 storage machines, 24 proxies and 3 members of 4 cores, 160 million accounts in 768 partitions, at 19,200 traversals a second.

1. Do traversals hold, and writes? What share of slow writes' time is spent waiting for a primary or the slower backup? That decides whether a write should be able to pass any one copy.
2. What do relays, speculative reads, hedges, benching, the period, the gap between packets and a proxy's `io-` threads each gain or cost? They take turns in one cluster.
3. Where does the CPU of a proxy, a node and the leader go at this load?

## The run

It ran 61458d70 with [switches](wide-switches.patch) that follow the wall clock, and the seed 52291. Ten settings took turns of 6 s, five times over, and the first
second of a turn is left out. The cluster was held for 16 minutes, and cost 91 core-hours. No request was refused, and no answer was wrong in 6.5 million.

**The hosts were very crowded.** They withheld 19% of the storage machines' time, and 56% on the worst. The floor's p99 was 144 ms before loading and 87 at the end.

Two mistakes limit what the run can say.

- It was to begin with a minute of the product as it is. The switches' file reached the servers before that minute, so there is none.
- The cycle had a fixed order and took exactly a minute, so anything on the hosts that recurs each minute falls on the same settings. Stolen time does follow the turns.
  That may also be our own machines crowding each other. Shuffle the order next time. Compare a row with its neighbours, and treat under 15% as noise.

Each figure is the median turn's median second. All but the first and sixth rows forbid relays.

| Setting, in the cycle's order | Traversals' p50, p99, ms | Writes' p50, p99 | Stolen from nodes, % | Cores of proxies and nodes | Their packets a traversal |
|---|---|---|---|---|---|
| As it is | 28, 103 | 42, 126 | 18 | 37.6 | 28.8 |
| No speculative reads (four turns) | 41, 144 | 51, 134 | 18 | 36.0 | 28.3 |
| Each loop has its own connections | 32, 138 | 63, 166 | 22 | 39.8 | 32.4 |
| A hedge's margin is 25 ms | 39, 119 | 63, 176 | 23 | 36.1 | 28.1 |
| Nothing else | 32, 128 | 56, 159 | 22 | 38.6 | 27.9 |
| Always through relays | 39, 111 | 58, 155 | 19 | 41.2 | 31.1 |
| A period of 1.2 ms | 22, 108 | 41, 124 | 19 | 42.6 | 30.0 |
| No hedges | 26, 104 | 42, 115 | 17 | 35.5 | 28.5 |
| No benching | 25, 97 | 43, 134 | 16 | 36.1 | 29.1 |
| Own connections, 1.2 ms, no gap, and a margin of 25 ms | 22, 88 | 41, 134 | 16 | 40.6 | 33.3 |

## The answers

1. **50 ms did not hold, and could not.** Over the four minutes with all settings mixed, the p99s were 135 and 184 ms. The product's own turns gave 98 and 136, which is 1.1 and 1.6
   times the lower floor. Slow writes spent 14 to 16% of their time reaching the primary, and 17 to 20% on the slower backup. The commit took 22 to 33%.
   [That is not enough](any-two.md) to change the replication.
2. | Mechanism | Verdict |
   |---|---|
   | Relays | **Deleted.** They add 7 ms or more to the median, a tenth to the packets and 7% to the CPU. They moved a quarter of the proxies' packets to the nodes, and did nothing for the p99 that was not noise. They [lost with 36 proxies](wide-tail.md) too, and won only with 12 whose networks were full, where more proxies did better |
   | Speculative reads | Kept. They save a round trip, about 10 ms of the median here |
   | `io-` threads | Kept. Without them there are a seventh more packets, and no less latency |
   | A shorter period | Not taken. It takes 6 ms off the median, nothing off the p99, and costs an eighth more CPU |
   | Hedges | Kept, though the usual second is no better for them. Without them one turn in five had a p99 of 224 ms |
   | Benching | It happened about once a second. Without it the usual second was a little better, and one turn had writes at 344 ms. It is needed, but less often |

   Slow traversals spent 61% of their time in trips, and 12% in their proxy's stalls. Their median was the floor's. So on such hosts little is left that the product controls.
3. A traversal cost 1,230 µs on the nodes, 740 on the proxies, 100 in the blob service and 64 in the directory. Sending to sockets was 18% of a core loop, and receiving 8%. The nodes took
   520 MB a second from the bucket, of which cold reads were 87. The optimizing compiler was still busy 75 s into the load, with a fifth of the samples in both roles.

The relays' code is in [a patch](relays.patch). The simulator's 192 nodes with dear packets stay within their limit without it.

## The same shape again, with no switch on

1. Does the wide shape hold for a whole minute, with [the shorter commit](commit-time.md) and [less benching](crowded-hosts.md)? Neither has run between machines.
2. What do [packed loops](active-loops.md#on-crowded-hosts) save? They take turns with the earlier rule, in a shuffled order.

A new cluster ran 7f7679cc with the seed 83347, for 15 minutes and 81 core-hours. **Its hosts were quieter, so the latencies do not show the code's gain.** They withheld 8 to 10% of
the storage machines' time, and 58% on the worst. The floor's p99 was 36 ms before loading, and 55 at the end. No request was refused, and no answer was wrong in 5.0 million.

| Run at 19,200 a second | Traversals' p50, p99, ms | Writes' p99 | CPU a traversal: nodes, proxies, µs | Index builds: mean, longest, s |
|---|---|---|---|---|
| The first minute | 16, 63 | 97 | 1,100, 550 | 17, 27 |
| The second | 17, 64 | 106 | 1,050, 550 | 21, 26 |
| 96 s in turns | 21, 89 | 113 | | 24, 30 |

1. **No.** Traversals took 1.8 times the first floor and 1.2 times the last, and writes 2.7 to 2.9 and 1.8 to 1.9. Every run also failed the rule that an index is built each 20 s.

   | Slow traversals | % of their time | Slow writes | % |
   |---|---|---|---|
   | Trips | 40 to 46 | The slower backup | 35 to 37 |
   | Reads from the bucket | 22 to 24 | The trip to the primary | 15 to 16 |
   | The proxy's stalls | 10 to 12 | The commit | 12 to 17 |
   | Hedges | 6 to 7 | The primary's sync | 11 to 12 |

   The log had 30 lines about benching, against 363. The leader was replaced once while the graph was loaded, and once under load, for taking 73 ms.
2. The proxies took 10.4 cores with packed loops (9.9 to 11.1 in eight turns), and 11.7 without (11.3 to 13.7). That is 11% less. The p99s were 88 and 92 ms, which is no difference.

**Index builds took twice as long as in the first cluster,** where they had taken 10 to 12 s on worse hosts. That may be a regression, and it was not traced. On four nodes they have not slowed. There are two suspects:

- A build ends with its slowest primary. The node that lost 58% of its time used to be benched often, and now leads for longer. That would also explain the slower backup's share.
- [The disk cache](warmth-by-reads.md) now admits by heat, and standbys fill their spare room. The nodes took 600 to 630 MB a second from the bucket, against 480 to 520.

The cold stream is in the proxies' figures for slow traversals, and is a larger part of them now that fewer are slow. So the bucket's share does not show that warm traversals miss more.

## The same shape with a lighter leader

[The 96 machines](two-billion.md#the-same-test-with-todays-code) led to three changes that only many machines can confirm. This shape is the smallest that has them all, at a quarter of the cost.

1. Do index builds end within 20 s again, now that [a job's own file no longer waits behind the disk cache's fill](cheap-background-work.md)?
2. What do [fewer packets at the leader](leader-packets.md) do to the commit, and does the shape hold?
3. When a zone is cut off and returns, are healthy nodes still benched?

One cluster ran 68053c03 with the seed 27763, for 14 minutes and 82 core-hours. The hosts withheld 13 to 18% of the storage machines' time, twice as much as in the runs above, so **the latencies cannot be compared with those.**
The floor's p99 was 627 ms before loading, which we cannot explain and do not use, and 64 at the end. No answer was wrong in 4.4 million.

| Run at 19,200 a second | Traversals' p50, p99, ms | Writes' p99 | Refused | CPU a traversal: nodes, proxies, µs | Index builds: mean, longest, s | The busiest member's packets a second |
|---|---|---|---|---|---|---|
| The first minute | 28, 103 | 170 | 0 | 1,280, 520 | 11, 15 | 5,000 |
| The second | 25, 95 | 132 | 0 | 1,230, 500 | 10, 11 | 5,700 |
| 70 s, with the leader's zone cut off for 35 | 32, 3,424 | 3,342 | 1,109 | 1,120, 520 | 13, 24 | 4,500 |

1. **Yes.** They took 10 to 11 s, where they had taken 17 to 21, and on worse hosts.
2. The leader sends under a third of its earlier 18,000 packets. **The shape does not hold:** traversals took 1.5 to 1.6 times the floor, and writes 2.1 to 2.7. A slow write spent 16 to 17 ms in the commit, against 9 before. The hosts were worse and commits now
   leave less often, and this run cannot tell those apart. With 24 proxies the leader was not full, so it may pay the price here without the gain. Let the two rules take turns in one cluster. The lead passed five times for stolen time, three of
   them before any load, and each took under 50 ms. A leader needs more time than a follower, so its host may always look worse.
3. **No.** Only one node of the returning zone was benched, and that second's p99s were 158 and 216 ms.

**But the cut itself stopped everything for 3.5 s,** since this time the leader was in the zone. One follower stood for election within half a second, but its log was 13 entries shorter than the other's. That other one had given up the lead 2.5 minutes earlier for its stolen
time, and stood only after 3.5 s. The likely cause is P10d, by which a member that is short of cores gives the leader 2 s. That was read from the logs and not reproduced, and we do not know whether the earlier code would have done the same. A follower
that refuses a candidate only for its shorter log knows that the leader is doubted, and could stand itself.

## The same shape on the release's code

The stop at the leader's zone [has a cure](slow-leader.md), as have [three waits after a zone's loss](lost-zone.md) and [the needless changes of leader](leader-packets.md). All were shown only in the simulator or on one machine, which has no
followers on crowded hosts.

1. How long do requests stop when the leader's zone is cut off, and is any refused?
2. Does the lead still pass without need, and does the shape hold?

One cluster ran 2c115e9b with the seed 58169, for 14 minutes and 78 core-hours. The hosts withheld 7 to 10% of the storage machines' time, and 40% on the worst. The floor's p99 was 46 ms before loading and 85 at the end. By the first, the limits are
60 ms for traversals and 74 for writes. No answer was wrong in 5.0 million.

| Run at 19,200 a second | Traversals' p50, p99, ms | Writes' p99 | Refused | CPU a traversal: nodes, proxies, µs | Index builds: mean, longest, s |
|---|---|---|---|---|---|
| The first minute | 16, 54 | 102 | 0 | 1,150, 500 | 9, 14 |
| The second | 16, 91 | 116 | 0 | 1,130, 490 | 8, 10 |
| 90 s, with the leader's zone cut off for 35 | 17, 80 | 119 | 1 read | 1,070, 500 | 11, 22 |

1. **Nothing stopped.** The worst second's p99s were 299 and 326 ms, and four seconds were over twice the traversals' limit. The slowest read took 2.5 s, and one was refused. This does not prove T15, though. The cut takes about a second to reach all machines, and a
   follower replaced the leader within that second, for answering late. The old leader still heard of it.
2. **The lead still passes, and the shape does not hold.** It passed five times for stolen time, all before the first measured minute, each time to a host with under half the share. Followers stood four more times against a leader that took 25 to 71 ms to answer, three of them under
   load. In two of those the lead changed hands twice within 50 ms. So a fair comparison of hosts did not make elections rare on these members. Slow writes spent 24 to 33% of their time on the slower backup, 19 to 31% in the commit, and 12 to 13% reaching the primary.
   With traversals within their limit in the first minute, that minute does meet [the condition for writes that pass a copy](any-two.md). The second does not, nor do the 96 machines.
