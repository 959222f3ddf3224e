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
