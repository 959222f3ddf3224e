# One connection and one loop for short reads and writes

All figures are measured. Simulated ones are from `keystone simulate --packets 96 1536 12 55`, with seed 1. Real ones are from one shared machine, with each
change switched on and off in a running cluster for 5 s at a time. **None of this has run between machines.**

## The problem

On 96 machines a traversal and its writes sent 42 packets, and the proxies' machines gave out first. A proxy had two connections to each node, one for reads and one for
prepares and outcomes. On a lightly loaded node each woke a thread of its own, and an outcome, which waits for company, found none among the reads.

## Options

| Option | Outcome |
|---|---|
| One address. The core loop hands long reads to read loops | Not built. Every byte of a 16-core node would pass through one thread, and a reply of 8 MiB would stand in front of prepares' answers |
| A node with few cores advertises one address for both | Not built. The count of cores does not say whether a node is busy, and a small node would have nowhere to put a scan |
| The core loop bounces what it has no time for | Not built. It costs a round trip, and the proxy must guess when to come back |
| **Two addresses, and the proxy chooses for each read** | Chosen. It is rule R13. The flags keep their meaning, and a busy node works as before |

A read is short if it is no scan, no later chunk and no background read, carries none of the transaction's own changes, and has at most 256 targets and list items.
Its shape cannot show that it will meet a hub, so the core loop ends its reply after 0.5 ms or 4,096 rows, and the rest is asked of the read address. Reads get 2 ms of a
turn, and those that remain are set aside for later turns.

A node says with each answer whether its core loop is busy. It is so from when that loop has worked for 75% of a tick, has 256 reads waiting, or has been sent a message of 256 KiB.
It stays so until a second has passed in which all its loops together took under 60% of one ([both shares were raised later](node-loops.md#each-change)). The sum matters: judged by the core loop alone, a large node would take
all its reads back as soon as it had shed them. Both shares are guesses, and were not tuned.

A node's health rested on its answering in order, which holds only within a connection. A quick answer from the core loop would have excused a read address that had gone silent. So an answer now settles
only what neither connection still owes, and a probe also takes a connection that owes one. A long read can therefore still make its node late for short ones, as it did before.

## What each change gave

| Simulated, for a traversal and its writes | Packets | From proxies to nodes | The busiest proxy's, a second | Traversals' p50, p99, ms | Syncs a write |
|---|---|---|---|---|---|
| Before, with send windows | 25.4 | 10.5 | 35,100 | 9, 20 | |
| Short reads on the writes' connection | 23.8 | 9.3 | 31,500 | 9, 19 | 1.66 |
| With [pacing](pacing.md) in place of the windows | 26.3 | 11.8 | 38,700 | 75, 727 | 0.99 |
| And long timers wait for a turn | 23.3 to 23.7 | 8.9 | 30,100 to 30,600 | 14, 66 to 70 | 0.9 |
| The same, counted after 1.5 s of load, not 0.6 | 21.7 | 8.1 | 26,900 | 12, 24 | 0.89 |

The aim of 1.3 syncs is met, and that of 20 packets is missed. The simulator counts neither clients' packets nor TCP's bare acknowledgements, which were an eighth of all real packets.
Its traversal makes 13.5 reads, where `churn` makes 9.4.

On real processes the shared loop gave less than I expected. These are µs in the nodes' core and read loops, for a traversal and its writes, all with pacing:

| | Reads on read loops | Short reads on the core loop | Data packets |
|---|---|---|---|
| `churn`, 12 nodes, 3,600 a second | 389 and 337 | 390 and 364 | No clear change |
| `fraud`, 3 nodes, 12,000 | 105 | 86 | 5.7 to 5.2 |
| The same at 20,000 | 94 and 101 | 83 and 97 | 5.2 to 4.9 |
| The same at 28,000 | 93 and 95 | 87 and 100 | 4.5 both ways |

On 12 nodes the read loops do sleep, at 0.1 µs. An earlier run had shown 8% less CPU in all, which did not repeat, so the gain there is within the noise. In `fraud` the traversals' median was 1 to 1.6 ms longer
at 12,000 and 20,000. In the last run at 28,000 the nodes had sent their reads back to the read loops. Both ways failed at 36,000, on 9 cores.

## Timers broke the pace

The third row of the first table is a collapse. A timer ended a loop's hold, and that turn then sent a packet to every node for which anything had gathered. Each loop has two sweepers, of 6 and 10 ms, which
rang during a hold 12,300 times in 45,000 paced turns. The simulator's own watch on each link did so 24,600 times, so real proxies would have suffered less than that row shows. Few nodes hide this, since a turn there is a few packets.

A timer of 4 ms or more now waits for a turn, and the two timers that measure their own lateness allow for that. Making a hold deaf to all timers gave 21.4 packets against 21.7, which does not pay for late short timers.

With 12 real nodes at 1,200 a second, and three loops held to a period of 4 ms, it took data packets from 18.3 to 16.9, the proxy's loops from 201 µs to 161, and the nodes' core loops from 615 to 549. The price is that the period now
holds: the traversals' p50 and p99 went from 13 and 26 ms to 15 and 34.

Holds also counted towards the 6 ms above which a proxy tries [relays](relays.md), and one simulated run relayed a quarter of its reads, probably for that reason. The loop's own period is now left out.

## Sharing among a proxy's loops

Loops hand their messages to an I/O thread that runs at half their period. Neither side is woken by the other while it is held. I expected loops with unrelated phases to split their packets between that thread's turns, and
estimated that a common beat would save a fifth. With the same three loops, in two runs each:

| | Data packets | Traversals' p50, p99, ms |
|---|---|---|
| **Each loop keeps its own phase** | 16.7, 17.0 | 15, 34 |
| All start just after the I/O thread has read ([patch](one-connection-in-step.patch)) | 17.2, 16.9 | 15, 34 |
| And that thread sends only once in a period | 17.0, 17.1 | 15, 35 |
| Each loop has its own connections; one run | 20.1 | 12, 23 |

So neither was kept. I did not find out why they gave nothing. At 3,600 a second, with the loops left to themselves, own connections had a median of 7 to 8 ms against 10, for the same CPU. Sharing still begins
above six nodes, since it saves packets, and these were loopback packets.

## Left

- **A proxy that cannot send a packet to every node in each period has no way out.** With 192 nodes, 16 proxies and packets of 55 µs, the send windows held a p99 of 43 ms by making batches larger. Periods stop at 4 ms, and that run now
  has a p99 of 950 ms and refuses requests.
- When a full load begins at once, periods take about a second to settle, and a backlog forms meanwhile.
- Two nodes have a connection each way, so an append and the answer to another never share a packet. Replication is 4.4 of the 21.7.
- Relayed reads go to read addresses, so they still wake the read loops. A comparison of relays should allow for that.
- A probe rides on the writes' connection, but a node's heartbeats go to the directory, and have nothing to ride with. They are 0.03 packets.
