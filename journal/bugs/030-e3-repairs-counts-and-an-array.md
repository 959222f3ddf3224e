# Three faults of the directory's upkeep, and two designs

**Found by** a review of this journal (a model). The three were reproduced by their tests, and not on real processes.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A node died while another zone was down in maintenance. Partitions got two or three copies in the other zones, and `admin maintain` refused those | Writes had stopped, so every absent target was replaced, the maintained one too | Only the dead node is replaced, which takes the same one join | `MaintenanceTest` |
| `movesCompleted` fell to 0 at each election | The leader's balancer counted | The state machine counts each move that it ends, and from level 2 its snapshot has the count. One whose old node dies is a repair, and no longer counts | `BalancerTest` |
| Each member kept up to 16 bytes for every start of a storage node, for good, and the leader twice that | Arrays by incarnation, for speed | Hash maps of those in use. Their cost in a wide cluster was not measured | `EndsByIncarnationTest` |

**A forgotten maintenance is left as it is.** Not repairing is what the operator asked for, and any time limit would move a whole zone in the
middle of a long piece of work. Nothing is hidden: `status` shows the zone and the partitions that lack a copy, and
`KeystoneMaintenanceNotEnded` fires after two hours. A second failure is repaired at once.

**So are the slower checks of the bucket** ([their entry](../bucket-lease.md)), by reading. They decide how soon trouble is reported: a lost
object that nothing reads, an outage, or a copy on an idle endpoint. No upload counts because of them, since it needs its barrier (B8). The
old pace sent so many requests that a large cluster would be throttled.
