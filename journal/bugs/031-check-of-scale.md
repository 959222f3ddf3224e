# A check of the changes for scale

Someone who did not write them read the changes since c4914c9f, and ran the build of f19e03d6 on real processes. **No loss of data and no wrong answer was
found**, and no code was changed. All runs had four cores of an overloaded machine, at the lowest priority and with the JVM's first compiler only, so they say
little about time.

## What was read

| Change | Looked for | Verdict |
|---|---|---|
| Proofs as changes (B12) | Lost, repeated and reordered reports, a new leader, a revived node, finalizing | A leader that lacks the base revision says so, and is sent the rest. No gap found |
| Agendas | What a function of due times leaves out: purges by the clock, new cutoffs, failed jobs, stand-ins, index reports | Each stays due or is woken. Purges by the clock rest on erasure's rounds |
| The leader's indexes and deltas | A node that changes without a new version, and changes out of order | None |
| Phases and rights | A commit after a termination, and a review after the point of no return | `commit` checks the lifeline first. No such review found |
| Batches that pass fences | A build or a staged delete that passes its constraint's drop or its lock's end | Those rises name the entries' label or the vertex |
| Sealed last labels | Writers and readers on both sides of the secret's arrival | A reader looks in both places |
| Index jobs, routing, the median, stage timers | Slots not given back, stale routes, fields sent below level 3 | Nothing found |

c3447d2a had undone several earlier commits by accident. They have been applied again, and `RebuiltDeleteKeyTest` and `KeyedCommandTest` passed with them. A search of
the whole round for files that went back to earlier contents showed no other accident that still stands. It cannot see a partial undoing.

## Buckets and upgrades

Five nodes without disk caches, three members and three endpoints took writes all the time. After each step a scan and three lookups were compared with every
acknowledged write. The faulty endpoint stayed for 20 s or more, and then the real one came back.

| Step | Result |
|---|---|
| Half of the processes on 0.3.1: an index, the leader killed, then an earlier copy of one endpoint | All five nodes refused the copy and added nothing. Nothing lost |
| The rest upgraded, finalized during a checkpoint and a new index, and the leader killed | Nothing lost, and the index became ready |
| An earlier copy, with the leader killed, and another with all nodes killed | Refused, with nothing added or lost |
| A copy with the latest barrier but without its 12 newest segments: alone, with the leader killed, with three nodes and the leader killed, and with all nodes killed | Refused each time, and nothing lost. Before they noticed, the nodes once added a barrier and a file of the archive, and once deleted seven objects there. 0.3.1 refused it too |
| An empty endpoint, and a node restarted meanwhile | Refused. That node stopped, as the manual says. Nothing lost |
| At the end, all nodes killed and started | All 26,420 acknowledged vertices were there |

One run looked like a bug: the cluster took a copy that lacked 12 segments as its bucket. A checkpoint had begun while that endpoint was down, and its flushes, which went
to the other endpoints, seem to have rewritten those small segments from memory. Two more runs forced that order. Both took the copy, and after all nodes were killed, both read
every acknowledged write from it. So it lacked nothing that was needed. In another run, whose checkpoint began only with the copy's start, the copy stayed refused.

Five runs ended early through faults of the scripts: one could not find the leader, one wrote too much in a transaction, one did not restart the node that had
stopped, and two waited for a cluster that was rightly refusing its bucket.

## Work that must come unasked

| On 64 idle partitions | Came after |
|---|---|
| The five-minute flush | 295 s |
| With `--erase-within 10m`, a node and the directory killed: all rows deleted, and edges expired by a retention of 60 s, gone from the bucket and the nodes' folders | 82 s and 72 s |
| The same beside 80,000 vertices that stay, so that only the clock calls for a purge | 324 s |
| A new index, with the leader killed at once (on the cluster above) | 1.2 s |

## The checker of promises

Four scenarios ran once each, two at a time, with seed 31, 100 s of faults and half the pace. **Each ended with a violation**, and none was run again.

| Scenario | Checks that held | Violated |
|---|---|---|
| `failover` | 29 | 26 of 2,049 answers after a heal took over 5 s. Those that it printed followed a restart of all processes, with the cores 100% busy |
| `unique` | 15 | The same, for 2 of 1,186 |
| `ledger-bucket` | 89 | The same, for 1 of 364. Three reads of a checkpoint by a limited user each lacked a row |
| `narrowed` | 13 | 2 of 45 cold scans with a `LIMIT` took 8 and 13 s |

The three rows are hidden by rule K13. The record shows that the vertex of each was given the denied label after the checkpoint: two by `SET`, and one by a delete and a
create. The checker's model goes only by the labels at the checkpoint, so it is the model that needs to change.

The slower scan spanned a kill of the blob service, and spent 8.3 s in `hedge`. The other began with a pause of its proxy of 1.5 s, and the slow log has no line for it. A third scan,
which the checker passed, spent 4.6 s in `admission`. Neither wait was explained, and 0.3.1 was not run for comparison. Availability needs a run on idle cores.

## Not tried

`take-bucket`, a rollback before finalizing, more than three endpoints, a new node beside a stale copy, benching, sealed labels across a restore on real processes, and
the median's arithmetic beyond reading it.
