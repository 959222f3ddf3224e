# What pays on 48 machines

The leader's loop [no longer gives out](half-cause.md), yet the p99 is still about twice the floor. One machine has neither hosts that stall by themselves nor dear
packets, so it cannot say which of the mechanisms that were built for them pay.

## The questions

The shape is the wide one: 48 storage machines, 24 proxies and 3 members of 4 cores, 160 million accounts in 768 partitions, at 19,200 traversals a second.

1. Do traversals hold, and writes? What share of slow writes' time is spent waiting for a primary or the slower backup? That decides whether a write should be able to pass any one copy.
2. What do relays, speculative reads, hedges, benching, the period, the gap between packets and a proxy's `io-` threads each gain or cost? They take turns in one cluster.
3. Where does the CPU of a proxy, a node and the leader go at this load?
