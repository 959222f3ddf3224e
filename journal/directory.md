# The directory: ticks, decisions and a thousand nodes

Figures are from `keystone bench directory`, which runs three real members against stand-in nodes and proxies, unless they are said to have
come with the design. Those of release 0.1.0 are [at the end](#measurements-of-release-010).

[wide-directory.md](wide-directory.md) has the later work on 1,000 nodes. The figures here predate log positions, which its stand-ins now send.

## A reply carries every unfinished decision

The design had each proxy follow the log, keep a table of decisions, and forget one only when its oldest snapshot had passed the entry that
finished it. That needs history on the leader for proxies that fall behind, a table shared between the proxy's threads, and a rule whose
breach gives a wrong answer.

But a reader at R needs only the transactions that were committed and *not yet finished* at R. A finished one has reached every in-sync
copy, so no replica lists it as pending. That set is only what is in flight. It stays small when a partition stalls, too, since new writes
to it never get as far as a commit. So each reply carries the whole set, as ranges, encoded once a round. A query holds the immutable set
of its own version, and the garbage collector is the forgetting rule. A snapshot even stays right after its session has expired.

The price is that a decision is sent two or three times. At 100 proxies and 300,000 commits a second the leader sends 60 MB/s, about 1.7 KB
a tick. That grows with the square of the cluster, and would be the first thing to change beyond it. The incremental form was [built later](width.md#what-would-have-broken-at-192-nodes).

The same set answers commits: an id that was in the tick and is not in the set was refused. So there is no list of outcomes to keep.

## Pacing ticks

The probe that came with the design found 1,000 appends and 2,000 reads a second to cost JRaft 2.4 cores, of the 8 that the whole cluster
has. A tick costs the same however full it is, so a proxy keeps one in flight and leaves a gap. Pacing sits in the proxy, not the leader: a
tick that the leader holds back serves nobody who arrives meanwhile.

At first there was one series of ticks, with 0.3 ms of gap for each caller that had shared the last. A longer gap gathers more callers, so
above 3,300 a second that rule ran straight to its cap of 2.5 ms. And since nearly every tick held a commit, every query waited for three
fsyncs. A traversal's median was 4 ms.

A reader needs only to know that the leader still leads. So versions now have a lane of their own, and the gap follows a smoothed rate. The
leader does not use JRaft's read index, which asks every follower and crosses its threads. It asks one follower for its term, from loop to
loop, and the others if that one is 1 to 2 ms late. JRaft stores a term before it votes in it, which is all that the proof needs.

`fraud` at size 0.5 and 7,000 a second, servers on 6 cores of one VM, one run each:

| Ticks | Gap for versions | Traversals' p50, p99 | Directory's cores | CPU a traversal |
|---|---|---|---|---|
| One lane | 2.5 ms | 4.0, 10.0 ms | 0.70 | 497 µs |
| Two lanes | 1.5 ms | 2.3, 7.1 ms | 0.74 | 520 µs |
| Two lanes (chosen) | 0.5 ms | 1.4, 5.4 ms | 0.74 | 537 µs |
| Two lanes | 0.12 ms | 2.1, 9.2 ms | 1.01 | 632 µs |

The shortest gap is slower: queries leave in smaller waves, and everything after the tick batches worse.

Ticks became quicker, but the directory did not become cheaper. By thread, a version costs the three members about 0.17 ms and an entry
1.5 ms, nearly all of it in a dozen wake-ups and three fsyncs, at some 40 µs a wake-up on these VMs. Considered and not built:

| Option | Why not |
|---|---|
| Our own Raft on the loop, with four wake-ups an entry | It might save 0.3 cores, for owning elections and log repair |
| The proxy asks the leader and a follower at once, saving a round trip | Worth about 0.1 ms on one machine and 1 ms between them. It puts Raft's terms in the proxy. It was [built later](slow-leader.md) |
| A leader lease | It trusts clocks |

JRaft's transport, log storage and timers are replaced through its own extension points. That removed RocksDB, Hessian and a second Netty.
Appends and their responses run on the member's loop, which saves two thread hand-offs a follower. Its source shows four timer wheels that
each wake every millisecond; they were replaced unmeasured. Running members on the C1 compiler alone used 0.90 cores against 1.27 in the
first half minute, on a busy machine. It was left out, since the difference is compilation and passes.

## What broke at 1,000 nodes

The first version sent every node every change to the image, encoded for each. It was fine on three nodes.

| Version | 1,000 nodes, 100 proxies, 16,384 partitions |
|---|---|
| As first written | Served after 37 s, then never settled. The leader encoded 500 KB for each node, each connection kept that buffer, and the heap reached 920 MB of 1 GB. Stalled, it suspected nodes, which made more changes to send |
| Deltas encoded once and paced; idle buffers dropped | Still collapsed. A wrong guess: size was only the trigger. One failover of *n* partitions still cost *n* x 1,000 sends, nodes fell behind, and primaries acted on stale epochs |
| A node gets only the placements that involve it, or just did; sockets on three more threads | Stable. The leader used 1.3 cores |

The first row was run only on an overloaded machine, and the cause in the second is reasoned from the leader's log. One more false trail
was the benchmark's own. Its 1,100 images are gigabytes in one JVM, and under ZGC the stand-ins stalled until the leader, rightly, suspected
them all. It now runs with the parallel collector and a large young generation.

One log carries the load, so nothing is relayed through followers. With one lane the tick's p99 was 6.9 to 8.3 ms, against an aim of 5. The
guess was the leader's young collections, and a young generation eight times as large changed nothing. With two lanes it is 1.1 to 1.4 ms for
versions and 3.5 to 4.4 ms for commits, though the ticks have doubled. Stalls of hundreds of milliseconds follow the stand-ins' own collector,
which the benchmark prints.

New timing also made the simulator find an old bug. A resent `churn 50` arrived after `churn 0`, and partitions moved for ever. Remembering
commands in the replicated state would have changed its format. Instead a request names the leader's term of office, so that leader's own
memory is enough.

## Elections

[slow-leader.md](slow-leader.md) has the later design. In it, timeouts also stretch when leaders fall within 10 s of each other, and a leader whose process is under 10 s old may be 0.12 s late.

With a 150 ms timeout, killing the leader paused writes for 308 and 376 ms under `fraud`, too near the 500 ms allowed, and a timeout that
has stretched on a busy machine would pass it. But a dead process says so: its connection breaks, and a redial is refused. A follower that
sees both now stands at once, each in its turn so as not to split the vote. The pause fell to 107 and 114 ms. Shortening JRaft's timeout
for that moment was considered and dropped, since its leader lease and heartbeat pace derive from the same number.

## Placement rules that differ from the design

- **Dead members are dropped only once two live ones remain.** Shrinking three to two when two are dead frees no write, and throws away a
  node that could have restored service.
- **Nodes that fall silent together are suspected together,** and a returning node evicts nobody for 0.3 s. Otherwise a leader that was
  itself cut off, or a whole cluster restarting, would shrink every set to whichever two nodes spoke first.
- **After a power loss, reporters whose logs end at the same record become backups at once.** They hold the same log, and it saves two
  joins for each of 16,384 partitions.
- **"No copy anywhere" means "never written" only if some node kept its folder.** The design did not say. Read literally, wiping all three
  nodes would have served an empty graph with no error.
- **A registration is a compare-and-set** on the node's incarnation, or a late message from a dead process could displace the live one.

## The balancer has no tasks

A move is only a placement whose copies differ from its targets. There is nothing to resume after an election, and a dead destination is
just a target to replace, so one failed move cannot block the next.

At first it started all that the nodes had room for. Draining 768 copies took 1.5 s, and `churn 2` replaced each move within a fraction of
a second. On a busy machine, both showed in the tail. Changes are now spread over 12 s, and the old copy stays for 2 s after the new one is in sync. That
overlap is also why 2% of 1,024 partitions moving is about 9 moves a second: a move lasts a little over 2 s, most of it with four copies.

Pacing did not reach the aim of a p99 within 1.2 times the quiet one. It is about twice, whether 2% are moving, a node is draining or one is
filling. Two of three drains also had a spike near their end, of 0.3 and 0.9 s, with no error. No thread was saturated in the one drain that
was watched, which was the one without a spike. Three of four runs on a freshly restarted cluster with nothing moving had spikes of 0.2 to 0.8 s too, so the cause may not be
moves at all. It was not found.

The balancer's tests found that moves which ended between two looks were not counted, and that the cluster called itself balanced while new nodes
were still too fresh to be given primaries.

Today's pace would reach every partition in 12 s, or in 20 s while the cluster is busy and no node is down. It is busy when each node reads or writes over 50,000 vertices a second.

## Measurements of release 0.1.0

All over loopback, on one 8-core AMD EPYC virtual machine.

`keystone bench directory` runs three real members against stand-in nodes and proxies, which use the real clients and wire protocol but
hold no data. There are 16,384 partitions. Every version is checked to hold the commits acknowledged before it was asked for.

| Nodes, proxies | Versions, commits a second | Their ticks a second | A version's tick: p50, p99 | A commit's | Cores: leader, each follower | Pause if the leader is killed |
|---|---|---|---|---|---|---|
| 3, 1 | idle | 5 | | | 0.04, 0.02 | |
| 3, 1 | 1,000, 430 | 765, 393 | 0.2, 0.4 ms | 0.7, 1.2 ms | 0.28, 0.14 | 84 ms |
| 3, 1 | 52,000, 22,000 | 473, 243 | 0.3, 0.7 ms | 1.2, 2.2 ms | 0.30, 0.15 | 151 ms |
| 1,000, 100 | 700,000, 300,000 | 38,700, 24,400 | 0.5, 1.1 ms | 1.3, 3.5 ms | 1.39, 0.22 | 176 ms |

In the last row the three members share four cores, the 1,100 stand-ins share the other four, and the leader sends 50 MB/s. An earlier run
had p99s of 1.4 and 4.4 ms. With the gap between ticks, a query there waits 2.1 ms for its version at the median, and 5.4 ms at p99.

```sh
KEYSTONE_JAVA_OPTIONS='-Xms24g -Xmx24g -Xmn8g -XX:+UseParallelGC -XX:+AlwaysTenure' ./keystone bench directory --nodes 1000 \
  --proxies 100 --reads 400000 --writes 300000 --threads 2 --warmup 40 --seconds 60 --lose 50 --add 100 --kill-leader \
  --member-options='-Xmx1g -Xmn256m' --server-cores 0-3 --load-cores 4-7
```

| At 1,000 nodes, under that load | |
|---|---|
| 50 nodes of one zone fall silent | Every partition takes writes again after 0.6 s (two runs). Until all is balanced again, the ticks' p99s are 3.3 and 6.1 ms |
| Their repair | 15.5 s, with stand-in joins of 0.5 s. No node took in more than one 2 GiB copy at a time. Stand-ins move no bytes, so this tests the directory's limit and not [a node's blob share](../docs/tiers.md) |
| 100 nodes are added | 4,620 moves, 0.99 times their even share, in 97 s. The p99s are 8 and 16 ms, with the stand-ins' own collector pausing them for 2% of that time |
| The leader, after 341,000 entries | 5 MB of log and snapshots; 1.1 GB resident, with a heap of 1 GiB |
