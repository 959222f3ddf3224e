# Can the checkers fail?

A simulator that passes proves little until it has been seen to fail. So we broke 32 rules of [the protocol](../docs/protocol.md), one at a
time, and ran 200 seeds against each. The unbroken code passed the same seeds. `keystone verify` was run against [six of them](verification.md).
There are now [many more](#every-variant), in `sim/broken-rules/rules`, and `sim/broken-rules/run` repeats the experiment with those.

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

The rules of conflicts, X1 to X4 in this entry, are now named H1 to H4, since X came to mean erasure. F4 is now F4a.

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

## Every variant

These are the 417 variants in `sim/broken-rules/rules`, each with the check that must catch it. A name is that of its rule in
[the protocol](../docs/protocol.md), with a suffix. H is the table of conflicts, L flow control, and Sec users' rights. The table is drawn
from those files, and is not the result of one run. [A review](bugs/f-rules-judged-by-tests.md) tried the simulator's seeds on some that a test judges.

| Variant | What is broken | Judge |
|---|---|---|
| A1a | The archiver keeps an answer that lacks a pending commit | The simulator |
| A1b | The archiver takes a partition's first chunk for all of it | The simulator |
| A2 | A scan starts at its mark, and not at what was pending there | The simulator |
| A4 | An epoch never has the catalog | The simulator |
| A5 | The coordinator confirms every spill again | `ArchiveProgressTest` |
| A7a | A flush passes the frontier without a spill | The simulator |
| A7b | A flush forgets the spills that the frontier has yet to pass | The simulator |
| A8 | A manifest keeps no import for the archive | `KeptHistoryTest` |
| A10 | The sweep deletes the epochs up to the frontier | The simulator |
| A10b | The archive is swept only once for each start | `KeptHistoryTest` |
| A11 | A sweep deletes what an unfinished restore has staged | `StagedObjectsTest` |
| A12 | A partition's share of a segment runs on into the next partition's | The simulator |
| A13a | The partitions of a shard that failed are left out of the epoch | The simulator |
| A13b | A shard keeps a writer that fails | `ArchiveProgressTest` |
| A13c | A checkpoint asks only primaries | `ArchiveProgressTest` |
| A13d | A backup does not pass a checkpoint's wish to its primary | `ArchiveProgressTest` |
| A14 | A report of the time is taken to be fresh | `HistoryTimeTest` |
| A14a | A checkpoint is dated as it is asked for | `DatedCommandTest` |
| A14b | A clock that has leapt is held to the reports from before | `HistoryTimeTest` |
| A14c | History is dated before the nodes have judged a leap | `HistoryTimeTest` |
| A14d | A clock that was found wrong is not doubted again | `HistoryTimeTest` |
| A14e | An epoch is dated by a clock in doubt while the nodes are silent | `HistoryTimeTest` |
| B2 | A bucket without the cluster's marker is taken for its own | `BucketTest` |
| B2a | A process that never read every marker may write | `SilentEndpointTest` |
| B2b | Any one marker renews a lease | `SilentEndpointTest` |
| B2c | The newest objects of a partition that is down are forgotten | `RecentBucketCopyTest` |
| B2d | A node looks only for the newest objects of its own partitions | `RecentBucketCopyTest` |
| B2e | A process has its first lease before each live node has been heard | `RecentBucketCopyTest` |
| B2f | A change goes to an endpoint whose marker was read long ago | `BucketLeaseTest` |
| B2g | What one node finds at an endpoint is kept from the others | `BucketRequestsTest` |
| B2h | A marker alone renews the lease | `BucketLeaseTest` |
| B3a | Any outdated marker is mended | `SwappedBucketTest` |
| B5a | Nobody looks for the takeover record of a later owner epoch | `LateMarkerTest` |
| B7a | A manifest is logged without reading its objects back | `SwappedBucketTest` |
| B7b | A good marker is enough, though the newest upload is missing | `SwappedBucketTest` |
| B7c | Only a process's own uploads show that a copy is old | `SwappedBucketTest` |
| B8a | A manifest is logged without an upload barrier | `UploadBarrierTest` |
| B8b | A barrier is written where the one before is missing | `UploadBarrierTest` |
| B8c | An upload counts though its barrier lies in another bucket | `UploadBarrierTest` |
| B8d | A barrier also serves those who asked after it was ordered | `UploadBarrierTest` |
| B8e | The directory logs a rival of the latest barrier | `BarrierTableTest` |
| B9a | A throttled read is repeated at the same pace | `BucketRequestsTest` |
| B9b | A throttled reading ends the lease | `BucketLeaseTest` |
| B10 | A connection is used although it lacks the marker | `SwappedEndpointsTest` |
| B10a | A connection is used although the store has withheld the marker | `SwappedEndpointsTest` |
| B10b | A restore does not have its source's connections checked | `RestoreConnectionsTest` |
| B10c | Connections to a bucket with no marker and no places are not checked | `UnrecordedEndpointsTest` |
| C4 | A setting that was held up undoes a later one | `SettingTest` |
| C5 | A commit passes rises of the fence that are no longer remembered | `UnrelatedFenceTest` |
| C5b | A blind write passes the drop of a key | `WriteBesideDroppedKeysTest` |
| C5c | A commit passes the lock of a vertex that it writes | `ClosedVertexTest` |
| C5d | The directory lets a commit pass whatever has been fenced meanwhile | `WriteBesideDroppedKeysTest` |
| C5e | A proxy joins two histories across rises that it has missed | `UnrelatedFenceTest` |
| C5f | A proxy takes a rise for one that it knows, because both start from one version | The simulator |
| C6 | A live session's uploads are deleted | `OrphanTest` |
| C6a | An import that began before a hand-over is swept | `OrphanTest` |
| C7a | A change of expiry is published by its call | The simulator |
| C7b | A transaction's reads ignore its own cutoffs | `CatalogCommitTest` |
| C7c | A key is declared though its label has come into use | `CatalogCommitTest` |
| C7d | A refused change leaves those before it in place | The simulator |
| D1 | A write that was planned before the feed was turned on may commit | `ChangeFeedTest` |
| D2a | A row is read at its commit's version | The simulator |
| D2b | A commit's earlier rows lack the other commits of its version | The simulator |
| D2c | Rows are read without the verdicts | `ChangeFeedTest` |
| D2d | A spill has no feed records | The simulator |
| D2e | An edge's end tells its labels to its own shard | The simulator |
| D2f | An edge's end tells only one side of its transaction | `FeedCopiesTest` |
| D3a | A cursor within a transaction skips the rest of its version | The simulator |
| D3b | A cursor from before the feed was last turned on is accepted | The simulator |
| D4 | A reader takes the latest epoch for the one that it seeks | The simulator |
| D5 | A read ends at the frontier, though that lacks acknowledged writes | The simulator |
| D5c | A query at a checkpoint takes a later cursor | `ChangeFeedTest` |
| D5p | A query goes on past its transaction's version | `ChangeFeedTest` |
| D7 | A file's records are indexed in the order in which they were made | `EpochMergeTest` |
| D8a | An edge that has expired still has its states | `FeedCopiesTest` |
| D8b | An expiry follows the commits of its version | `FeedCopiesTest` |
| D8c | An epoch has only the catalog's sample of cutoffs | `FeedCopiesTest` |
| D9a | A relabelled vertex's edges have no records | `SightInFeedTest` |
| D9b | They lack the edges that earlier commits of its version wrote | `SightInFeedTest` |
| D9c | A vertex that is deleted and created again is not taken for relabelled | `SightInFeedTest` |
| D10a | A far end is taken as it was read | `SightInFeedTest` |
| D10b | One that is read after the epoch's end lacks the changes in between | `SightInFeedTest` |
| D10c | A far end is read without its pending commits | `SightInFeedTest` |
| D11 | An expired edge has no event where the last release gives one | `ChangeFeedTest` |
| D12 | A cursor outlives its user's ids | `HiddenDataTest` |
| E1a | Reads are not told the cutoff | The simulator |
| E1b | A read takes the newest cutoff, and not its snapshot's | The simulator |
| E1c | A degree counts the expired edges of a long list | The simulator |
| E2a | The leader goes by its own clock | `RetentionTest` |
| E2b | A member believes a jump of its clock | `RetentionTest` |
| E2c | The members' time is believed without the nodes' | `RetentionTest` |
| E2d | One node's clock is enough | `RetentionTest` |
| E2e | A leap of every clock is believed | `AllClocksAheadTest` |
| E2f | An outage that the nodes have timed is not made up for | `AllClocksAheadTest` |
| E2g | Time that was counted from wrong clocks outlives their correction | `AllClocksAheadTest` |
| E3 | A merge drops what has expired by now, and not by its manifest's version | The simulator |
| E3b | A flush drops what has expired by now, and not by its own version | `LateEdgesTest` |
| E4 | A write that was judged before a retention was set may commit | `LateWriteTest` |
| E5a | A type stays open while its times are judged | `JudgedAtCommitTest` |
| E5b | A commit takes another's rise of the fence for its own | `JudgedAtCommitTest` |
| E5c | A shorter retention is judged on an empty type that stays open | `ShorterRetentionTest` |
| E6 | A new time does not hold its edge's pair | `ExpiredWriteTest` |
| E6a | A MERGE does not look for its pair's shared holds | `ExpiredWriteTest` |
| E7a | A rival's fence is opened, and its command may still come | `ShorterRetentionTest` |
| F1 | A flush passes a pending transaction's snapshot | The simulator |
| F2a | A manifest is installed before it is replicated | The simulator |
| F2b | The cut drops what committed above the flush | The simulator |
| F4a | A sweep deletes objects of any term | The simulator |
| F4b | A sweep deletes the objects of a job that is running | The simulator |
| F4c | A sweep leaves the later terms of an earlier owner epoch | `OrphanTest` |
| F7a | A merge's inputs are still read below its cursor | The simulator |
| F7b | A supernode's first segments are read before its last is written | The simulator |
| F7c | A scan reads a segment outside its live range | `StoreModelTest` |
| F7d | A job takes a long list up at the last edge that the one before wrote | The simulator |
| F7e | A merge that is taken up again drops tombstones that hide rows below it | The simulator |
| F7f | A merge goes on without an input that a flush of an earlier term had claimed | `MergeStepsTest` |
| F7g | A flush absorbs a segment that a merge has begun on | `MergeStepsTest` |
| F8a | Records are swapped out before they are replicated | The simulator |
| F8b | Pending changes are swapped out | The simulator |
| F8c | A new change hides its vertex's swapped ones | The simulator |
| F8d | Swap space is freed before its copy is flushed | The simulator |
| F8e | A read resumes on a copy that has been dropped | `DroppedCopyTest` |
| G1 | A proxy keeps a user's rights past a change of its roles | `RolesTest` |
| G2 | A transaction's reads are not held against newer rights | `ChangedRightsTest` |
| G3 | A batch does not answer for what earlier ones relied on | `ChangedRightsTest` |
| H1 | A new edge does not guard its ends against deletion | The simulator |
| H2 | Pending writes do not conflict | The simulator |
| H3a | A transaction that scanned takes a shared hold | The simulator |
| H3b | A transaction that sought a vertex without holding it takes a shared hold | The simulator |
| H3l | A transaction whose test of a label the catalog answered takes a shared hold | `CatalogChangesTest` |
| H3r | A write that rights allowed by a label without a key takes a shared hold | `WriteBesideLabelTest` |
| H4a | A write that changes no property of a vertex takes no hold | The simulator |
| H4b | A write that changes no property of an edge takes no hold | The simulator |
| I1a | An index of terms takes no keys from column copies | The simulator |
| I2a | An index build that fails holds merges up | `FailingBackfillTest` |
| I2b | A file on keys that release 0.3.0 built is believed | `KeyTermRepairTest` |
| I2c | A merge waits for as long as a failed index build is set aside | `FailingBackfillTest` |
| I3a | A closed vertex takes writes | `ClosedVertexTest` |
| I3b | A write that was planned before a vertex was closed may commit | `ClosedVertexTest` |
| I3c | A lock ends with its session | `ClosedVertexTest` |
| I3d | A delete that keeps losing never closes its vertex | `BusyVertexTest` |
| I3e | Writes pass before the deletes of an earlier release are closed | `InheritedDeleteTest` |
| I3f | A transaction waits for a lock or a fence with its turn held | `TurnBehindFenceTest` |
| I4 | A slow update that keeps losing reserves nothing | `SlowUpdateTest` |
| I4b | A wide update that keeps losing never reserves its labels | `WideUpdateTest` |
| I4c | A blind write that keeps losing reserves nothing | `BlindBatchTest` |
| I4d | A turn never lapses | `SlowUpdateTest` |
| I4e | Rivals wait for a turn, and then for a whole lock | `SlowUpdateTest` |
| I5a | An attempt moves though its reads give other answers | `SlowUpdateTest` |
| I5b | An attempt moves though a read has more rows than it had | `SlowUpdateTest` |
| I5c | An attempt moves past a name that it did not know | `SlowUpdateTest` |
| I5d | An attempt whose version is too old does not move | `SlowWriteBesideFlushesTest` |
| I5e | A whole row is not compared | `SlowUpdateTest` |
| I5f | The order of a page's rows is not compared | `MovedUpdateTest` |
| I5g | An attempt moves past a change of its rights | `MovedUpdateTest` |
| I5h | A run does not move before it reads what keeps changing | `SlowUpdateTest` |
| I5i | A read that is open during a move goes on at the old snapshot | `MovedUpdateTest` |
| I5j | A run that may move fetches whole rows | `SlowUpdateTest` |
| I6 | A replay is given the kept rows though storage gave others | `ReplayedOrderTest` |
| K1 | A checkpoint is pinned only until it is ready | The simulator |
| K3 | A checkpoint's pin ends while its description stays | The simulator |
| K3b | A description of an earlier owner epoch stays while its version is later | `KeptHistoryTest` |
| K3c | A description stays for another checkpoint of its entry | `CheckpointTest` |
| K8a | A node deletes an inherited object before its release | `KeptHistoryTest` |
| K8b | A sweep deletes inherited objects that are in use | `KeptHistoryTest` |
| K8c | A restore in place takes over only those that the bucket's records of heirs name | `SharedBucketsTest` |
| K8d | No node finishes a restore that died after its attach | `RestoreTest` |
| K8e | The folders that an earlier release forgot are never taken over | `KeptHistoryTest` |
| K9 | An erasure leaves the archive | `KeptHistoryTest` |
| K10a | A backup trusts the objects that the bucket lists | `BucketBackupTest` |
| K10b | A cluster that was put back adds to its abandoned backups | `BucketBackupTest` |
| K10c | A backup looks only for its own cluster's marker | `SharedBucketsTest` |
| K11a | A backup spares only the objects of its own cluster's backups | `BucketBackupTest` |
| K11b | A backup does not look again after it has announced a removal | `BucketBackupTest` |
| K11c | A backup does not look for claims after it has deleted descriptions | `BucketBackupTest` |
| K11d | A backup relies on an object that a removal names | `BucketBackupTest` |
| K11e | A backup removes those of other owner epochs | `BucketBackupTest` |
| K12 | A bucket of backups is used with any list of endpoints | `BucketBackupTest` |
| K13 | A delete leaves no record of its labels | `LastLabelsTest` |
| K13a | A key's later ending replaces the earlier | `LastLabelsTest` |
| K13b | Records go while a checkpoint lacks them | `LastLabelsTest` |
| K13r | A key that its delete's commit creates again is hidden by labels that were never committed | `RecreatedKeyTest` |
| K14a | A restore in place does not look for one that has overtaken it | `RestoreTest` |
| K14b | An heir leaves the uploads of a restore that it has superseded | `RestoreTest` |
| L1 | A line that holds a lazy message back is not looked at again | The simulator |
| L2 | A node does not follow its senders' period | `FlowControlTest` |
| N1 | A patch of part of a composite index has no fingerprint | The simulator |
| N2 | A locator keeps only some partial fingerprints | The simulator |
| N3a | A copy leaves out its unflushed values | The simulator |
| N3b | A partition that could not be read counts as empty | `ValueTableTest` |
| N4a | A locator's answer is used for a version that flushes had passed | `LocatorTest` |
| N4b | A lookup takes the latest values before its version has come | `LocatorTest` |
| N4c | A lookup leaves out the partitions of its own writes | `LocatorTest` |
| N4d | A speculative read trusts a locator that flushes had passed V for | `LocatorTest` |
| N5a | A commit does not list its values | The simulator |
| N5b | A proxy that has missed values trusts a locator that lacks them | `LocatorTest` |
| N6a | A write planned before an index became selective may commit | `LocatorTest` |
| N6b | A write of edges passes the fence of their index | `LocatorTest` |
| P1a | A backup accepts appends of an older epoch | The simulator |
| P1b | A placement change is not a compare-and-set | `RaceTest` |
| P2 | A primary stops waiting for a slow backup by itself | The simulator |
| P3 | The in-sync set may shrink to one | The simulator |
| P4a | Records count as replicated before the term's own | `RaceTest` |
| P4b | Truncation does not undo its records' effects | The simulator |
| P5a | The primary does not wait for a joiner | The simulator |
| P5b | The primary gives up on a joiner after asking for it | `RaceTest` |
| P5c | A late offer resets a joiner | `RaceTest` |
| P6 | A joiner drops its old copy at the offer | `MoveTest` |
| P7a | One report is enough after a power loss | `FailureTest` |
| P7b | The lowest report wins | The simulator |
| P7c | A folder that returns behind its position counts | `OldFoldersTest` |
| P7e | A log file that is not listed is trusted | `LogFolderTest` |
| P7f | Files are retired while they are still listed | `LogFolderTest` |
| P7g | A commit does not say how far its replicas' logs have reached | `OldSnapshotsTest` |
| P7h | Nor does the report that it is finished | `OldSnapshotsTest` |
| P7i | A primary's request is logged before its peers' positions | `BarelyOldFoldersTest` |
| P7j | The first start after an earlier release does not wait for every node | `EarlierReleaseFolderTest` |
| P7j1 | Two folders of an earlier release need no third | `EarlierReleaseFolderTest` |
| P7j2 | The members do not pool the commits that they remember | `InheritedCommitsTest` |
| P7k | Such a folder's lack of a copy means that the partition is empty | `EarlierReleaseFolderTest` |
| P7l | An earlier release's logs need not hold the last commit | `EarlierReleaseFolderTest` |
| P7m | Their first records are not compared | `EarlierReleaseFolderTest` |
| P7n | One of them may run past another's manifest without having it | `EarlierReleaseFolderTest` |
| P7o | One of them may have a commit that the directory never made | `EarlierReleaseFolderTest` |
| P7o2 | One of them may have a commit at a version that committed nothing | `EarlierReleaseFolderTest` |
| P7p | One partition's may lack the other half of an edge that another's has | `EarlierReleaseFolderTest` |
| P7q | A half that is only prepared counts as missing | `EarlierReleaseFolderTest` |
| P8c1 | A backup leads without having offered to | `BalancerTest` |
| P8c2 | A node offers to lead while it is cold | `MoveTest` |
| P8c3 | In an outage of the bucket, a benched primary does not take its partitions back | `BenchedInOutageTest` |
| P8c4 | In an outage of the bucket, a node offers to lead what it has never served | `BenchedInOutageTest` |
| P10b1 | A late link between two nodes is left in their sets | `BenchingTest` |
| P10b2 | Links are blamed though many nodes are complained of | `BenchingTest` |
| P10c | Nodes are benched for lapses that all of them have | `BusyCoresTest` |
| P10c2 | Lapses are waited out whatever that costs | `WideStallsTest` |
| P10c3 | A lossy node's complaints make the group seem noisy | `TrialTest` |
| P10d | A node that is short of cores blames others as soon as any would | `ShortOfCoresTest` |
| P10d2 | So does a member of the directory | `SlowLeaderTest` |
| P10e | A new leader starts with no patience | `InheritedPatienceTest` |
| P10e2 | A new leader takes it that it has seen the longest lapses | `JudgeTest` |
| P10s | The lapses of nodes that have died make the leader patient with the next | `JudgeTest` |
| P10z | Two benched nodes make a zone of any size a failing one | `FailingZoneTest` |
| P11a | Benching may leave one member | The simulator |
| P11b | A primary stops waiting for a late backup before it is benched | The simulator |
| P12 | A benched node never gets further than catching up, even once it is let back | The simulator |
| P12s | A stand-in copies the old data of a benched primary | `StandInTest` |
| P13 | A node that was benched is added on what it had acknowledged while nobody waited for it | The simulator |
| P14a | A join asks on an acknowledgement from an earlier epoch | `RaceTest` |
| P14b | A join that has asked outlives its epoch | The simulator |
| P15a | A new leader evens out load before it knows what partitions weigh | `BalancerTest` |
| P16 | A primary that cannot flush keeps the lead | `UnfitPrimaryTest` |
| P16a | A node whose uploads fail counts as usable | `HangingUploadsTest` |
| P16b | Offers to lead are ignored in an outage of the bucket for all | `BenchedInOutageTest` |
| Q1 | A partition counts as lost while one of its nodes is still away | `RebuildTest` |
| Q2 | A write that was prepared before the loss may commit after the rebuild has read the others | `RebuildTest` |
| Q3a | An import's edges are not mended | `RebuildTest` |
| Q3b | A mended edge's end is left without a row | `RebuildTest` |
| Q3t | A rebuild replays what the bucket's former owner went on to archive | `RebuildHistoryTest` |
| Q4 | A rebuilt manifest lacks the checkpoints | `RebuildTest` |
| Q4b | A rebuild keeps no spill of what it has mended | `RebuildTest` |
| Q5 | The entries of constraints stay as they are | `RebuildTest` |
| Q5b | A rebuild drops the constraints that pass the limit | `ReinstateTest` |
| Q5c | A rebuild leaves locators their values | `ReinstateTest` |
| Q5d | A checkpoint from during a rebuild becomes ready | `RebuildHistoryTest` |
| Q5i | An import takes a value of a constraint that is being built again | `UniqueImportTest` |
| Q5r | A write takes a value of a constraint that is being built again | `RebuildTest` |
| Q6a | A transaction's idempotency key is logged in its own partition only | `RebuildTest` |
| Q6b | A mended half has no witness | `RebuildTest` |
| Q6e | A command's key is lost with its partition | `RebuiltCommandKeysTest` |
| Q6f | A rebuild frees the key of a delete that goes on | `RebuiltDeleteKeyTest` |
| R2a | A node answers for any copy id | `CommitTest` |
| R2b | A replica answers below its flush | The simulator |
| R4 | The proxy ignores pending transactions | The simulator |
| R5 | A proxy that is sent only the new decisions forgets the others | The simulator |
| R5b | A proxy forgets the oldest unfinished decisions too | The simulator |
| R5c | A proxy that has missed decisions which the leader no longer keeps is sent only the later ones | `RecentDecisionsTest` |
| R5d | A new leader takes it that it has encoded every decision | `RecentDecisionsTest` |
| R11a | A commit does not list its outliers | The simulator |
| R11b | A write planned before a value was declared may commit | `OutlierTest` |
| R11c | A filter answers for versions before its own | `IndexOutliersTest` |
| R11d | A filter outlives its declaration | The simulator |
| R11e | A loaded filter lacks the outliers since it was copied | `OutlierTest` |
| R11f | A proxy loads a copy that is older than its backlog | `OutlierTest` |
| R12a | The nodes behind a late relay are blamed for it | `CensusTest` |
| R12b | A node that its relay cannot reach is asked through that relay again | `CensusTest` |
| R12c | A relay that reaches none of its nodes is left for each of them in turn | `CensusTest` |
| R13a | An answer from one address settles what the other owes | `ReadRouterTest` |
| R13b | A busy node's core loop is still sent reads | `ReadRouterTest` |
| R13c | Reads take the core loop for as long as they like | `ShortReadTest` |
| R13d | The core loop answers a long read whole | `ShortReadTest` |
| Sec1 | The far ends that a read is given are taken to be visible | `LimitedUserTest` |
| Sec2 | A unique constraint's entry shows though its value is hidden | `RolesTest` |
| Sec3 | A statement's own labels decide what it sees | `OwnLabelsTest` |
| Sec4 | A row that is read again hides what the statement has set | `OwnLabelsTest` |
| T2 | A query takes the reply to a tick sent before it arrived | `RandomFaultsTest` |
| T3 | An expired session can commit | `ExpiredSessionTest` |
| T4a | A leader's version is used without a follower's word | The simulator |
| T4b | A follower in a later term counts for the leader | The simulator |
| T4c | A follower's answer to an earlier tick counts | The simulator |
| T4d | A member that is listed twice confirms its own version | `TickLinkTest` |
| T4e | A follower that is listed twice counts twice | `TickLinkTest` |
| T5a | A follower never stands against a late leader | `SlowLeaderTest` |
| T5b | One follower's accusation is enough | `SlowLeaderTest` |
| T5c | A leader is judged by itself, and not beside the other members | `SlowLeaderTest` |
| T5d | A leader yields for loss that it has had since it took office | `SlowLeaderTest` |
| T5e | A leader that is cut off from the nodes stays | `UnfitLeaderTest` |
| T5f | A leader whose disk has stalled stays | `UnfitLeaderTest` |
| T5p | A leader is replaced for every lapse, however many have ended by themselves | `SlowLeaderTest` |
| T6a | A late tick goes only to the members that were asked before | `SlowLeaderTest` |
| T6b | A new leader drops the ticks that it held | `SlowLeaderTest` |
| T6c | A new leader does not tell the storage nodes | `SlowLeaderTest` |
| T7a | An early answer is kept though what it read has changed since V | The simulator |
| T7b | An early answer is kept though it lists pending transactions | The simulator |
| T7c | An early answer is believed from a copy that may have left its set | `EarlyReadTest` |
| T7d | Early answers are not checked when a later one has met a change | The simulator |
| T7e | A recheck passes whatever it meets | `EarlyReadTest` |
| T7f | A replica takes what it has flushed to be old | `EarlyReadTest` |
| T7g | A second statement goes on without a recheck | `EarlyReadTest` |
| T7h | An early statement's catalog is not confirmed | The simulator |
| T7i | A filter of outliers answers before the version has come | `OutlierTest` |
| T7j | A second statement does not ask for the first to be validated | `EarlyReadTest` |
| T7v | Early answers are kept though V is later than R | `LateHandOffTest` |
| T9 | A proxy that is cut off from the leader does not go through a follower | `AddressListTest` |
| U1a | A change of a value leaves the old entry | The simulator |
| U1b | A writer takes an entry that exists | The simulator |
| U1c | A change of a label is not noticed | The simulator |
| U1d | Writers of a list and of an equal byte array do not conflict | `ByteArraysTest` |
| U2 | A writer leaves an absent entry alone during a build | `UniqueRaceTest` |
| U2b | A constraint that is still being built refuses a write for good | `WriteBesideBuildTest` |
| U3a | A lookup uses entries while they are being built | The simulator |
| U3b | A lookup misses what its own statement has written | `UniqueLookupsTest` |
| U3c | A lookup uses entries that are not checked yet | `UncheckedEntriesTest` |
| U3d | A plan outlives the end of a check | `UncheckedEntriesTest` |
| U4a | A write planned before a change of state may commit | The simulator |
| U4b | A write planned before a label became a second one may commit | `UniqueRaceTest` |
| U5a | A build passes over duplicates | The simulator |
| U5b | A build leaves out the last slices | The simulator |
| U5s | The slices of a proxy that has died count as done | `UniqueRaceTest` |
| U6a | A dropped constraint's entries are left for its successor | The simulator |
| U6b | Writers add entries after the drop | The simulator |
| U7a | A constraint is declared on a fenced label | `UniqueRaceTest` |
| U7b | An import attaches rows for which it has made no entries | `UniqueImportTest` |
| U8a | A tentative constraint is published without its entries | `CatalogCommitTest` |
| U8b | A tentative constraint outlives its session | `CatalogCommitTest` |
| U9 | A constraint on edges does not fence their writers | `ConstraintKindsTest` |
| U10 | A commit does not wait for required properties | `ConstraintKindsTest` |
| U11 | An earlier release's constraint is spared its check | `InheritedSchemaTest` |
| U11r | A backup's constraint is spared its check | `InheritedSchemaTest` |
| U11w | A write goes by entries that are not checked yet | `UncheckedEntriesTest` |
| U5w | A client is not told what another proxy has found | `UniqueRaceTest` |
| V2a | A process writes its build's own level | The simulator |
| V2b | A storage node never hears of a rise | The simulator |
| V2c | A proxy never hears of a rise | The simulator |
| V3a | An answer is written below the level of its request | `GreetingTest` |
| V4a | The level rises beside old nodes and sessions | The simulator |
| V4b | The level rises beside an old member | `FinalizeTest` |
| V4b2 | The level rises on a silent member's last answer | `FinalizeTest` |
| V4c | The log takes a rise that the leader has checked | `LevelRaceTest` |
| V4d | The log takes an old process that the leader has checked | `LevelRaceTest` |
| V4e | An old proxy is not told why it has no session | The simulator |
| V7a | A zone in maintenance is repaired | `MaintenanceTest` |
| W2a | A prepare is answered before it is replicated | The simulator |
| W2b | A prepare older than the flush is accepted | `CommitTest` |
| W2c | The floor rises only when the flush is installed | `RaceTest` |
| W2d | A backup acknowledges before its sync | The simulator |
| W2e | A primary does not wait for its own sync | The simulator |
| W2m | A primary logs a change that is malformed, or of another partition | `MisfitsTest` |
| W2n | A flush that passes a running snapshot forgets what it took | `OvertakenWriteTest` |
| W3 | A committed id is not remembered | The simulator |
| W3b | Such a flush forgets the transactions that it took | `OvertakenWriteTest` |
| W4a | A commit that was reported as unknown is sent again | `AbandonedWorkTest` |
| W4b | A read does not wait for an abandoned commit to be decided | `AbandonedWorkTest` |
| W4t | Writes commit though their transaction's changes of users are refused | `AdministrativeCallTest` |
| W5 | An outcome is acknowledged before it is replicated | The simulator |
| W6 | "Dead" is given to any epoch | `SessionTest` |
| W7 | A session is confirmed clean with transactions pending | `RaceTest` |
| W9k | A command leaves its key free | `KeyedCommandTest` |
| W9l | A key is not looked for again after a build | `CatalogCommitTest` |
| W9m | A repeat that began before the first had committed drops a later checkpoint | `KeyedCommandTest` |
| W11a | A primary does not look up what a speculative write presumed | The simulator |
| W11b | A change to a row since a speculative write's version is ignored | The simulator |
| W11c | A change to a pair's edges since then is ignored | The simulator |
| W11d | A speculative write that changed nothing says so | The simulator |
| W11e | A pending change does not count against a read-set entry | `ShortWriteTest` |
| W11f | A speculative write that read an edge ignores a new cutoff | `ShortWriteTest` |
| W12 | An early prepare is published though another statement has run | The simulator |
| W12b | A lock is given up before the prepare that replaces it | `RacingMergeTest` |
| W12c | An early prepare lapses under its commit | `OwnedPrepareTest` |
| W12d | A commit publishes the early prepare of writes that have cancelled out | The simulator |
| W13a | The answer to one part counts for the next | The simulator |
| W13b | A later part is taken for a repeat of the first | The simulator |
| W13c | A cut log keeps only the last part | The simulator |
| W14 | A small write waits for room with its snapshot and its other prepares | `FullRoomTest` |
| W15a | A prepare for another process is logged | `ReceiverTest` |
| W15b | An outcome for another process is logged | `ReceiverTest` |
| W15c | Records are sent to a process that is down | `ReceiverTest` |
| W15d | A write is sent to a primary that is down | `DownPrimaryTest` |
| W15e | A leader offers the processes that its log names | `CopiedDirectoryTest` |
| W15f | An erasure's cutoffs go to a node that is down | `ReceiverTest` |
| W15g | A new proxy is offered the proxies that the log names | `CopiedDirectoryTest` |
| W15h | A member answers another cluster's Raft | `ForeignRequestTest` |
| W16a | Work is taken after its deadline | `LateCommitTest` |
| W16b | Work is taken under another leader's deadline | `LateCommitTest` |
| W16c | Versions are given while overdue work is undecided | `LateCommitTest` |
| W16d | An unknown outcome is reported before the last tick's deadline | `LateCommitTest` |
| W17a | The answer to a piece settles the session's work | `LargeCommandTest` |
| W17b | A new leader is not sent the pieces again | `LargeCommandTest` |
| W18a | A proxy that was given up for good goes on with its transactions | `ActivityTest` |
| W18b | A proxy counts as having no transactions as soon as it is given up | `ActivityTest` |
| W18c | A proxy that is leaving goes on with its transactions, though nobody missed it | `ActivityTest` |
| W18d | A proxy misses only those that it has seen given up | `ActivityTest` |
| W18e | Only one proxy at each address is asked | `SharedAddressTest` |
| W18f | Another proxy at its address is taken for a silent one's restart | `SharedAddressTest` |
| W18g | A silent proxy is written off while it can still come back | `ActivityTest` |
| X1a | A flush does not say that it hides older rows | `ErasureTest` |
| X1b | A manifest counts as purged before its flush has passed the version | `ErasureTest` |
| X1c | A segment counts as purged while it holds rows whose tombstones have been dropped | `MergeStepsTest` |
| X2a | A node counts as purged though a pinned manifest is not | `ErasureTest` |
| X2b | A node counts as purged though an earlier job is running | `ErasureTest` |
| X3 | The log deletes its old files before the partitions are saved in a clean one | The simulator |
| X3a | A new primary does not look for an earlier one's late uploads | `OrphanTest` |
| X4a | A segment whose times are unknown counts as having no expired edge | `StartOfExpiryTest` |
| X4b | An upgrade starts the time for erasure again | `StartOfExpiryTest` |
| X5b | An erasure does not look for objects that nobody owns | `KeptHistoryTest` |
| X5c | An erasure asks the store only about its own folders | `KeptHistoryTest` |
