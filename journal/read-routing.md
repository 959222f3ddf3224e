# Read routing and hedging

Figures are measured unless marked. `fraud` runs were at size 0.3 with three storage nodes, all roles
on 8 cores of a machine whose other cores were busy; they are short, and good to about 10%.

## Which replica

The design gives two aims that conflict. A message costs more than the work in it, which says to ask
few nodes. Three caches should not hold the same lists, which says to ask each vertex's own preferred
replica, and so up to three times as many nodes in a small cluster.

Only the second aim depends on the data, so each reply carries one bit: whether its node holds
everything in memory. While all do, a hop is packed onto few nodes, and onto the node that other
queries are already asking in this turn of the loop, so that they share a write and a wake-up.
Otherwise it goes to the partition's primary ([tiers.md](tiers.md) says why). Before that it went by rendezvous hashing (at first of the vertex, and now of its partition, since the
recent window is kept resident by partition). I first meant the proxy to infer this from slow replies, but
that loop oscillates: preferred replicas remove the misses, which would switch them off again.

Both ways, switched in one running cluster at 9,000 traversals a second (6 server cores of a quiet
8-core VM, two alternating runs of 8 s each):

| A hop goes to | Proxy's cores | Cluster's CPU a traversal | Traversals' p99 |
|---|---|---|---|
| preferred replicas | 1.52, 1.36 | 447, 447 µs | 23, 39 ms |
| the fewest nodes | 1.31, 1.28 | 417, 438 µs | 16, 15 ms |

The CPU saved is only about 4%, less than I expected, because messages are already batched across
queries. The gain is in the tail: a hop waits for one node, not the slowest of three.

In a profile, choosing replicas was 4.3% of the proxy's CPU, mostly cache misses in per-partition
arrays. A node that holds every partition now has one flat table of serials.

## Routing by the newest placement

The protocol routes a query by the placement as of its version. The proxy uses the newest that it
has. That is safe: a copy that is in sync at any later version holds every prepare that was
replicated before it, and the query judges pending transactions by its own version's decisions. It
means that a long transaction survives the move of all three replicas without starting again.

## Exactly one answer

A hedge may split one request among several nodes, and those may be hedged in turn. I considered
marking each vertex as answered and filtering later replies, which costs a pass over every reply.
Instead the requests form a tree in which children cover exactly their parent's vertices. The first
valid answer cancels its ancestors and descendants, which are precisely the requests that overlap it.
A read that is never hedged pays nothing.

## When to hedge

This section describes release 0.1.0. [peer-health.md](peer-health.md) has what replaced its probe.

A fixed delay cannot tell a paused node, which must be hedged within about 15 ms to keep a four-hop
query under 50 ms, from a cold read of 25 to 120 ms, where a hedge triples the blob traffic. So
silence is met with an empty read as a probe after 4 ms, and only a node that ignores that for 8 ms
is hedged. Nodes take requests in order, so a request that is passed by a later answer is known to be
waiting for a disk; its statement then stops counting against admission, and cold queries cannot
crowd out warm ones.

At 20,000 traversals a second and above, 0.4% of requests were hedged (18,404 of 4.6 million). With
the cluster's cores oversubscribed by other work it was 3.3%.

Two mistakes:

- A hedge that was refused counted as an answer, and cancelled the slow read that it stood in for. In
  a storm that would throw away work that was nearly done. A refusal now cancels only the hedges.
- That fix made a lost request hang when no other replica would answer, since every new hedge went to
  the same refuser. The randomised test caught it; after a refusal the next try goes to the first
  node again, once the third replica [has been tried](warm-failover.md#a-hedge-that-was-refused).

## Asking again

A replica lists the pending transactions that touch a read, and the proxy asks again if one of them
has committed. Busy destinations are also busy start accounts, so I guessed that 5 to 20% of requests
would be repeated, and planned to send recent verdicts along unasked. It is 0.15% (6,820 of 4.6
million), because the outcome is sent the moment the decision arrives. I built nothing.
