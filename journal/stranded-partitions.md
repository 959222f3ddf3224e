# Partitions that waited for a move

## The problem

[On 96 machines](two-billion.md#the-answers), a zone was cut off while 2% of the partitions were moving, a node of another zone was benched, and a third was dead. About one partition's writes waited for 14 s.
They ended 1.3 s after the benched node was let back.

We first suspected the benched node's own join, as the only copy left to a partition. That is sound: a join ends at once, benched or not, where writes wait (P12). Reading the planner and the joins turned up three other faults.

| Fault | Cure |
|---|---|
| A move's source stays in sync for 2 s after the new copy has arrived. If *another* target was benched or lost just then, the planner took it for a failed move's destination, and gave its place to the source. Source and destination share a zone, so the partition had two targets there, until a further move mended that | The source takes the place only if its zone suits (P8f) |
| A repair waited until the lightest node had room, even if writes had stopped. Moves hold that room while they warm, which takes longest just after a zone is lost | A partition with one live copy, and no live target to bring in, needs no room (P8g) |
| A move kept its share of a primary's 16 MiB for joins while it only warmed. One long log could so keep all of that node's repairs waiting | It gives the share back once it has caught up (P8g) |

The first two together fit the run. The benching put two targets of a partition into the zone that was then cut off, and its repair found no room. The benched node came back as the lightest of its zone, with room as soon as it had rejoined.
**That is an inference,** since the run's logs do not name the partition. The third needs longer logs than that run is likely to have had. Nothing here explains its 8 refused reads.

`StrandedPartitionTest` shows the first with a benched node and with a dead one, and the second with two dead nodes. `JoinBudgetTest` shows the third. The 22 earlier simulated runs had partitions too small to use up any node's room.

## What lost

Ignoring the room wherever writes are held up would be simpler. But when a zone is lost beside a benched node, writes stop for a moment in all of that node's partitions, until it has joined them. A plan made in that moment would copy them all elsewhere.
