# Why two billion vertices are ten times slower

With 2 billion vertices in 16,384 partitions, 96 machines gave a p99 of 0.6 s or more at any rate, and replaced their leader every 20 s
([the runs](two-billion.md)). The same machines with 1,536 partitions gave 82 ms. One machine cannot hold the graph, and six local nodes with
as many partitions each showed a tick of only 2.7 ms, so the cause needs many machines.

## The questions

The shape is half of that test: 48 storage machines, 24 proxies and 3 members of 4 cores, 42 blob endpoints, a billion vertices and 16,384 partitions.

1. Does release 0.3.1 show the slowness in this shape, and in which stages of a request?
2. Which of these causes it: elections, index builds, proofs of the bucket, benching or moves? Each is turned off in turn, in one cluster.
3. Where does the time of the leader's loop and of a node's core loop go?

## The runs

Release 0.3.1 ran with a private patch that times each request's stages, and has switches. The seed was 70117, with `--least-busy`. Loading 11.3 billion edges (367 GB)
took 146 s. The cluster was held for 23 minutes, and cost 156 core-hours. No request was refused, and no answer was wrong in 8.4 million.

**The hosts were crowded.** They withheld 0.8 of the 4 cores on average, and 2.3 on the worst. The floor's p99 at 19,200 a second, for the median sender, was 78 ms before
and 108 ms after. So 50 ms could not hold, and did not. Each row is one run.

| Offered | Seconds | Clients' p99, ms: traversals, writes | Inside the proxies | Index build, s |
|---|---|---|---|---|
| 9,600 | 60 | 150, 277 | 134, 267 | 124 |
| 19,200 | 90 | 2,818, 3,015 | 318, 664 | Not ended after 154 |
| 19,200, switches in turn | 285 | 565, 758 | See below | 219, with pauses |

The second row's p99 is a backlog of 15 s that began in second 7, outside the proxies' timers. It was probably in the generators: their 2,048 connections each
carry 33,600 requests a second only while the mean latency is under 183 ms. So a slow leader turns into seconds at the client.

Each setting had two turns of 20 s, whose first 5 s are left out. All but the first also forbid elections for lateness. The leader's time is wall time, so it includes what the host withheld.

| Off | Proxies' p99: traversals, writes | A tick's p50, p99 | Leader's ms/s in heartbeats | Heartbeats and updates, MB/s | Entries a second |
|---|---|---|---|---|---|
| Nothing | 362, 693 | 31, 267 | 388 | 6.5, 14.9 | 88 |
| Elections | 318, 512 | 28, 206 | 399 | 8.2, 14.4 | 105 |
| Moves | 292, 512 | 30, 235 | 420 | 7.2, 12.4 | 100 |
| Index builds | 267, 450 | 23, 181 | 396 | 7.1, 13.0 | 138 |
| Proofs of the bucket | 181, 332 | 20, 103 | 355 | 0.4, 1.6 | 170 |
| Benching, with later hedges | 181, 347 | 12, 58 | 104 | 5.0, 9.0 | 327 |
| All of these | 166, 378 | 14, 91 | 46 | 0.3, 1.0 | 259 |

## The answers

1. **Yes, and it is the directory's leader.** From 9,600 to 19,200 a second, the wait for a version grew from 5% of slow traversals' time to 30%, and the commit from 28% of
   slow writes' to 49%. A warm read's p99 only grew from 42 to 57 ms. Tiers and collections explain under 3%.
2. **Benching and proofs fill the leader's one loop, and each alone is enough to show.** Turning off either halves the p99. The guess that it was the proofs was half right.
   Elections are a symptom: there were two under load, none of them in the worst run.
   - *Complaints.* For each complaint about a late node, `SlowNodes.duties` walks all 16,384 placements. That was 30% of the leader's loop. Crowded hosts bring many complaints,
     and a late leader brings more.
   - *Benchings.* There were about two a second. With them came 770 more `Change` commands a second, one for each partition, which every member, node and proxy then applies.
   - *Proofs.* The lists of newest objects are 94% of the heartbeats' bytes and 89% of the updates', 20 MB/s through one tunnel. Index builds ask for 900 barriers a second.
3. The profiles, each of 22 s at 19,200 a second:

   | Thread | Busy | Work that grows with the cluster |
   |---|---|---|
   | Leader's loop | 0.59 cores | `SlowNodes.duties` 30%, `NodeStandings.zonesOut` 7%, the newest objects 7%, encoding routing for each proxy 3%, `ClusterClock.check` 2%. It stood still for over 5 ms twelve times a second, for 20 ms on average |
   | Balancer | 0.22 | Every plan counts all partitions and builds `PeerGraph` again, and takes 110 ms. It proposed 280 `Retarget`s a second, and 155 with `churn`'s moves off |
   | Node's core loop | 0.28 | The tick 20%: `NewestObjects.review` 6%, `Jobs.tick` 6%, `Primaries.tick` 2%. `review` again for barriers, 3%. A tick took 8 ms at the median and 47 at p99, and its stalls were 8 to 10% of slow traversals' time |
   | Proxy's loops | 0.67 | `HealthMonitor.review` 15%, which finds a median over all peers at each review. `Routing.at` 6%, which walks all partitions at each change |

With everything off, the p99 was still 1.5 to 2.1 times the floor, and 55% of slow traversals' time was trips. That is the gap which [the wide shape](wide-with-faults.md) has too.

An index over 625 million accounts took 124 s at half the rate. At the full rate it did not end within the 120 s that are allowed.

## What follows

| Cause | Cure |
|---|---|
| Walks of all placements on the leader | Keep each node's duties and each zone's standing as placements change |
| A command for each partition when a node is benched | One command for the node |
| Lists of newest objects in every heartbeat and update | Send what has changed |
| A proof for each partition's index job | One proof for a node's batch of jobs |
| Ticks and routing that walk all partitions | Work on the partitions that have changed |

## The same shape with the cures

The cures were measured on one machine and in the simulator, which have neither the late peers nor the tunnels that filled the leader.

1. Is the leader's loop now out of the way at 19,200 a second, and what gives out next?
2. Does an index over 625 million accounts end within 120 s?
3. Do the product's own stage timers explain the run, with no patch?

A new cluster ran 15200b83 with the same plan and seed. It has the cures for [the leader](leader-loop.md), [the proofs](bucket-news.md), [the nodes](node-tick.md),
[the proxies](proxy-work.md) and [index builds](overlapping-builds.md). It was held for 13 minutes, and cost 91 core-hours. No request was refused, and no answer was wrong in 2.7 million.

**These hosts were quieter, so the latencies do not show the code's gain alone.** Storage machines lost 6 to 8% of their time, against 21%. The floor's p99 was 54 ms before loading,
and 167 ms at the end, which we cannot explain. Each row is one run.

| Servers | Offered | p50, p99 of traversals, ms | Writes' p99 | Index build, s | Moves a second | CPU a traversal, µs |
|---|---|---|---|---|---|---|
| 0.3.1 | 9,600 | 29, 150 | 277 | 124 | 67 | 5,670 |
| With the cures | 9,600 | 19, 75 | 158 | 17 (8 builds, 21 at most) | 82 | 7,500 |
| 0.3.1 | 19,200 | 57, 2,818 | 3,015 | Over 154 | 53 | 3,260 |
| With the cures | 19,200 | 30, 154 | 254 | 17 (9 builds, 22 at most) | 83 | 3,620 |

1. **The collapse did not come, but no rate held.** At 19,200 the p99s were 2.8 and 4.7 times the first floor, where 1.3 and 1.6 are allowed. The wait for a version was 7% of slow
   traversals' time, where it had been 30%, and the commit 29% of slow writes', where it had been 49%. (The patch counted requests over 40 ms, and the product counts those over 50.)
   The leader's loop took 0.46 cores, and the walks are gone from its profile. The leader was still replaced once, in the first two seconds at 19,200, for taking 138 ms.
2. **Yes, in 17 s.** `churn` builds without a break, so seven times quicker builds and half again as many moves are also more background work. The CPU for a traversal *rose*, by
   11% at the full rate and 32% at half, and the nodes took 1.6 GB a second from the bucket.
3. Yes. This is what `bench machines sum` printed for 19,200 a second:

   | Slow traversals | % of their time | Slow writes | % |
   |---|---|---|---|
   | Trips | 40 | The commit | 29 |
   | A node's stalls | 19 | The slower backup | 20 |
   | Waiting to hedge | 12 | The first backup | 13 |
   | A node's queue | 10 | The trip to the primary | 12 |
   | Reads from the bucket | 8 | The primary's sync | 8 |
   | The version | 7 | A node's stalls | 6 |

What to try next:

- A node's core loop still stalls for 135 ms in each second. `Jobs.tick` is 6% of it while an index is built, and the tiers' round still walks every object.
- At half the rate, reads from the bucket were 22% of slow traversals' time. The first cluster saw 1%. There is one hedge for every six traversals, and hedges go to cold copies, so they are the first suspect. The
  quicker moves are the second.
- Moves end in 4 s here, so "2% moving" means 83 a second. Their fills are probably most of the bucket's traffic.
- `HealthMonitor.review` is still 6% of a proxy's loops, and the balancer takes a quarter of a core.
- Waits for the primary and the slower backup are 32% of slow writes' time, and traversals do not hold, so writes that pass a slow copy would not yet be the cure.
