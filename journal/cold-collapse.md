# A collapse that fed itself

## The problem

With memory for 15%, a cluster under sustained writes fell to a fraction of its rate and stayed there, with or without a flood. I had three suspects:
a ceiling that is deaf to cold statements, a floor that their work inflates, and thrashing footers. The first two could not be the cause, since it happened with one team.

`bench recent --memory-percent 15 --rate 10000` at size 1 reproduces it, because its writes nearly double the recent window in two minutes. One node's counters,
every five seconds, showed the order of events. All figures here are single runs on virtual machines.

| Second | Reads answered | Hedges | The node's cold reads | Its collector | |
|---|---|---|---|---|---|
| 10 | 10,100/s | 0/s | 3,300/s | 4 ms/s | The window fits |
| 40 | 10,200/s | 490/s | 25,000/s | 10 ms/s | It doesn't, and the disk makes up for it |
| 45 | 8,100/s | 5,200/s | 90,000/s | 44 ms/s | |
| 60 | 1,500/s | 12,100/s | 227,000/s | 194 ms/s | For good |

So the outgrown window was only the push. A node that is silent for 12 ms is suspected, and all its reads go to standbys. Those lack the footers, so a
vertex costs them a read and a decoding for each segment before the read that it came for. A cold statement gives up its place at the proxy, so nothing
limited how many went. They lived long enough to be copied by the collector, the standby paused, and it was suspected in its turn. In a profile, the
collector had over 40% of a node, and footers much of the rest.

## Options

| Option | Result |
|---|---|
| Wait longer for a node after each false alarm, up to 256 ms | Built, and taken out. It cannot tell the next alarm from a real pause, so failover became slow, and a fault test failed |
| A standby waits 100 ms before it fetches a footer | Kept for standbys with no copy on disk. With one, it would add 100 ms to every failover. Not tried |
| A bound in the standby | It would hold for any number of proxies. But each request would still be sent, tried once and cancelled. Not built |
| **A bound in the proxy, on vertices out at standbys** | Suspicion is as quick as before. Warm standbys answer at once, so the bound costs them nothing. What waits stays at the primary and keeps its place, which holds new statements back |

The bound doubles every 50 ms of silence, so that a long cut is not served through a keyhole. Its start of 64 vertices was chosen, not tuned.

| Size 1, the same seed | Before | With the bound |
|---|---|---|
| Offered 10,000 traversals a second | 1,100 to 1,800 answered, from 50 s on | 9,500 on average over 120 s, with under 200 hedges a second |
| 4,000 a second, with pauses of 0.1, 0.3 and 3 s and a kill | 6,564 refused | None |
| The p99 in the second of the 0.3 s pause | 171 ms | 188 ms |

The second column also has the next change, which I did not measure apart. A window that does not fit now keeps its smallest segments. They have the most
lookups for each byte, and a flush can fold into one only while it is resident.

## What a flood added

**Pins.** A long scan pins its version, and the segments that were replaced since then competed with the live window: footers grew from 5 MB to 9 of a
node's 18. They now get memory last.

**Held flushes.** A slow transaction holds flushes back until memory is seven eighths full. With 6 MB for unflushed writes the last eighth went before a
flush could end, and other teams' writes waited. Small budgets now start at five eighths, which took the writes' p99 from 440 ms to 121 at 4,000
traversals a second (with 900 teams and 100). The rest is the two seconds for which any snapshot is safe. I left that, since it protects every explicit
transaction and matters only on nodes this small.

## Scans of cold data

A label scan of 5.8 GiB on disk caches had not ended after 70 s, and one of 2 GB was refused on an idle cluster. On a miss, a read went on to its next
target, which suits a hop. For a scan it meant the first 256 KiB of 32 partitions in each round. A reply ends in the first partition that it cannot
finish, so nearly all of that was dropped and fetched again. And each round was 2,048 single reads, in a queue that sheds at 4,096. A scan now reads ahead within
its partition, in ranges. The 2 GB take 2.5 s, and 5.7 GiB take 5 s.

## Objects that were not found

About 50 background reads in the large run got a 404. Killing a node for 40 s under writes gave them again, of two kinds.

- The restarted node loads what its old manifests name, before it has rejoined. Those segments were replaced and deleted while it was away.
- A survivor had one, 30 s after a hand-over. A job that ends after its term leaves an output that no manifest names. That is deleted after 30 s, but its
  handle lived for 60, and its footer could be read ahead. This is inferred from the times. Only objects in use are read ahead now.

Neither can reach an answer, since a copy that is out of sync is not asked and a missing object is refused. The large run's own 404s were not kept, so I
can't match them one by one. Against a deletion that came too early stand the simulator, which checks at every append that no manifest names a deleted
object, and that run's audits, which read every object of the current version.

## A failover with a small disk

When a disk cache could not hold all three copies, standbys had none. A survivor of three nodes has half as many windows again, which did not fit in its
memory, and 7,698 warm traversals were refused in 20 s while its disk filled. The next in line now keeps its young segments on any disk. The same run
refused none, though its p99 was 120 ms.

## A second collapse: footers with no room

On 12 storage machines, cutting off a zone got 15 to 40% of traversals refused, and in one run the cluster did not recover after the cut ended. Cold reads went from 25 MB/s to 9 GB/s,
at about 250 KB each where 4 to 10 are usual. Each survivor served 24 partitions in place of 16, their windows filled its memory, and the limit on footers was then exactly what the
last plan had chosen. So each new segment's footer was refused until the next plan, and every read of that partition fetched it again. Footers may now borrow beyond the budget until the
next plan, as a merge's output does. In the same test, cold reads then stayed near 60 MB/s and nothing was refused during the cut.
