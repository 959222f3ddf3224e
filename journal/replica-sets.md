# Keeping a node's peers few

## The problem

A node sends each peer its own batch, so its packets grow with the number of nodes with which it shares a partition. The first placement gives it
about four. Every later move went to the lightest node, whichever that was, and so undid this. `docs/scaling.md` said so, but nobody had counted.

## What was measured

The real balancer in `BalancerTest`'s simulated cluster: 48 nodes in three zones, 768 partitions, one seed. The steps follow each other. A node can have
32 to 35 peers at most here, since its own zone shares nothing with it.

| After | Lightest node: peers, mean and most | Moves | At most eight peers: the same | Moves |
|---|---|---|---|---|
| The first placement | 3.7, 4 | | 3.7, 4 | |
| One node is lost | 5.8, 16 | 0 | 5.0, 8 | 10 |
| Three are added | 9.1, 31 | 135 | 6.5, 12 | 205 |
| Five minutes of churn at 2% | 31.3, 34 | 2,293 | 8.9, 13 | 2,319 |
| Three more are added | 32.5, 35 | 126 | 9.4, 13 | 200 |

Repairs are not counted as moves. The copies on each node came out the same at every step, 41 to 46 at the end. Packets were not measured.

## The choice

A move goes to the lightest node if that gives nobody a ninth peer, and otherwise to the lightest peer of the remaining copies that is worth moving to.

- A hard limit can leave load uneven for good. So when no move within it is left, the balancer makes one beyond it, to a node that is taking in
  nothing. That opens a path, and the moves after it are within the limit again.
- A new node fills from its few peers, which then refill from theirs. That is the 60% more moves. We accept it because a node is added once, and its
  packets are paid for as long as it runs.
- A repair cannot wait, so it passes the limit as soon as every node within it is a quarter fuller than the lightest.

We thought of moving whole replica sets, as a copyset scheme would. A move changes one copy at a time, so the sets in between would need the same
new peers, and it would move three times the data. It was not built.
