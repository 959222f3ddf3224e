# Relays for groups of nodes

**Relays have been deleted,** since they [lost on real machines](wide-switches.md). This entry is from before that.

Unless marked, figures come from `keystone simulate --packets`, with seed 1, over half a simulated second. It runs the real code, but only packets and syncs take time.
A packet takes 27.5 µs at each end, one at a time, which is what [was measured](scaling-out.md#the-machines) on tunnelled machines. **Relays have not been run between real machines**,
since none could be had. All the evidence that they pay is simulated.

## The problem

A traversal sends 14 reads to 192 nodes. With 32 proxies, each connection carries one read every 5 ms, so one batch in flight gathers almost nothing, and reads are 24 of a traversal's 33 packets.
Each proxy then sends 36,000 packets a second, which is all that it can. With fewer proxies, round trips lengthen until batches form, and latency pays.

## What was built

A proxy wraps a read in the message that already passed writes through a backup, and sends it to the relay's read address. It opens one link for each node behind the relay, all on one
connection, so an answer needs no envelope. The relay's own flow control batches towards the nodes.

- **Only reads take relays.** Writes are 4 packets of the 33, and their p99 is what ends a search. They gain anyway, as they no longer queue behind reads.
- **The logic is in the read router, and not in a wrapper of `Network`.** A wrapper cannot tell which requests are unanswered, so it could only report a failed relay as 32 failed nodes. The router
  sends exactly those requests again, and forgives their nodes.
- **A relay is judged by probes that it answers itself,** beside the other relays, with a margin of 4 ms. A node has 6 ms more than twice the usual *relayed* time, so the relay is blamed first.
- **A group lies within a zone,** so a hedge never takes the relay that held up its read.

## Measured

With 192 nodes at 76,800 traversals a second, and 3,072 partitions unless marked:

| Proxies | Reads go | Packets a traversal | Most packets a second from a proxy; a node | Traversals' p50, p99, ms | Writes' p50, p99 |
|---|---|---|---|---|---|
| 16 | Directly | 18.8 | 36,500; 4,800 | 23, 43 | 30, 41 |
| 16 | **Through 2 relays a group** | 14.4 | 12,800; 28,000 | 17, 32 | 18, 25 |
| 16 | 4 relays | 18.5 | 12,800; 23,100 | 16, 31 | 18, 25 |
| 16 | 8 relays, as the design has | 24.3 | 13,000; 19,500 | 16, 31 | 18, 25 |
| 16 | 4 relays that return each answer at once | 21.0 | 10,500; 33,600 | 28, 51 | 28, 42 |
| 32 | Directly, but for trials; 16,384 partitions | 33.1 | 36,100; 12,900 | 12, 28 | 21, 30 |
| 32 | 4 relays | 21.9 | 9,200; 28,100 | 17, 32 | 17, 24 |
| 16 | Directly, with packets of 5 µs | 31.3 | 69,000; 7,800 | 7, 15 | 17, 22 |

The variants differ from main only in `Relays.PROXIES_A_RELAY` and `Relay.GATHER_NANOS`, and the direct way is `--relays NEVER`.
At 48 nodes and 8 proxies, relays take 23.1 packets to 15.0, and the traversals' p99 from 16 ms to 31.

So they pay at 192 nodes on a tunnelled network: half of the proxies and under half of the packets, for 4 ms of p99. They are worse at 48 nodes, and wherever packets are cheap. That is why they
are on main, and off until a proxy finds them quicker.

Eight relays of 32 send more packets than no relays, since each sees too few messages for a node. One for every eight proxies keeps a relay just within what its machine can send. A relay then
handles six times the packets of its neighbours, which the simulator does not charge to its CPU. On machines of 2 cores that may be what gives out.

With 24 nodes and every read relayed, a relay that is late, paused or restarted leaves the p99 at 30 ms, with under 0.2% of reads hedged. Without the resending, three times as many are hedged.
When a relay is cut off from its group, asking those nodes directly keeps the p99 at 30 ms, against 47.

On one real machine, with 48 nodes over loopback, a traversal took 2,300 µs of CPU with relays forced and 2,290 without, in medians of three runs. The machine was full, so most nodes were late at times and only a third
of the reads were relayed. That shows right answers from real processes, 2 million of them in runs that used relays, and little else.
Six real nodes with relays forced, at 1,000 traversals a second, then had three nodes paused in turn for 1.5 s and one killed. Nothing failed or was wrong, and the worst second's p99 was 30 ms, and 70 for writes.
An earlier try, on cores that other work had filled, refused most requests from its warm-up on, and also gave no wrong answer.

## Choosing

| Rule | What happened |
|---|---|
| Each read takes whichever way is quicker now | Rejected unbuilt. Both ways wait in the same queue of the proxy's, so the direct one always wins, and the queue stays |
| Try relays at 2.5 times the quiet round trip | It never did. A proxy that starts under load has seen no quiet round trip |
| Try them above 6 ms, and keep them until they are slower than that was | On the full machine, a third of the reads stayed on relays. They had been compared with a passing peak, and the nodes lacked CPU, not packets |
| **Try the other way again and again, ever more seldom** | Chosen. A wrong choice lasts at most 16 s, and trials take 2% of the time. It has run only in the simulator |

A trial starts when a read takes over 6 ms and eight nodes of each group owe the proxy answers, and lasts 0.3 s. `proxy_reads_relayed_total` counts relayed reads.

That 2% can show in a p99. Where the right way is known, `--relays always` or `never` avoids it.

## At 1,000 nodes

This is extrapolated. At 400,000 traversals a second, about 6 million reads would each travel alone. Where a proxy sends 30,000 packets a second, that takes over 200 proxies, and the directory's
leader could answer only about 40. With relays, 64 proxies would receive about 35,000 packets a second each. So a tunnelled network does not reach that load either way. On an ordinary one, 100 proxies
would send about 70,000 each, as in the table's last row, and need no relays.
