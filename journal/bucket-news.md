# Proofs of the bucket that do not grow with nodes times endpoints

## The problem

[On 48 machines with 42 endpoints](half-cause.md), turning the proofs off halved the p99. The lists of newest objects were 94% of the heartbeats' bytes and
89% of the updates', 20 MB/s in all. `NewestObjects.review` took 9% of a node's core loop. An index build brought 900 requests for barriers a second.

## Who needs the lists

A log is cut only after a manifest, and a manifest is logged only after a barrier (B7, B8). So one process alone needs an endpoint's newest objects to protect
data: the one that writes its next barrier, as it does so. Every other look only ends a lease sooner, which saves uploads in vain and tells the operator. The lease
renewers come between: they must not renew a copy's marker, and they are three in any cluster.

## The lists

| Option | Verdict |
|---|---|
| Send every node each change | Not built. An idle cluster sends nothing, but each flush goes to every node. By arithmetic, 1,000 nodes that flush 400 times a second cost 80 MB/s, about what the whole lists do |
| A node asks the leader before each reading | Not built. A lease could then not be renewed while the directory is down, and each reading takes a trip more |
| Drop the lists, and trust barriers | Not built. A copy that is made object by object can catch a barrier and miss a segment, as `RecentBucketCopyTest` shows |
| One endpoint and conditional PUTs, as a review proposed | Not built. It is the only option that makes the protocol much simpler, but it takes away several endpoints, on which the wide shape runs |
| **Changes go up. One endpoint a heartbeat comes down, and an order for a barrier brings its own** (B12) | Chosen |

The way down keeps no state in the leader, and needs no acknowledgement. The way up needs one number. An order's news is fresher than what its writer had before:
a writer that had missed some updates could put a barrier in a copy, and now cannot (`BucketNewsTest.aWriterWhoseNewsIsOldPutsNoBarrierInACopy`).

## The barriers

Each endpoint can be swapped by itself, so no barrier can vouch for another endpoint. On one endpoint, a barrier already serves every node's waiting jobs, and there
is one at a time. So barriers are bounded by endpoints over the time that one takes, whatever the number of nodes. What grew with nodes times endpoints was the
repeating of each waiting request, ten times a second.

| Option | Verdict |
|---|---|
| One message for all of a node's endpoints | Not built. In the wide run a node waited at about one endpoint at a time, by arithmetic, so it would save little |
| Repeat one endpoint a tick, in turn | Not built. The leader forgets a writer that is silent for 2 s, so a slow store could starve |
| Index jobs wait for a shared barrier each second | Not built. Barriers add only 4 to 6% to the entries of a cluster that writes, and the jobs would last longer |
| Index files take no barrier | No. One cuts no log, but a manifest names it, and nothing builds a lost one again. Reads and backups would fail on a bucket that passes every check. It becomes possible once the audit can withdraw an index file |
| **Repeat an answered request only after the 300 ms in which the leader wants no other writer** | Chosen. A new leader hears of a waiting job up to 300 ms later |

## The numbers

All are from real nodes and a real directory on the simulated clock, with uploads of 100 ms. Each is one run. First 12 nodes, with 409 uploads in 5 s and
then none. The bytes are whole messages of the nodes that are no renewers.

| Endpoints | | Heartbeat, B: loaded, idle | Update, B: loaded, idle | Requests for barriers | Barriers |
|---|---|---|---|---|---|
| 1 | Before | 183, 182 | 159, 150 | 757 | 48 |
| 1 | After | 163, 68 | 123, 153 | 410 | 48 |
| 42 | Before | 779, 741 | 2,181, 1,994 | 1,235 | 398 |
| 42 | After | 216, 70 | 84, 86 | 801 | 393 |

Then 48 nodes, 1,024 partitions and 42 endpoints, with 3,040 uploads in 32 s. Each row is due to one change. CPU time is sampled, includes the JVM's warming, and is of all nodes together.

| | Before | After | Due to |
|---|---|---|---|
| Heartbeats, MB | 49.1 | 2.8 | Revisions |
| Updates, MB, with the renewers' | 61.4 | 4.1 | Asking in turn |
| Requests for barriers | 9,200 | 5,926, which is uploads plus barriers | Fewer repeats |
| `NewestObjects`, ms | 1,660 | 998 | `HeldSegments` and an agenda |
| `NewestReports`, ms | 316 | 272 | `NewestRanking` |

The gains in CPU time are small here, where a node has 64 copies with about one segment each, and nearly every review meets a change. What has gone is the walk of all
segments and of all reports, so the gain should grow with both. That was not measured.

The directory logged the whole list at each change. Logging the difference took all its entries from 145 to 88 kB in 5 s at 42 endpoints, and from 74 to 78 kB at one.
`BucketLease.standing`, which walked all endpoints at each call for 298 ms of that run, is now kept as they change. It was not measured again.

The floor is one object's name for each upload and copy on the way up, and nothing on the way down. A heartbeat's 70 B and an update's 85 B are mostly other fields.

## What it costs

- The protocol has one more rule, and is no simpler.
- A node that is no renewer inspects by news that is up to 5 s old. It may upload to a copy in vain for that much longer. The renewers find the copy as soon as before.
- With over 50 endpoints, the bound of 5 s makes a heartbeat ask for more than one: a fiftieth of them.
- The three renewers, and nodes without a first lease, hear of all endpoints five times a second. So a cluster that starts, or gets a new leader, pays nodes times endpoints for a moment.
  One that starts beside a bucket that is down pays until it answers.
- With few uploads for each endpoint, each still takes a barrier of its own.

## Wrong guesses

- The first plan was to send changes both ways. It was dropped on paper, for the reason in the table.
- The first review still compared every held partition's list after any change. That was 240 of its 600 ms on three nodes with 1,024 partitions, against 938 before. An agenda replaced it.

## Tests

`ProofTrafficTest` counts bytes, requests and entries, and failed before. `BucketNewsTest` compares the leader's lists with a walk of all manifests, under loss and
restarts. It catches the broken variants B12a to B12f. The whole-cluster simulator has one endpoint, so only these tests ask in turn. Nothing was run on many machines.

One `verify --planned --upgrade-to` from 0.3.1, with real processes and one endpoint, rolled every process forward and most of the way back, and flushed throughout. A time limit
ended it before it finalized. Its only violations were five requests that met proxies as that limit shut them down.
