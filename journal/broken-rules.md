# Can the checkers fail?

A simulator that passes proves little until it has been seen to fail. So we broke 32 rules of [the protocol](../docs/protocol.md), one at a
time, and ran 200 seeds against each. The unbroken code passed the same seeds. The changes are in `sim/broken-rules/rules.txt`, and
`sim/broken-rules/run` repeats the experiment. `keystone verify` was run against [six of them](verification.md).

| | Broken rules caught |
|---|---|
| The simulator, checking answers, replies and placements | 15 of 32 |
| The simulator, also looking inside the replicas | 20 of 32 |
| That, and the unit tests | 32 of 32 |

We had expected the first figure to be near 30. A backup that acknowledged **before its sync** passed 200 seeds: to change an answer, that
needs power lost on the right nodes within milliseconds. Likewise a copy that lacks a write is seldom the one that a query asks. So we stopped
waiting for a wrong answer, and added invariants for the state that would give one:

- `DurableBeforeAnswer`: at each "prepared", a copy of every in-sync replica's disk is recovered, and must hold the transaction.
- `CompleteCopies`: at each commit, change of placement and forgotten decision, every in-sync copy must hold every committed transaction.
- `SoundLogs`: what one copy calls replicated, all have; nothing pending is older than a flush; manifests name only objects that exist; no
  copy returns to an old epoch.

They found no fault in the real code. The first of them did fail 45 of 100 seeds at first, wrongly: it took a transaction that its proxy had
already aborted for one that was lost.

| Rule broken | Simulator, before | Simulator, after | Unit test, if the simulator misses it |
|---|---|---|---|
| T2 a query takes an earlier tick's reply | - | - | `RandomFaultsTest` |
| T3 an expired session can commit | - | - | `SessionTest` |
| W2a "prepared" before it is replicated | wrong answer | `DurableBeforeAnswer` | |
| W2b a prepare older than the flush is accepted | - | `SoundLogs` | |
| W2c the floor rises only at install | - | - | `RaceTest` (new) |
| W2d a backup acknowledges before its sync | - | `DurableBeforeAnswer` | |
| W2e a primary does not wait for its own sync | - | `DurableBeforeAnswer` | |
| W3 committed ids are not remembered | wrong answer | a log prepares an id twice | |
| W5 an outcome is acknowledged early | wrong answer | `CompleteCopies` | |
| W6 "dead" goes to any epoch | - | - | `SessionTest` |
| W7 a session is confirmed clean too soon | - | - | `RaceTest` (new) |
| X1 an edge does not guard its ends | an edge to a deleted vertex | the same | |
| X2 pending writes do not conflict | a commit with no right | wrong answer | |
| R2a any copy id is answered for | wrong answer | - | `CommitTest`, `MoveTest` |
| R2b a read below the flush is answered | wrong answer | wrong answer | |
| R4 pending transactions are ignored | wrong answer | wrong answer | |
| P1a appends of an old epoch are accepted | the node's own check | `SoundLogs` | |
| P1b a placement change is no compare-and-set | - | - | `RaceTest` (new) |
| P2 a primary drops a slow backup by itself | wrong answer | `DurableBeforeAnswer` | |
| P3 a set may shrink to one | `SoundPlacements` | `SoundPlacements` | |
| P4a records are replicated before the term's own | - | - | `RaceTest` (new) |
| P4b truncation undoes nothing | the node's own check | a log that cannot be read | |
| P5a a joiner is not waited for | - | `CompleteCopies` | |
| P5b a joiner is given up after asking | - | - | `RaceTest` (new) |
| P5c a late offer resets a joiner | - | - | `RaceTest` (new) |
| P6 the old copy is dropped at the offer | - | - | `MoveTest`, `RaceTest` (new) |
| P7a one report is enough | - | - | `FailureTest`, `FailoverTest` |
| P7b the lowest report wins | an outcome at odds with the log | `CompleteCopies` | |
| F1 a flush passes a pending snapshot | wrong answer | `SoundLogs` | |
| F2a a manifest is installed unreplicated | - | `SoundLogs` | `RaceTest` (new), as well |
| F2b the cut drops commits above the flush | wrong answer | `CompleteCopies` | |
| F4 a sweep takes any term's objects | - | `SoundLogs` | `RaceTest` (new), as well |

The two simulator columns are from different commits, so a seed is a different run in each: R2a was caught by luck, and then was not. What the
simulator still misses needs one particular message held back across one particular change. Those are cheaper to arrange than to wait for, which
is what `RaceTest` does. Requiring each query's version to reach the directory's latest entry, which we added for T2, did not catch it either.

P4a survived longest. No client's answer depends on it, since every answer already waits for a record at or after the term's own. It could
matter only by letting a replica cut its log at an inherited manifest that a power loss with an old disk then takes back. So its test looks at
the primary's belief: a backup is let through to part of an inherited tail, and none of it may count as replicated. `SoundLogs` checks the same
at every append, but 100 seeds never left a backup that far behind at a failover.

The rules of conflicts, X1 to X4 in this entry, are H1 to H4 in `rules.txt`, since X came to mean erasure.

## What a run does and checks

1. The seed picks 3 to 5 storage nodes and 1 to 6 partitions, or, one time in ten, 24 to 30 nodes in three zones and 16 to 32 partitions. It
   also picks 1 to 3 proxies, warm or cold caches, zones for a third of the small clusters, and a subset of the faults. Limits are tiny, so
   that a few writes cause flushes, merges, long lists, chunked replies and log recycling. Half of the runs also take the steps of
   [erasure](../docs/erasure.md) about once a second. In three seeds of four, a loop's turn takes up to 0.25, 1 or 4 ms, and the events that gather
   meanwhile share the next turn, as they do in a server.
2. For 15 simulated seconds, clients write, read, expire edges, and build and drop indexes and a unique constraint, while faults overlap. Each fault lasts from 1 ms to 8 s.
3. Everything heals. Writes and reads must succeed, and each partition must return to three copies, each within 60 s.
4. One node is made slow under load. Writes and reads must succeed meanwhile, and it must be back in its sets afterwards.
5. Under load, up to five storage nodes are stopped gracefully, each as soon as the last has been started. No set may name one that has
   ended.
6. The same nodes lose power in turn, twice: first without waiting for repair, and then with it, when the others alone must answer.

| Faults | |
|---|---|
| Processes | Kill, a graceful stop that a kill may cut short, power loss of one or of all, pause |
| Slowness | One machine sends everything 60 ms late, has 2% of its messages resent after 10 or 200 ms, takes 60 ms for each sync, or stands still for 60 ms in every 80 |
| Network | Isolation of a machine or a zone, one-way cuts, a leader that only proxies can reach, loss, duplication, delay and reordering |
| Disks | Unsynced writes lost by the sector, an empty disk, an old image, a flipped bit, a full disk, failing syncs |
| Blob store | Delay, errors before or after the request took effect, outages, a node restarted with the wrong bucket. With cold caches, reads pass the real scheduler and a tiny disk cache, which each restart damages |
| Operator | Half of the partitions moving, drains |

Only one storage node at a time may have lost synced data, as [the protocol](../docs/protocol.md) requires.

| When | Check |
|---|---|
| Each message | An outcome that is sent agrees with the directory's log. Flow control holds nothing back for 0.2 s |
| Each directory entry | A transaction commits only after all its partitions are prepared. In-sync sets span two nodes, and change only with a higher epoch |
| Each "prepared" | Every in-sync replica's disk, if recovered now, holds the transaction |
| Each commit, move and forgotten decision | Every in-sync copy holds every committed transaction |
| Each append | What one copy calls replicated, all have. A primary calls nothing replicated before its own term. Nothing pending is older than a flush, and no manifest names a deleted object |
| Each reply | Its version is at least the directory's when the request began, unless it is an early read whose answer is the same at both. Whatever a write reports having read is true of some version since it began. An error is retryable, a timeout, or "outcome unknown" |
| The end | The committed operations are replayed on plain maps, in the directory's order. Each must have had the right to commit, at most once, and as its client was told. Each answer must equal the replay at its version. Read-then-write transactions of 120 shapes store what they counted, so a lost update shows. A reported duplicate must be real, and none may exist under a ready constraint |

The model that replaces Raft is only as safe as its members' folders. The directory's own simulations give members old and empty ones. A sweep fails a seed that is still running after 15 minutes.

## Rules that only a test can judge

Six later rules had no broken variant, because no history of answers shows that they are broken. A variant may now name the test that must catch it. All 15 are caught.

| Rule | Can breaking it give a wrong answer? | Variants | Caught by |
|---|---|---|---|
| T5 | No. It only chooses when a member starts an ordinary Raft election, which is safe at any moment | Never stands; stands alone; judges without comparing; yields for the network's loss | `SlowLeaderTest`, by delays and counts of elections |
| T6 | No. A held or repeated tick is a message that the network might have delayed or repeated, and its answer passes T3 and T4, which have variants of their own. A node takes a new leader's word only as a hint of where to send | A late tick goes no further; held ticks are dropped; nodes are not told | `SlowLeaderTest` |
| P10b | No. It proposes the same compare-and-set removal as P10a, so P1 to P3 hold whatever it picks | A late link stays; links are blamed in a general stall | `BenchingTest` |
| E2 | It loses data: edges expire early. Every reader still agrees on the cutoff, and the simulator's clients set cutoffs by hand | The leader's own clock; a jump is believed | `RetentionTest` |
| X1, X2 | No answer changes, but the command reports an erasure that has not happened | A flush hides rows without saying so; unflushed counts as purged; a pin is ignored; an earlier job is ignored | `ErasureTest` |

Two of the last four survived the tests that we had. Nothing left an old primary's upload hanging, and a poll that ignored unflushed deletions was held up by other
rewrites for long enough. Each now has a test. The real code passed both.

## Several events in a turn

A real loop handles all ready sockets, then its timers and tasks, and only then ends the turn. The simulator ended a turn after nearly every event, so it could not
reach [the stuck line](flow-control.md#a-line-that-stuck). Now a turn keeps its process busy for a random time, and what arrives meanwhile shares the next. The longest turn is 0, 0.25, 1 or 4 ms, by the
seed, and most are far shorter. Unit tests and the timing of writes keep turns that take no time.

Hedged reads would still hide a stuck line, so there is also an invariant: flow control that holds a message must send something within 0.2 s of running time. With the
bug put back (variant L1), seed 19 failed, out of 100 that were started. The real code passed seeds 1 to 60 and 101 to 250. Time still does not pass within a turn, and a proxy has one loop.

## On real processes

Apart from [those six runs](verification.md), four changes were put into the real jars, each for one 40-second run of `keystone verify`. It caught all four.

| Rule broken | Checks that failed, of 21 | Among them |
|---|---|---|
| W5 an outcome is acknowledged early | 4 | `BOTH_HALVES`, `EXACT_EDGES` |
| X1 an edge does not guard its ends | 3 | `NO_GHOST` |
| X2 pending writes do not conflict | 6 | `NO_LOST_UPDATE`, `ATOMIC` |
| R4 pending transactions are ignored | 10 | `ATOMIC`, `EXACT_EDGES` |

## The sweep before release 0.1.0

Seeds 1 to 10,000 passed at `7f92a7b`, with 313,308 faults, 4.3 million commits and 6.9 million answers checked. They took 70 to 90 minutes of
processor time.

## The sweep with slow faults and shared turns

Seeds 1 to 8,750 ran at `871fdabe`, and 8,001 to 10,000 at `19609ec9`, on two machines of 8 cores. None gave a wrong answer or stalled. On the faster machine a seed took 1 s of processor
time, and the slowest took 12 s in all; the other machine was about half as fast. An earlier sweep had left 304 seeds unfinished at a time limit. We cannot replay those, but ranges of seeds were then
dealt out in advance, so a few threads ran on alone. Seeds now come from one queue, and one that is stuck is named.

Seed 1799 failed. `CREATE CONSTRAINT IF NOT EXISTS` was refused because of a rival's constraint, which was gone again when the proxy looked, so it reported "already exists". It now tries again
if the name is free. That seed passes with the cure, and `UniqueRaceTest` arranges the race.

Seeds 1 to 10,000 then ran again at `8cd9fca0`, on 18 machines with 80 cores in all, and all passed.
