# Healthy machines stall too

## The problem

On [96 shared machines](first-paced-wide-run.md), with no fault injected, 83 nodes were benched 414 times in 16 minutes, and links were parted 392
times. Half of the benchings were over within 0.71 s, of which 0.5 is the shortest hold. So the stall had ended about when the remedy began. Four
lasted for over a minute, after which a node is emptied. The leader was replaced seven times for delays of 24 to 46 ms or more.
[With benching off](wide-tail.md), blob requests fell from 1,500 to 3,400 a second to 100.

[An earlier entry](benching.md#needless-benchings) had found needless benchings harmless. But there is a cost where the disk cache is smaller than the
node's data. A stand-in told its store that it now served the partition, and the store began to download all of its old segments.

The old rules had two states: act after 25 ms, or, if a quarter of the nodes had lapsed in 20 s, after 2 s. These machines lay between the two.

## The noise

`keystone simulate --noise NODES` withholds 5 to 12% of every machine's time, and half of one storage node's in 48. Stalls have a Pareto
distribution, from 2 ms (3 on the crowded ones) to 400, with a shape of 2.3. I chose that by hand, to give the real rate of benchings. Unhedged
traversals then have a p99 of 52 ms, where the real echo had 42, but a p50 of 7 where it had 14. Real timers were later measured as less late than
these, at 4 ms for the p99. The model has no queue in a machine's network, and a cold cache costs nothing in it.

## The rule

A stall and a fault look alike at first, so this is the problem of when to stop renting and buy. The leader knows how long the recent lapses of all
nodes lasted. It takes the wait that would have cost least over those and one lasting fault. [slow-peers.md](../docs/protocol/slow-peers.md#patience) has the
numbers. A quiet cluster has no lapses, and acts at once. So does one whose stalls all cost more than a benching. The followers judge the leader by the same function.

It replaced the rule of widespread lapses, and the weights and noise by which a node had to stand out.

| Seed 1, 30 s after 10 s of noise | Benchings | New primaries | Moves | Elections | p99: traversals, writes | Writes' worst second |
|---|---|---|---|---|---|---|
| 96 nodes, before | 31 | 488 | 51 | 0 | 27, 41 | 59 |
| The first version: a benching costs 300 ms, and a fault weighs 4 | 1 | 16 | 0 | 0 | 27, 44 | 190 |
| As built | 1 | 16 | 0 | 0 | 27, 42 | 76 |
| 12 nodes, before | 6 | 91 | 0 | 1 | 24, 38 | 72 |
| The first version | 1 | 21 | 0 | 0 | 26, 44 | 192 |
| As built | 1 | 16 | 0 | 0 | 25, 44 | 122 |

**Patience costs the writes something,** and the simulator shows only that side, since benching is free there. A real fault in a noisy cluster also waits
out the patience. The first version had no change but the rule, so the fall in benchings and moves is the rule's alone.

What went wrong on the way:

- With a weight of 10, `BusyCoresTest` had a node out in 31 turns of 60. Its lapses average 200 ms, so at a cost of 300 it took nearly 40 of them to
  outweigh one fault. I first blamed complaints that waited for the next heartbeat, and mended that, which changed nothing there. The cost is now 500 ms.
  It is a judgement, and was not measured.
- At that cost and a weight of 12, a stuttering node among 12 noisy ones gave a second of 107 ms. One node of 12 holds up half of all writes, and one of
  96 a sixteenth, so the weight is now divided by the number of nodes.
- A lower bar for a habit, a 48th of the time in place of an eighth, changed nothing in two seeds. A node that loses half of its time in short stalls is
  seldom 25 ms late, so it is not benched.

With no noise, and a stall of 0.2 to 1 s in two minutes on each node, writes' p99 was 10.6 ms on 12 nodes, 9.8 on 96 and 10.7 on 300. Each is one run of
15 s, at three writes a second for each node, so the first has a single stall.

## Slow proxies

[The tail on real machines](wide-tail.md) was made by a few proxies on crowded hosts. They are never late, only steadily slow, and cannot know that
by themselves. So ticks report their round trips, and the leader compares them (P17).

| Option | Why, or why not |
|---|---|
| Leave it to drivers, which choose the least busy | A proxy that is three times as slow still gets a third of its share. With one in twelve so, that is 3% of the requests, and still the p99 |
| Close its connections | Errors for clients |
| List it only as a router, as for a planned stop | Built. Nothing is logged, so a new leader takes 3.5 s to find it again |

With six real proxies on one busy machine, one was made 60 ms late at second 2. The slowest traversal of each second took 266 to 344 ms in seconds 2 to 4,
and at most 96 from second 7 on. That is one run, with `--least-busy`. The generator's default ignores routing tables.

## Two nodes of eight

When two stood still for 60 ms in every 80, writes stayed slow for up to five seconds in the worst of three seeds. These were added in turn.

| Change | That seed's last second with a slow p99 |
|---|---|
| None | The fifth |
| Moves for a set with a benched member ignore the balancer's pace | Still the last of a run of four. Another seed went from the third to the second |
| So do its joins, and a node's lapses add up towards a second place on the bench | The third |
| Complaints of one node no longer hold back those of another | The second or third |
| The leader asks for second opinions again, every 150 ms | The first, as in three other seeds |

The second node had had one witness for 1.9 s, since its other peers were asked only once.

## Hedges: two designs that were not taken

| 48 noisy nodes, two seeds | Traversals' p99, ms | Hedges |
|---|---|---|
| None | 53, 52 | |
| After twice the median plus 6 ms, as built | 32, 25 | 0.5% |
| After the median plus 6 ms | 28, 24 | 0.9% |
| After [the longer of twice the median and 6 ms](earlier-hedges.patch) | 28, 21 | 1.8% |

Earlier hedges gain 4 ms where a hedge is free. On real machines, [more hedges lost](wide-tail.md), so the rule stays.

On full cores, each vertex that goes round a late node is a read of a standby's disk. [Charging those to the hedge budget](cold-hedge-budget.patch) cut
what a scripted standby was asked during a stall of 40 ms from 5,558 keys to 2,936. But the slowest read took 37 ms in place of 14. Whether it raises
a real cluster's peak was not measured, so it was left out.

## Can a write pass a stalled backup?

Not cheaply. This was reasoned, and not built. A prepare could be done on two copies if its decision named the third, and readers avoided that copy until
the decision was finished. But a speculative read (T7) relies on every acknowledged write being on every in-sync copy before it knows any decision. So do
P4 and P7 when they choose a primary. Taking the copy out by a new epoch is the safe form of the same thing, and that is P10b.

## Left

- A storage node that is steadily slow keeps its leads. `Laggards` could find it as it finds proxies, but handing them over downloads old data.
- A restarted node is given reads once its caches are warm, though its code is not yet compiled.
- A node that has been emptied for slowness looks well, and is filled again.
- The rules for busy cores (P10d) and for silence are still separate from `Judge`.
