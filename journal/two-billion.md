# Two billion vertices on 96 machines

Only [release 0.1.0](large-graph.md#the-run-on-release-010) has run this graph. It takes 717 GB, so no single machine of ours can hold it.

## The questions

1. Do today's formats, the archive and the directory work with 16,384 partitions and a hub of 50 million edges?
2. At which rate does `churn` hold 50 ms, and what happens at 38,400 a second?
3. Does an index over 1.25 billion accounts get built to the end under load?
4. What do clients see when over 500 partitions go cold at once, when a machine is lost, and when a zone is?
5. Is every answer right, and does the audit pass afterwards?

## The runs

Two clusters ran c5dd9436, with 96 storage machines of 2 cores and 42 blob machines. Loading 743 GB took 240 and 274 s. The first had 36 proxies, and its
floor's p99 was 28 ms at 19,200 a second. The second had 24, and a floor of 54 ms at 9,600. All are single runs with `--least-busy`. No answer was wrong.

| Cluster | Offered | Seconds | p99 of traversals, writes, ms | Refused | Index build, s |
|---|---|---|---|---|---|
| First | 9,600 | 120 | 737, 1,262 | 0 | 65 |
| Second | 9,600 | 60 | 709, 1,188 | 0 | 78 |
| With the directory's fix in fda0c9fa | 9,600 | 60 | 1,409, 1,958 | 474 | 66 |
| The same | 38,400 | 60 | 4,391, 4,424 | 0 | 118 |
| With 5fb3d0b6's too, 94 nodes, and faults | 9,600 | 200 | 586, 1,004 | 799 | 99 |

The faults were four nodes restarting with empty caches, a machine destroyed, and a zone's nodes and member cut off for 35 s. All refusals came 12 to 14 s
after the first. The zone's loss gave six seconds with a p99 near 1 s. Two machines had vanished earlier, for an unknown reason. The audit found nothing wrong in
22.6 billion edges and 1.25 billion index entries. Its first lookup matched after 120 s; the second was refused, and the rest were not seen.

## What gave out

The leader was replaced about every 20 s under load. I guessed at the list of newest objects in each update, and was wrong. After loading, 72% of the members' loops
went on walking all who wait for upload barriers. Under load, 21% went on finding a late node's duties, and 6% on matching reported objects by pairs. The first and
last walks are gone. The second still took 12% while nodes restarted. **The elections went on, and no gain in latency was shown.**

Do not profile a member with Flight Recorder: JRaft takes its signal, and dumps metrics instead. One such run is left out above (594, 1,172 ms).

## The same test with today's code

[Half of it](half-cause.md) no longer collapses. The whole has twice the peers for every process, twice the heartbeats and commits for the leader, and the
hub of 50 million edges. It has not been run since, and no smaller cluster has these. The storage machines now have 4 cores, and there are 48 proxies.

1. Does 38,400 a second hold for five minutes, with no election and no refusal? If not, which stage and which role give out?
2. What changes when 2% of the partitions move and an index is built, and when four nodes come back with empty caches?
3. What do clients see when a machine is lost, and then another zone? Does the audit pass afterwards?
4. Where does each role's CPU go, and the bucket's bandwidth?

### The runs

One cluster ran c75791d6 with the seed 48611, `--least-busy`, 4,096 connections and six generators. It was held for 34 minutes, and cost 411 core-hours. The hosts withheld 10 to 12% of the
storage machines' time, and 44% on the worst. The floor's p99 was 67 ms before loading and 114 at the end. We go by the first, so the limits are 87 ms for traversals and 107 for writes.
No answer was wrong in 23.7 million.

| At 38,400 a second | Seconds | Traversals' p50, p99, ms | Writes' p50, p99 | Refused | Elections | CPU, µs: nodes, proxies, blobs, directory |
|---|---|---|---|---|---|---|
| `recent` | 300 | 23, 79 | 43, 142 | 0 | 1 | 1,041, 587, 46, 33 |
| `churn`, with the faults below | 270 | 29, 220 | 58, 322 | 8 | 2 | 1,477, 611, 223, 33 |

| Part of the second run | Seconds | The median second's p99: traversals, writes | The worst second's | Seconds over twice the limit |
|---|---|---|---|---|
| Moves and builds alone | 0 to 70 | 94, 161 | 223, 465 | 2, 18 |
| Four nodes of one zone are killed, and start with empty caches: about 680 primaries | 70 to 135 | 81, 143 | 281, 381 | 1, 9 |
| A machine of the second zone is lost | 135 to 200 | 104, 202 | 363, 455 | 6, 29 |
| The third zone and its member are cut off | 200 to 235 | 93, 138 | 1,057, 2,196 | 7, 9 |
| That zone returns | 235 to 270 | 93, 135 | 721, 1,036 | 8, 4 |

Nine machines were profiled for 20 s in each run, which is in these figures.

### The answers

1. **50 ms did not hold. Traversals were within the limit for such hosts, at 1.2 times the floor, and writes were not, at 2.1.** The commit was 38% of slow writes' time, and 48% in `churn`.
   The leader's machine is the busiest of all. It sends 20,000 to 25,000 packets a second, four times a node's. Writes' *median* follows what its host withholds:

   | Withheld from the leader, in 12 s of the two runs | Its packets a second | Its loop's stalls, ms a second | Writes' p50 |
   |---|---|---|---|
   | 1 to 4% | 19,000 to 25,000 | 14 to 160 | 35 to 60, mostly under 40 |
   | 26 to 34% | 13,000 to 15,000 | 210 to 370 | 59 to 88 |
   | 42 to 48% | 9,500 to 11,700 | 430 to 560 | 95 to 115 |

   A leader that was slow for a minute stayed, since its followers had learnt to expect that. Waits for the primary and the slower backup were 31% of slow writes' time, so [writes that pass a copy](any-two.md) are not the next step.
2. Moves and builds cost 37% more CPU, and took 2.65 GB a second from the bucket, which is 60% of its cap. That is about 35 MB for each of 62 moves a second. Five indexes were built, in 73 s on average. The longest took 132 s, which is over the 120
   allowed. The cold restart refused nothing, and hardly shows. It had caused all 799 refusals before.
3. The machine's loss refused nothing, and held writes for half a second. Its part of the table is mostly the leader's host. The zone's loss refused 8 reads, and gave seven bad seconds, so that target is missed. Two faults showed:
   - **When the zone returned, 47 healthy nodes of the other two were benched.** Its nodes' links came back one by one, and each node reported the others as silent for 35 s. A node that was suspected now times its peers afresh (P10g).
     `LostZoneTest` showed it at two of three seeds. Ignoring such reports at the leader was the other way, but the node already had the state for a peer that has never answered.
   - **A few writes waited for up to 14 s,** about as many as one partition gets. Their primary had no backup that answered. They ended 1.3 s after a node that had been benched before the cut was let back, and also 15 s after the cut.
     Twenty-two simulated runs with a benched node, a dead one and moves did not show it. The log of slow requests does not name the partition, which would have settled it.

   The audit read 750 GB in 264 s, over half of it for the last partitions, and found nothing wrong. Its first lookup of 1.25 million cold accounts matched, after 78 s. I ended it there, so the other lookups were not made.
4. A node's core loop is 75% of its CPU in `recent`, and reading the graph is under a tenth of that. The rest is mostly sockets, polling and waking. In `churn` the blob client's thread takes a third as much as the core loop.

### Does a leader with fewer packets help on real machines?

The simulator's cure for the leader rests on its model of dear packets. Only tunnelled machines have the real ones. Three members and eight machines of stand-ins are enough to ask how long
versions and commits wait, before and after, on a quiet leader and on one whose cores are taken.

## The same test with a lighter leader

Since that run [the leader sends a third of the packets, and leaves a crowded host](leader-packets.md), index builds are shorter, and a returning zone benches nobody. With 24 proxies the leader was never full, so
the wide shape could show only the price of that. Only 48 proxies on tunnelled machines fill it.

1. Do writes now hold for five minutes, and what is the commit's share of the slow ones?
2. Does the index over all accounts end within 120 s?
3. Do the refusals and the writes that waited 14 s come back when a zone is cut off? The nodes' states are sampled this time.

### The runs

One cluster ran beb79eaf with the seed 63559, in the same shape and with the same faults. It was held for 38 minutes, and cost 468 core-hours. The hosts withheld 11 to 13% of the storage machines' time, and 53% on
the worst. The floor's p99 was 85 ms before loading and 125 at the end. We go by the first, so the limits are 110 ms for traversals and 135 for writes. No answer was wrong in 23.7 million, and **no request was refused.**

| At 38,400 a second | Seconds | Traversals' p50, p99, ms | Writes' p50, p99 | Elections | CPU, µs: nodes, proxies, blobs, directory |
|---|---|---|---|---|---|
| `recent` | 300 | 24, 101 | 46, 154 | 0 | 1,006, 496, 31, 32 |
| `churn`, with the faults | 270 | 27, 136 | 53, 270 | 0 | 1,642, 551, 276, 36 |

| Part | Seconds | The median second's p99: traversals, writes | The worst second's | Seconds over twice the limit |
|---|---|---|---|---|
| `recent` | 300 | 84, 136 | 291, 508 | 3, 6 |
| Moves and builds alone | 0 to 70 | 90, 177 | 216, 457 | 0, 7 |
| Four nodes start with empty caches | 70 to 135 | 88, 171 | 124, 375 | 0, 5 |
| A machine is lost | 135 to 200 | 92, 168 | 1,036, 1,081 | 7, 13 |
| The third zone and its member are cut off | 200 to 235 | 99, 148 | 1,032, 2,245 | 4, 8 |
| That zone returns | 235 to 270 | 96, 186 | 338, 668 | 2, 8 |

### The answers

1. **No. Traversals were within the limit, at 1.2 times the floor, and writes were not, at 1.8.** They had been at 2.1, but the floor was higher this time, and in milliseconds both p99s are worse than before. The leader sent 7,900 packets a
   second, where it had sent over 20,000, and its host withheld 16% at most. So this run did not meet the crowded leader that the change is for. The commit was still 32% of slow writes' time, 23 ms each, the slower backup 22%, and the trip
   to the primary 12%. Waits for copies were thus 34%, which is still under [the 40% that would justify passing one](any-two.md). The lead passed three times for stolen time while the caches filled, and never under load.
2. **Yes.** 24 indexes were built, in 17 s on average and 26 at most. They had taken 73 and 132. Five times as many builds are probably why the nodes' CPU rose in `churn`.
3. **No, but the target of two bad seconds is missed.** The slowest write took 3.2 s. The machine's loss itself cost little. The five bad seconds came 5 s later, when two proxies' hosts took two cores from each. The zone's loss gave four
   bad seconds in a row, [whose causes were traced](lost-zone.md).

The audit read 750 GB in 258 s, and found nothing wrong in 22.6 billion edges and 1.25 billion index entries. Its first lookup matched, after 188 s. I ended it there again, so the other lookups were not made.
