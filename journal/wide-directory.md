# The directory at 1,000 nodes and 200 proxies

The aim was 300,000 writes a second with the leader's loop under half a core. It now takes 0.42 to 0.44. Its packets and bytes were not cured.

## The benchmark had stopped telling the truth

`bench directory` said that the leader needed 1.4 cores in all. But its stand-ins were older than P7, and sent no log positions. The leader's
classes, run alone, needed 2.2 to 2.7 cores on the one loop. The stand-ins now send six positions with a commit and six when it is finished,
finish 2 to 22 ms later and out of order, and report newest objects, loads and offers to lead. The benchmark prints the loop's own CPU.

With those stand-ins the old leader committed nothing, even at a quarter of the load.

## The roofline

| A second | Count | At least | Cores |
|---|---|---|---|
| Positions: twelve for a write | 3.6 million | 2 ns, to raise a slot | 0.01 |
| Ticks, at one in 4 ms for each lane | 100,000 | 0.5 µs | 0.05 |
| Batches of commits, applied and finished | 50,000 | 0.5 µs | 0.03 |
| Heartbeats | 10,000 | 1 µs | 0.01 |

The costs are estimates, and make about a tenth of a core. Each proxy must also hear of each batch, in about 7 bytes, which makes 70 MB a second.

## What each change gave

Single runs, with all processes on 12 cores of a 32-core virtual machine whose other cores were overloaded. The members' folders were in memory,
unless a row says otherwise. There were 1,000 nodes and 4,096 partitions. Each row includes those above it.

A quarter of the load (50 proxies, 75,000 writes a second), after only 12 s of warm-up, so the compilers had not finished:

| | The leader's loop | Ticks answered | MB from the leader | A commit's tick: p50, p99 |
|---|---|---|---|---|
| Before | No commit got through | 839 | | |
| One note of positions a round, from hash maps | 0.76 | 23,800 | 18.1 | 3.6, 41 ms |
| An entry's decisions encoded once | 0.64 | 31,800 | 10.6 | 1.8, 11 ms |
| Positions in columns and arrays | 0.53 | 31,800 | 10.2 | 1.5, 7 ms |

The whole load. The first three rows had a profiler attached, and their folders on a shared disk:

| | The leader's loop | Ticks answered | MB from the leader | A commit's tick: p50, p99 |
|---|---|---|---|---|
| The first two changes above | 0.73. Reading ticks was 26% of that, and noting positions 32% | Not measured | | |
| Positions in columns | 0.71. Reading fell to 8%, and noting was 39% | Not measured | | |
| And in arrays, with lighter stand-ins | 0.52. Noting was 19% | 46,000 | 118 | 9.4, 58 ms |
| The same, in memory | 0.44 | 41,000 | 88 | 13, 122 ms |
| [Paced loops](pacing.md) | 0.62 | 101,000 | 229 | 3.4, 15 ms |
| Ticks decoded on the sockets' loops, sessions in a hash map, and a difference of sets that stops early | **0.42** | 114,000 | 202 | 4.8, 12 ms |
| The same with 16,384 partitions | **0.44** | 86,000 | 186 | 5.7, 23 ms |

The 0.44 before pacing is no success. The stand-ins' own threads were full, so they sent a third of the ticks that real proxies would. The three
changes of the last step were measured only together. In the profile before them they were 11%, 4% and 9% of the loop.

In the last two rows the leader took 1.5 and 1.4 cores in all, and each follower 0.6 to 0.9. When the leader was killed under that load, the longest
tick took 0.97 s, and nothing was aborted. Stand-ins share their loops, which lengthens their period towards its bound of 4 ms. A proxy with cheap packets
has a shorter one, and ticks more often.

```sh
KEYSTONE_JAVA_OPTIONS='-Xms14g -Xmx14g -Xmn4g -XX:+UseParallelGC -XX:+AlwaysTenure -Djava.io.tmpdir=/dev/shm' ./keystone bench directory \
  --nodes 1000 --proxies 200 --reads 400000 --writes 300000 --threads 7 --warmup 35 --seconds 10 --kill-leader --member-options='-Xmx1g -Xmn256m'
```

### Positions

I expected a primitive hash map to be as good as an array, and to spare a second table for replaced processes. It was a third of the loop. The count was
the surprise: a tick repeats all that is unanswered, so a leader that is behind hears each position several times, and a late tick goes to every member
too. Falling behind thus made more work.

The array is by incarnation and not by node, since a position names only its incarnation. It takes eight bytes for each start of a storage process, for
ever: 4 MB after 1,000 nodes have restarted weekly for ten years.

The leader compares with what has been *applied*, and not with what it has proposed. An entry may fail while a later one succeeds, and that later one must
not lack a position on which its commits rely. The bytes of entries and snapshots are as they were.

### Decisions

Each reply used to filter and encode the unfinished decisions, and its proxy copied and sorted all that it held. Now an entry's decisions are a *run* of
bytes, which all replies share. A proxy keeps a list of runs, and drops those before the oldest unfinished version. A lookup searches each run, newest
first.

One stuck decision, such as a dead proxy's, would hold every later run. So a proxy that holds four times as many batches as are unfinished is sent the
unfinished ones afresh. The old factor was two, but a healthy proxy now holds about that many: all since the slowest outcome, against the mean one.

## Thresholds that were counts

Six lapses in 20 s meant that the whole cluster was short of cores, and stopped benching. Among 96 nodes that is an ordinary day. A quarter of the live nodes
must now have had one too. Counting *only* distinct nodes would have turned the rule off in a cluster of under six. In `WideStallsTest` each node stalls for
0.6 s in two minutes:

| Writes' p99, simulated | 12 nodes | 96 nodes |
|---|---|---|
| Before | 5.8 ms | 205 ms |
| After, in a run of 15 s in place of 20 | 5.9 ms | 7.1 ms |

Two benched nodes likewise made a zone a failing one, in which one complaint is enough. That is now one in eight of the zone. Neither was run at 300 nodes.

## An election moved partitions

A new leader has no weights. It saw that a node with one hot partition held few, and gave it more. Its heats then crept up from zero, by a tenth with each
report, and it moved them away again. It now evens out no load for 8 s, and averages its first ten reports. A simulated election shows both the fault and
the cure. That this was also the cause of the 40 moves after elections on 96 machines is a guess. Logging the weights would need no wait, but would
put 5,000 reports a second in the log.

## Left

- **Packets.** Each proxy still talks to the leader itself, with 430 to 570 ticks a second, and each node sends ten heartbeats. Packets were not counted. A
  network that gives out at 15,000 a second therefore cannot carry this cluster. Followers that gather ticks would divide that by only three. It would
  take groups of proxies, and of nodes, which were not built.
- **Bytes** are nearly three times the roofline. A reply starts at the version that its tick had heard, so both lanes, and ticks that overlap, probably bring the same
  runs. The leader could start from what it has sent, if a proxy asked again after a gap.
- **Repeated positions** could be skipped by the number of the tick that first carried them.
- The leader's checks walk all nodes 20 times a second, for about 0.05 cores.
- The directory's cost at low rates was not touched.
