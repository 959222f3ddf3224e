# The journal

Each entry records one design decision: the problem, the options that were tried, the wrong guesses, and the reason for the choice. Entries
describe the code as it was when they were written, and also keep past measurements. [The manual](../README.md#documentation) describes the
product as it is now.

[bugs/](bugs/README.md) has an entry for each bug that was found in releases 0.2.0 to 0.3.1.

## Background

| Entry | Subject |
|---|---|
| [prior-art](prior-art.md) | What production systems do, and what Keystone took from them |
| [how-others-failed](how-others-failed.md) | Other stores' reported failures, and the tests that would catch them here |
| [ids-and-fences](ids-and-fences.md) | Three departures from the first design |

## Transactions

| Entry | Subject |
|---|---|
| [commit-protocol](commit-protocol.md) | Persisting a write first, and then publishing it |
| [replay](replay.md) | Replaying the loser of a conflict in the proxy |
| [lost-updates](lost-updates.md) | How release 0.1.0 lost updates, and which writes may run concurrently |
| [short-writes](short-writes.md) | Writes in fewer round trips, and `MERGE`s that wait for each other |
| [early-reads](early-reads.md) | Reads that start before their version arrives |
| [pins](pins.md) | How a long read keeps its version |
| [transaction-core](transaction-core.md) | One owner for each policy of the proxy's transactions |
| [transaction-phases](transaction-phases.md) | A transaction's phases as a sealed type, and rights that review themselves |
| [batches](batches.md) | Reads of one text that share a run: built, measured at 3% of the CPU, and not kept |
| [serializable](serializable.md) | Certifying reads at the directory's leader, against guards and against validating after the prepare |

## Replication and slow machines

| Entry | Subject |
|---|---|
| [replication](replication.md) | The write-ahead log, replication and recovery |
| [cheaper-writes](cheaper-writes.md) | Where a write's CPU goes, backups that defer applying, and why they do not answer the proxy |
| [commit-time](commit-time.md) | Where a commit's time goes: hand-offs, the gap between ticks, and the members' collector |
| [long-read-queue](long-read-queue.md) | Why long reads take turns, and in what order |
| [combined-updates](combined-updates.md) | Updates of one vertex that commit together, and why the first design broke snapshot isolation |
| [parallel-merges](parallel-merges.md) | A design, not built, for loaders that `MERGE` the same keys |
| [pauses](pauses.md) | What survives a young collection, and what it waits for |
| [warmth-by-reads](warmth-by-reads.md) | Failovers without a recent window, and what the disk cache admits |
| [profiles-against-0.3.1](profiles-against-0.3.1.md) | What new features cost each statement, ideas that gained nothing, and where slow writes spend their time |
| [main-job-against-0.3.1](main-job-against-0.3.1.md) | Three comparisons that show no gain in CPU, and what is left to try |
| [long-turns](long-turns.md) | Passes over a whole log that stalled a node, and what the waits for batches cost |
| [write-cost](write-cost.md) | What a write costs the storage nodes |
| [replica-sets](replica-sets.md) | Keeping a node's peers few |
| [peer-health](peer-health.md) | One measure of whether a peer is late or slow |
| [benching](benching.md) | Keeping writes fast beside a slow node |
| [stand-ins](stand-ins.md) | Where a late node's reads go, and why they were refused in bursts |
| [warm-failover](warm-failover.md) | Keeping a successor warm, and handing back only to a node that is |
| [silent-endpoint](silent-endpoint.md) | Going round one blob endpoint that stops answering |
| [read-routing](read-routing.md) | Choosing a replica, and hedging reads |
| [graceful-shutdown](graceful-shutdown.md) | Stopping a process without an error |
| [noisy-machines](noisy-machines.md) | How long to wait out a stall, slow proxies, and two designs of hedging that were not taken |

## The directory

| Entry | Subject |
|---|---|
| [directory](directory.md) | Ticks, commit decisions and the balancer at 1,000 nodes |
| [directory-restarts](directory-restarts.md) | Readmitting a member whose disk may be old |
| [slow-leader](slow-leader.md) | Replacing a slow or lossy leader, what an election and the directory cost, and getting a version in one round trip |
| [wide-directory](wide-directory.md) | The leader's loop at 1,000 nodes and 200 proxies, thresholds that were counts, and why an election moved partitions |
| [directory-cost](directory-cost.md) | Fewer hand-offs in Raft, fewer entries and cheaper syncs |
| [leader-loop](leader-loop.md) | Taking the walks over all partitions off the leader's loop |
| [stranded-partitions](stranded-partitions.md) | Three ways in which a failure during moves kept writes waiting |
| [lost-zone](lost-zone.md) | Three waits after a zone's loss that showed only beside other slow nodes |
| [leader-packets](leader-packets.md) | The leader's packets by kind, three designs for fewer, and passing the lead to a quieter host |

## Storage

| Entry | Subject |
|---|---|
| [memory-ledger](memory-ledger.md) | One ledger for a storage node's working heap |
| [segment-format](segment-format.md) | The segment format and the read path |
| [time-layout](time-layout.md) | Laying segments out by time, and the merge policies that were compared |
| [tiers](tiers.md) | What memory should hold, and surviving a storm of cold reads |
| [cheap-misses](cheap-misses.md) | Making reads from the disk cache cheaper |
| [packed-cache](packed-cache.md) | A packed cache, resumed hops, a layout by list, and what a cold peak is made of |
| [steady-state](steady-state.md) | The soak and what it found, larger flushes, and what writes still read cold |
| [cold-collapse](cold-collapse.md) | A collapse under sustained writes with most data cold |
| [value-cache](value-cache.md) | A cache of single properties |
| [indexes](indexes.md) | Index files for each segment, so that a build has nothing to race |
| [column-copies](column-copies.md) | What an index build reads |
| [background-jobs](background-jobs.md) | Jobs that run beside each other, and stop |
| [unique-constraints](unique-constraints.md) | Entries partitioned by value, kept exact, and built beside writes |
| [supernodes](supernodes.md) | A vertex with 50 million edges, end to end |
| [expiry](expiry.md) | Expiring edges without a write for each |
| [erasure](erasure.md) | Bounding how long deleted data survives |
| [blob-client](blob-client.md) | A small S3 client beside the AWS SDK |
| [bucket-claim](bucket-claim.md) | Proving that a bucket belongs to the cluster |
| [bucket-lease](bucket-lease.md) | One lease on the bucket, and what its checks cost |
| [bucket-news](bucket-news.md) | Sending only the changes of the bucket's proofs |
| [merges-in-steps](merges-in-steps.md) | Merges that take many jobs: a cursor in the manifest, runs of segments, and supernodes |
| [hand-over-refusals](hand-over-refusals.md) | Five causes of the deep shape's bursts of refusals, and what is left |
| [deep-partitions](deep-partitions.md) | Index builds and moves beside large partitions |
| [window-layout](window-layout.md) | Why the window stays a stack of segments, and windows that fit only in part |
| [swapping](swapping.md) | Unflushed writes move to the local disk |
| [locators](locators.md) | Lookups by value that ask two nodes |
| [shared-builds](shared-builds.md) | Work that each proxy repeated, or one did alone |
| [index-build-cost](index-build-cost.md) | Where an index build's time goes |
| [overlapping-builds](overlapping-builds.md) | Index jobs that wait side by side |
| [counts-and-keys](counts-and-keys.md) | Counts, small labels and ranges of keys without a scan |
| [search-indexes](search-indexes.md) | Three kinds of index as one inverted file |
| [cheap-background-work](cheap-background-work.md) | What moves and index builds cost, and why builds stood still |

## Cypher

| Entry | Subject |
|---|---|
| [cypher-front-end](cypher-front-end.md) | The grammar, its limits, and the comparison with Neo4j |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of release 0.2.0's bugs cost in CPU and latency |
| [cost-of-fixes-0.3.0](cost-of-fixes-0.3.0.md) | What the fixes of release 0.3.0's bugs cost |
| [cost-of-fixes-0.3.1](cost-of-fixes-0.3.1.md) | What the fixes of release 0.3.1's bugs cost |
| [cost-of-fixes-0.4.0](cost-of-fixes-0.4.0.md) | What the fixes of release 0.4.0's bugs cost, and the checks after them |
| [users-promises](users-promises.md) | Where the users' pages disagreed, and which weaker promises are designs |
| [operators-promises](operators-promises.md) | The same for the operators' pages |
| [differential](differential.md) | Comparing generated statements with Neo4j, and the verdict on each difference |
| [executor](executor.md) | The executor, and what each optimisation is worth |
| [fibers](fibers.md) | How a query waits without blocking a thread |
| [common-values](common-values.md) | Not fetching a property that is nearly always the same |
| [labels](labels.md) | Several labels on a vertex |
| [vertex-ids](vertex-ids.md) | Vertex ids that JavaScript holds exactly |
| [releasing-keys](releasing-keys.md) | How `IS UNIQUE` stopped freezing a label, and the designs that lost |
| [plan-rewrites](plan-rewrites.md) | Rewrites that need no statistics |
| [edge-ids](edge-ids.md) | Finding an edge by its id |
| [batches-and-tools](batches-and-tools.md) | `CALL { } IN TRANSACTIONS`, and what Neo4j's tools need |
| [dynamic-labels](dynamic-labels.md) | Labels from a row, by planning the clause for each combination of names |
| [connectors](connectors.md) | Spark's pages, the Parquet export, and APOC |
| [rings](rings.md) | Pruning quantified patterns with `all`, `allReduce` and `ACYCLIC` |
| [shortlists](shortlists.md) | Choosing a start as the query runs |
| [constraint-kinds](constraint-kinds.md) | Existence, type and unique edges, and merging vertices |
| [projected-graphs](projected-graphs.md) | Where a projected graph lives |
| [library-calls](library-calls.md) | What Neo4j's libraries and APOC's users call |

## Load and CPU

| Entry | Subject |
|---|---|
| [overload](overload.md) | Telling a burst from an overload, and refusing cheaply |
| [fair-shares](fair-shares.md) | Sharing the cluster among teams by work |
| [large-writes](large-writes.md) | Keeping one team's large writes from delaying the others |
| [flow-control](flow-control.md) | One batch in flight to each peer, one fair queue, and the heuristics that remain |
| [active-loops](active-loops.md) | Running a proxy on as few loops as its load needs |
| [turn-pacing](turn-pacing.md) | Holding busy loops back, which gained nothing |
| [pacing](pacing.md) | One period for each loop, from its clients' idle time: what each part gave, and what is left |
| [one-connection](one-connection.md) | Reads and writes on one connection and one loop, and the packets that are left |
| [collector](collector.md) | The garbage collector, and what limited the peak |
| [latency-spikes](latency-spikes.md) | Where spikes of latency came from |
| [start-up](start-up.md) | Restarting eight JVMs on two cores |
| [tls](tls.md) | The cost of TLS |
| [request-path](request-path.md) | Where the proxy's CPU goes, and why it did not fall to a third |
| [proxy-work](proxy-work.md) | A proxy's routing and health checks that follow changes |
| [node-loops](node-loops.md) | What a storage node's loops cost, and a design for many cores |
| [node-tick](node-tick.md) | A node's tick that looks only at partitions with work |
| [packet-gaps](packet-gaps.md) | Why pacing did not engage on real machines, gaps between packets, and relayed writes |
| [concurrency-limit](concurrency-limit.md) | A limit on running statements that follows the least wait |
| [writes-without-room](writes-without-room.md) | Refusing a write when flushes are stalled, and why they do not spill to disk |
| [stalls](stalls.md) | How one pause became a collapse on 8 cores |
| [serving-through-trouble](serving-through-trouble.md) | Overloads, scans and outages of the bucket |
| [bad-seconds](bad-seconds.md) | Bursts of compiling, healthy nodes that swapped, and needless benchings |
| [read-loops](read-loops.md) | Reads no longer queue for a node's core loop |
| [bucket-share](bucket-share.md) | What background work and hedges may take of the bucket, and the work after an outage |
| [refusing-the-excess](refusing-the-excess.md) | Telling an overload from the backlog of a stall, and what a refusal costs |
| [own-cores](own-cores.md) | What the threads of a full machine wait for. A core for each loop gained nothing |
| [light-load](light-load.md) | What a traversal costs at light load, and waves of replication |

## Operations

| Entry | Subject |
|---|---|
| [import](import.md) | Building segments directly from files |
| [shared-import](shared-import.md) | One import from several machines |
| [backup](backup.md) | Backing up objects instead of rows |
| [monitoring](monitoring.md) | Metrics, logs and the status page |
| [stage-timers](stage-timers.md) | Where each request's time goes |
| [format-levels](format-levels.md) | Upgrades without stopping, how two levels are tested, and a zone's maintenance |
| [skipping-a-level](skipping-a-level.md) | Opening a stopped cluster of a level that the build no longer runs beside |
| [history](history.md) | Checkpoints and the archive |
| [web-access](web-access.md) | WebSocket and the Query API, and other sites' pages |
| [packaging](packaging.md) | A chart that is tested without Kubernetes, and the bucket's addresses |
| [change-feed](change-feed.md) | Where earlier rows come from, and what the feed costs |
| [rebuild-and-resume](rebuild-and-resume.md) | Rebuilding a partition, and copies that resume |
| [privileges](privileges.md) | Hiding parts of the graph below the executor |
| [sign-on-and-audit](sign-on-and-audit.md) | Tokens, the audit log, and asking every proxy |
| [restart](restart.md) | Where the time goes when everything restarts under load, and profiling only what is hot |
| [follower](follower.md) | A copy of the history in a second bucket |

## Testing and measuring

| Entry | Subject |
|---|---|
| [broken-rules](broken-rules.md) | Breaking protocol rules to show that the simulator notices |
| [finds](finds/README.md) | Testers' scripts against 0.4.0 and its fixes, with their untried leads |
| [verification](verification.md) | Checking clients' histories from outside |
| [check-after-pacing](check-after-pacing.md) | An independent check of pacing, the bucket's lease, the directory's decisions and format levels |
| [benchmark](benchmark.md) | Building a fair benchmark, and tuning the peers |
| [baseline](baseline.md) | The first complete version, and later ones measured against it |
| [wide-workloads](wide-workloads.md) | What three more workloads found |
| [scaling-out](scaling-out.md) | Why packets limit a wide cluster |
| [relays](relays.md) | Reads through one node of each group, against direct connections |
| [width](width.md) | What grows from 6 nodes to 48 and 192, and what broke there |
| [many-machines](many-machines.md) | Making a run on many machines cheap, and the questions for the next |
| [first-paced-wide-run](first-paced-wide-run.md) | Pacing on 96 machines: no rate held, and what to look at next |
| [reference-cluster](reference-cluster.md) | The main job and its faults on twelve storage machines, beside release 0.1.0 |
| [large-graph](large-graph.md) | What broke at two billion vertices |
| [capacity](capacity.md) | The estimate for 1,000 nodes, from release 0.1.0's costs |
| [main-job-on-8-cores](main-job-on-8-cores.md) | Less CPU for each traversal, but stalls keep the peak from rising |
| [check-of-history](check-of-history.md) | An independent check of history and of merges in steps |
| [wide-tail](wide-tail.md) | Experiments on 96 machines: the tail is made at the proxies |
| [wide-after-fixes](wide-after-fixes.md) | 38,400 a second served on 96 machines, but not within 50 ms |
| [wide-causes](wide-causes.md) | Experiments on 48 machines: loops wait for cores, and spells of stalls were benched |
| [wide-with-faults](wide-with-faults.md) | 96 machines on crowded hosts, with pauses and a loss of power |
| [check-of-0.4.0](check-of-0.4.0.md) | An outside check of the release's promises under faults. [promise-check.patch](promise-check.patch) applies to that checker, not to this repository |
| [final-check-0.4.0](final-check-0.4.0.md) | `verify`, upgrades, the simulator and the scripts of earlier bugs, on the release's code |
| [peers-with-standbys](peers-with-standbys.md) | `fraud`'s peak beside PostgreSQL with two standbys, and the first version |
| [power-cuts](power-cuts.md) | Cuts of power on real machines, under checked load |
| [two-billion](two-billion.md) | Two billion vertices on 96 machines |
| [where-the-time-goes](where-the-time-goes.md) | Each phase and request on 96 machines beside the hardware's limit, and what gives out first |
| [peak](peak.md) | Eighteen machines at their peak and past it, with each burst of refusals traced |
| [speed-against-0.4.0](speed-against-0.4.0.md) | The shapes for one machine, in turns with that release |
| [wide-switches](wide-switches.md) | Ten settings in turns on 48 machines: relays lose, and speculative reads pay |
| [crowded-hosts](crowded-hosts.md) | Why healthy nodes were benched on crowded hosts, and how silence is judged |
| [any-two](any-two.md) | Why a write still waits for all three copies |
| [half-cause](half-cause.md) | Why that graph was ten times slower: the leader's loop |
| [check-of-feed-rights-and-lookups](check-of-feed-rights-and-lookups.md) | An independent check of the feed, rights, lookups and swapping |
| [check-of-sign-on-and-rights](check-of-sign-on-and-rights.md) | An independent check of sign-on, the audit log and rights |
| [seeds-and-reproductions](seeds-and-reproductions.md) | Seeds, fault runs and old reproductions before 0.3.0 |
| [newcomer-read](newcomer-read.md) | Where a reader new to the code stumbled |
| [peak-after-stalls](peak-after-stalls.md) | The main job against 22c4b910 in three runs, overload, and the deep and light shapes |

## Designs that lost

To run one, check out its commit and `git apply` the patch. Its entry has the flags and the results.

| Patch | Commit | Holds | Entry |
|---|---|---|---|
| [benching-alternatives.patch](benching-alternatives.patch) | `df036f0` | Removing a slow replica outright, and waiting for any two replicas | [benching](benching.md) |
| [cached-window.patch](cached-window.patch) | `803fea5` | Caching the lists of a window that does not fit | [packed-cache](packed-cache.md) |
| [cold-priorities.patch](cold-priorities.patch) | `803fea5` | The disk without priorities, and shorter targets for background blob traffic | [packed-cache](packed-cache.md) |
| [layout-by-list.patch](layout-by-list.patch) | `803fea5` | A segment for each type and direction | [packed-cache](packed-cache.md) |
| [cheap-misses.patch](cheap-misses.patch) | `3af253c` | Two more changes to the cold read path | [cheap-misses](cheap-misses.md) |
| [count-misses.patch](count-misses.patch) | `d5843e5` | Counts of cold reads by kind, and more copies of each lookup | [steady-state](steady-state.md) |
| [checks-beside-prepares.patch](checks-beside-prepares.patch) | `e3dd6ca` | Checking that vertices exist by separate reads, beside the prepares | [short-writes](short-writes.md) |
| [flow-variants.patch](flow-variants.patch) | `9357c51` | Other limits on batches in flight, with a switch between them | [flow-control](flow-control.md) |
| [batching-switches.patch](batching-switches.patch) | `43cb958` | Shorter waits for batches, syncs and ticks | [long-turns](long-turns.md) |
| [rest-between-turns.patch](rest-between-turns.patch) | `0de5c14` | A pause between a loop's turns | [active-loops](active-loops.md) |
| [one-connection-in-step.patch](one-connection-in-step.patch) | See its entry | A common beat for a proxy's loops | [one-connection](one-connection.md) |
| [pacing-switches.patch](pacing-switches.patch) | `d29b6d82` | Pacing with a forced period, and a switch for each of its parts | [pacing](pacing.md) |
| [wide-tail.patch](wide-tail.patch) | `80b78e60` | Switches that turn while a cluster serves, and a timer for each stage | [wide-tail](wide-tail.md) |
| [wide-switches.patch](wide-switches.patch) | `61458d70` | Settings that take turns by the wall clock, and latencies by setting | [wide-switches](wide-switches.md) |
| [batches.patch](batches.patch) | `b377fc8a` | Reads of one text share a run | [batches](batches.md) |
| [cheaper-writes-switches.patch](cheaper-writes-switches.patch) | `4fbd2903` | Switches for deferring backups and held batches | [cheaper-writes](cheaper-writes.md) |
| [cheaper-writes-votes.patch](cheaper-writes-votes.patch) | `4fbd2903` | Backups answer the proxy | [cheaper-writes](cheaper-writes.md) |
| [relays.patch](relays.patch) | `28688f41` | Reads and writes through one node of each group | [relays](relays.md) |
| [wide-causes.patch](wide-causes.patch) | `18ada371` | Switches for hedging, sockets and priorities, and a log of stalls | [wide-causes](wide-causes.md) |
| [packet-gaps-switches.patch](packet-gaps-switches.patch), [group-commit.patch](group-commit.patch) | See its entry | Switches for the gaps, and commits that wait for each other | [packet-gaps](packet-gaps.md) |
| [fewer-raft-wake-ups.patch](fewer-raft-wake-ups.patch) | `18ada371` | Fewer hand-offs in Raft | [directory-cost](directory-cost.md) |
| [window-table.patch](window-table.patch) | See its entry | One table for the recent window | [window-layout](window-layout.md) |
| [stall-switches.patch](stall-switches.patch) | `a34b537b` | Switches for the causes of stalls | [stalls](stalls.md) |
| [radix-sort.patch](radix-sort.patch) | See its entry | Sorting index entries by radix | [index-build-cost](index-build-cost.md) |
| [ranking-by-lucene-index.patch](ranking-by-lucene-index.patch) | See its entry | Scoring hits through an index of them | [search-indexes](search-indexes.md) |
| [flush-at-once.patch](flush-at-once.patch) | See its entry | Sending each Bolt reply at once | [request-path](request-path.md) |

Others run from today's code, as commands of `keystone bench`: `tier-designs`, `merge-policies`, `list-encoding`, `off-heap`, `waiting`
and `blob-client --sdk`.
| [restart-compilers.patch](restart-compilers.patch) | See its entry | Changing the compilers' thresholds while a server runs | [restart](restart.md) |
| [read-loops-switches.patch](read-loops-switches.patch) | `87bed2ed` | All reads on the read loops, no handing over, and threads for scans | [read-loops](read-loops.md) |
| [stand-ins.patch](stand-ins.patch), [gradual-return.patch](gradual-return.patch) | See its entry | Reads that stay at a benched node, a second warm copy, and a gradual return | [stand-ins](stand-ins.md) |
| [fills-that-yield.patch](fills-that-yield.patch) | The commit that added it | Fills and jobs that take only the room that the bucket has | [bucket-share](bucket-share.md) |
| [own-cores.patch](own-cores.patch) | See its entry | A core for each busy loop, and short time slices | [own-cores](own-cores.md) |
| [cheap-background-work.patch](cheap-background-work.patch) | See its entry | A model of one node's disk cache under moves and builds | [cheap-background-work](cheap-background-work.md) |
| [leader-packets.patch](leader-packets.patch) | See its entry | A fuller model of the leader's packets, and a design that lost | [leader-packets](leader-packets.md) |
| [word-varints.patch](word-varints.patch) | `46c9d72` | Reading and writing a number of varying length as one word | [profiles-against-0.3.1](profiles-against-0.3.1.md) |
| [late-prepares.patch](late-prepares.patch) | `46c9d72` | Refusing a prepare that comes after its abort | [profiles-against-0.3.1](profiles-against-0.3.1.md) |
| [one-sample-of-times.patch](one-sample-of-times.patch) | `2c115e9` | A first cutoff that samples a large type only once | [profiles-against-0.3.1](profiles-against-0.3.1.md) |
| [hand-over-refusals.patch](hand-over-refusals.patch) | `beb79ea` | A log of each node's misses, refusals and tiers | [hand-over-refusals](hand-over-refusals.md) |
| [light-load-waves.patch](light-load-waves.patch) | See its entry | Nodes replicate together, in waves | [light-load](light-load.md) |
| [light-load-proxy-waves.patch](light-load-proxy-waves.patch) | See its entry | Proxies send in waves too | [light-load](light-load.md) |
