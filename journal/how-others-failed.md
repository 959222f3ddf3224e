# How other stores failed, and what would catch it here

These reports and their summaries came with the design; we did not reopen them. Each row names the tests that would fail if Keystone did the
same. Names in capitals are checks of [`keystone verify`](../docs/testing.md).

| Report | What happened | Why it should not here | Tests |
|---|---|---|---|
| dgraph-io/dgraph #4538 | Moves lost acknowledged inserts | Writes wait for a joiner from before it is asked for (P5) | `MoveTest.aPartitionMovedAwayAndBackUnderWritesLosesNothing`, `RaceTest.aJoinerThatHasBeenAskedForIsWaitedForEvenIfItFallsSilent`, the simulator's `CompleteCopies`, `DURABLE` |
| dgraph-io/dgraph #4496 | The new owner answered before it had the data, and the old one after deleting it | A read names a copy id that is in sync (R1, R2) | `MoveTest.theOldOwnerRefusesOnceItHasDroppedItsCopy`, `CommitTest.aWrongCopyIdIsRefusedAndNeverAnsweredAsEmpty`, `CompleteCopies` |
| dgraph-io/dgraph #8581 | A shard moved away and back was unreadable | Each join makes a new copy id | `MoveTest.aPartitionMovedAwayAndBackUnderWritesLosesNothing` |
| dgraph-io/dgraph #9792 | A long move timed out and restarted for ever | A join is given up for silence, never for its length, and goes ahead cold if warming drags | `StallTest.aMoveThatCrawlsFinishesInOneAttempt` |
| vesoft-inc/nebula #3030, #2867 | Leader changes lost halves of edges; concurrent writes left the halves with different properties | Both halves commit in one directory entry, and a change to an edge holds it exclusively | `ChaosTest`, `FailureTest`; the simulator's `TOUCH` and `UNPAY`, read from both ends; `BOTH_HALVES` |
| vesoft-inc/nebula #2874, #2507 | An index rebuild reported success with entries missing; was used after failing on one host | An index file is a function of one segment, and a replica scans a segment that lacks it (I1, I2) | `IndexesTest.lookupsEqualScansWhileABuildRacesWritesAndANodeDies`, the simulator's indexed questions, `INDEX` |
| vesoft-inc/nebula #2809 | A rebuild hung when its target was dropped | A backfill keeps no state but the manifest and the catalog | `IndexesTest.aBuildThatIsDroppedHoldsUpNeitherItsWaitersNorTheNext` |
| vesoft-inc/nebula #2997 | One rebalance failed on a dead host, and no other could start | A move is only a change of targets, which the next plan replaces | `BalancerTest.aDrainOutlivesTheLeaderAndItsFirstDestination` |
| vesoft-inc/nebula-graph #581 | Just after start-up a query returned nothing, with no error | A new process answers to none of the old copy ids | `StallTest.fromItsFirstInstantARestartedClusterRefusesOrIsRight`, `FailureTest.partitionsStayDownRatherThanAnswerAsEmptyWhenEveryLogIsDamaged` |
| JanusGraph/janusgraph #993 | Deleting a vertex while adding an edge left a ghost | A new edge guards both ends | The simulator's `LEAVE` against `TIP` and `LINK`, `StagedDeleteTest.itEndsAlthoughNewEdgesKeepArriving`, `NO_GHOST` |
| JanusGraph/janusgraph #1099 | An index pointed at a deleted vertex | Each hit is checked against the row at the reader's version | `IndexesTest.lookupsEqualScansWhileABuildRacesWritesAndANodeDies`, which deletes and re-creates keys; `SupernodeTest` |
| JanusGraph/janusgraph #1467 | Counting a supernode's edges timed out | Long lists carry their counts | `LongListTest.selectiveReadsLookAtLittleOfIt` and `deletesAreCountedBeforeAndAfterAFlush`, `SupernodeTest` |
| Kafka KIP-903 | A late request admitted a replica with a blank disk | The request names a copy id and an epoch (P1) | `MoveTest.aJoinerThatLosesItsDiskMidwayIsNotAdmittedEmpty`, `RaceTest.aLateRequestToAddAJoinerIsIgnored`, `FailoverTest.aJoinerThatHasDiedIsTurnedDownButTheEpochRises` |
| Kafka KIP-966 | The last in-sync replica lost data and truncated the others | A set never shrinks to one, and recovery compares two logs (P3, P7) | `FailureTest.writesWaitRatherThanRestOnOneCopy` and `powerLossOfAllLosesNothingWhateverOneDiskComesBackAs`, `FailoverTest.oneCopyIsNotEnoughWhileANodeIsMissing` |
| SlateDB RFC 26 | Garbage collection freed an object's name, and a stalled writer created it again | A name holds its term and job, and a deposed primary's manifest is never replicated (F3, F4) | `StallTest.aDeposedPrimarysLateUploadTouchesNoNameOfItsSuccessor`, `RaceTest.aSweepTakesOnlyWhatEarlierTermsLeft`, `UpkeepTest.whatEarlierPrimariesLeftBehindIsSwept` |

A late upload that lands after its successor's sweep is never read, but stays in the blob store until its own node deletes it or a later term sweeps.
[broken-rules.md](broken-rules.md) shows which of these tests have been seen to fail.
