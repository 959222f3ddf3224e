# The leader's loop, and what follows the partitions

## The problem

[On 48 machines](half-cause.md) with 16,384 partitions, every query waited behind the leader's passes over all placements. `SlowNodes.duties` was 30% of its loop.
`bench directory` had not shown that, since its stand-ins were never late. They now are: `--lapses` and `--benchings` say how often a minute each node is late
for 75 ms and for 1.7 s, and its peers complain of it. With release 0.3.1's members, the same method then took 30.5% of the loop.

```sh
./keystone bench directory --nodes 48 --proxies 24 --reads 11000 --writes 8000 --partition-mib 22 --lapses 60 --benchings 1 --warmup 12 --seconds 20
```

## The options for questions about a node

| Option | Why, or why not |
|---|---|
| Keep each answer for longer | That is what there was: 50 ms for the duties and 1 s for the holders. It stays linear, and the answers are stale |
| Ask the balancer's thread | A verdict would then wait for a plan |
| An index by node, updated where a placement is replaced | Built, as `Holdings`. Every member has it, so a new leader builds nothing, and a benching or a failover visits only the partitions concerned. It takes 2 KB a node |

The index is never stored, and partitions are visited in the same order as before, so members of both releases reach the same state. `RandomFaultsTest` sets it against a full pass.

## What each change gave

`LeaderWorkTest` counts calls of the directory's methods on three members' loops, for 3 s of complaints among 12 nodes. The count is the same on any machine.

| Calls | 1,024 partitions | 16,384 |
|---|---|---|
| Release 0.3.1 | 1,318,969 | 15,372,814 |
| Now | 282,746 | 256,360 |

The rest are shares of single profiles of 10 s, on four cores that the members shared with the stand-ins, on an overloaded machine. They are rough.

| Change | Before | After |
|---|---|---|
| `Holdings`: judging complaints, 48 nodes | 30.5% of the loop | 1.7% |
| `Holdings`: zones and holders | 6.8% | Under 1.3% each, the least that was listed |
| Nodes in the order of their changes, so that a delta does not look at each; 1,000 nodes | 6.5% | About 3%, in a run with mass failovers |
| A new lapse adds to the tallies, and does not have them counted again; 1,000 nodes | 3.1% | All of judging is 1.3% |
| The nodes' clocks by id; 1,000 nodes | 4.8% | 1.8% |
| Netty's leak detection is off in members too | 3.2% | None |
| `ChunkedList`: an image shares the placements that did not change | 64 KB copied for each change, in every process | 1 KB, by calculation |
| `SequenceSet.intersects`, so that untouched batches are not copied | 3.3% in the wide run | Not measured by itself |
| A snapshot's image is encoded on Raft's thread | 25 ms on the loop every 10 s in the wide run | Not measured |
| The status is encoded on the balancer's thread | A whole image on the loop for each call | Not measured |

With `Holdings` alone, the command above answered 8,466 ticks a second in place of 3,978, and a commit's tick had a p99 of 35 ms in place of 126. The loop was no less busy,
0.48 cores against 0.41, since it then ran nearly three times as many rounds. A third of it is system calls, which a member with one thread makes itself.
A later run of the final code, while other work shared its cores, had 203 ms. So these latencies show little.

## Why the balancer proposed so much

I expected moves that even out noise. Most were no moves. In the second turn with `churn`'s moves off, its last 35 s had 3,391 `Retarget`s and 176 completed moves.
A node that returns from a benching gets its 341 primaries back, with a `Retarget` each and no cold fill. That these were the rest is inferred from the counts.

One cause of real moves was found by reading, and shown in `BenchedPairTest`. A partition with two benched members got a new copy after 0.75 s. But a node that has relapsed stays
benched for up to 16 s after it has recovered. Of 282 benchings in the wide run, 227 lasted over 0.75 s, and a fifth over 16 s. Nodes have few peers, so two such neighbours
share hundreds of partitions, which were moved and later evened out again. Now a benched node that has given no cause for 0.5 s, and has no habit, counts as keeping up: no copy is made for its sake, and no move to it is called off.
In the command above, 306 moves ended on release 0.3.1, and 111 both before and after this change. Its stand-ins rarely relapse, so it does not show a gain.

A plan took 110 ms because it built `PeerGraph` again, passed over the placements once more to find the moving ones, and tried each of a node's thousand partitions though
most have the same targets. The graph now passes from plan to plan, and alike partitions are tried once. The thread took 0.40 cores on release 0.3.1 and 0.15 in the last run, with
48 nodes, but also 0.12 in a run before this change: it depends on how uneven the cluster is. With 1,000 nodes it took 0.51 before and 0.10 after. A plan still reads every placement, off the loop.

## What was not built

**One command for a node's return.** A benching is one command already. The return is an `AddCopy` for each partition, because each primary must vouch that its own joiner has everything, in its own
epoch (P5). A command for the node would carry the same list. Avoiding it means that a benched copy stays in its set, which changes P2, P7 and P11. Applying entries and telling the nodes is now 12 to 15% of the loop
at 48 nodes, commits included, so I left it. Among 1,000 nodes a return is 49 commands.

**A longer patience with a late leader.** In a simulation, each member stood still at random, for 20 to 400 ms. Raising the cap on an election's patience from 45 to 500 ms saved elections and cost latency, so the cap stays.
The simulated log ignores Raft's own timeout, so only early elections are counted. Each row is 600 s.

| Mean time between a member's stalls | Early elections: 45 ms, 500 ms | p99 of a version, ms |
|---|---|---|
| 0.5 s | 3, 3 | 199, 199 |
| 2 s | 18, 6 | 55, 73 |
| 8 s | 15, 14 | 2, 2 |

**A queue that serves ticks before heartbeats.** With the passes gone, a heartbeat's work follows its requests. A burst of them still delays ticks.

## What was not shown

The target was 0.25 cores on the loop for 1,000 nodes and 200 proxies, at 300,000 commits a second. That load needs 12 cores, and I had four. At a twentieth to a seventh of it, with late nodes, the stand-ins
stood still for seconds, so that hundreds of nodes were suspected and sessions expired. **The target was not measured.**

In one such run a member ran out of its 1 GB heap, and in another one probably did. A histogram of a third had 220 MB in byte arrays. I did not find who held them. `Relay` queues messages between the
sockets' loops and the member's without a bound, and each expired session has every partition's primary send a confirmation. Release 0.3.1 was not run in this shape.

Still linear on the loop: `LogPositions.prune` at each registration, a whole image for a new process, the partitions' sizes in a status, and the copy of their weights for a plan. The checks every 50 ms look at each node.
