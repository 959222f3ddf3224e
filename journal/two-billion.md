# Two billion vertices on 96 machines

Only [release 0.1.0](large-graph.md#the-run-on-release-010) has run this graph. It takes 717 GB, so no single machine of ours can hold it.

## The questions

1. Do today's formats, the archive and the directory work with 16,384 partitions and a hub of 50 million edges?
2. At which rate does `churn` hold 50 ms, and what happens at 38,400 a second?
3. Does an index over 1.25 billion accounts get built to the end under load?
4. What do clients see when over 500 partitions go cold at once, when a machine is lost, and when a zone is?
5. Is every answer right, and does the audit pass afterwards?

## The runs

Two clusters ran c5dd9436, with 96 storage machines of 2 cores and 42 blob machines. Loading 743 GB took 240 and 274 s. The first had 36 proxies, and its
floor's p99 was 28 ms at 19,200 a second. The second had 24, and a floor of 54 ms at 9,600. All are single runs with `--least-busy`. No answer was wrong.

| Cluster | Offered | Seconds | p99 of traversals, writes, ms | Refused | Index build, s |
|---|---|---|---|---|---|
| First | 9,600 | 120 | 737, 1,262 | 0 | 65 |
| Second | 9,600 | 60 | 709, 1,188 | 0 | 78 |
| With the directory's fix in fda0c9fa | 9,600 | 60 | 1,409, 1,958 | 474 | 66 |
| The same | 38,400 | 60 | 4,391, 4,424 | 0 | 118 |
| With 5fb3d0b6's too, 94 nodes, and faults | 9,600 | 200 | 586, 1,004 | 799 | 99 |

The faults were four nodes restarting with empty caches, a machine destroyed, and a zone's nodes and member cut off for 35 s. All refusals came 12 to 14 s
after the first. The zone's loss gave six seconds with a p99 near 1 s. Two machines had vanished earlier, for an unknown reason. The audit found nothing wrong in
22.6 billion edges and 1.25 billion index entries. Its first lookup matched after 120 s; the second was refused, and the rest were not seen.

## What gave out

The leader was replaced about every 20 s under load. I guessed at the list of newest objects in each update, and was wrong. After loading, 72% of the members' loops
went on walking all who wait for upload barriers. Under load, 21% went on finding a late node's duties, and 6% on matching reported objects by pairs. The first and
last walks are gone. The second still took 12% while nodes restarted. **The elections went on, and no gain in latency was shown.**

Do not profile a member with Flight Recorder: JRaft takes its signal, and dumps metrics instead. One such run is left out above (594, 1,172 ms).

## The same test with today's code

[Half of it](half-cause.md) no longer collapses. The whole has twice the peers for every process, twice the heartbeats and commits for the leader, and the
hub of 50 million edges. It has not been run since, and no smaller cluster has these. The storage machines now have 4 cores, and there are 48 proxies.

1. Does 38,400 a second hold for five minutes, with no election and no refusal? If not, which stage and which role give out?
2. What changes when 2% of the partitions move and an index is built, and when four nodes come back with empty caches?
3. What do clients see when a machine is lost, and then another zone? Does the audit pass afterwards?
4. Where does each role's CPU go, and the bucket's bandwidth?
