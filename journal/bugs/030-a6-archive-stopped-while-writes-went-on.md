# The archive stopped while writes went on

**Found by** the tester of recovery and the tester of width and healing (models).

| How it showed on 0.3.0 | Cause | Fix |
|---|---|---|
| With one link between two of three nodes cut, no epoch was written. A restore had 3,620 of 9,340 confirmed vertices | An epoch had one plan: each partition's first copy, read by the shard's first source. A failure repeated that plan | Rule A13. A failed shard's partitions are written by the nodes of their own copies, in the same epoch, and the shard gets another writer |
| Checkpoints and backups to a bucket waited under the same cut | Only primaries were asked for manifests, and only being asked made them flush | Any in-sync copy answers. One that has no answer yet prompts its primary |
| At 180 flushes a second and a slow bucket, each epoch took longer than the last, and the feed stalled for good | The coordinator confirmed every spill of the cluster, 64 at a time, though each flush had confirmed its own. The later it was, the more flushes spilled | It confirms only the header and the shards' files |
| `status` said nothing of an archive that was minutes behind | Any move of the frontier counted as being up to date, and each election began the count again | Every member times the oldest change that the archive lacks (`ArchiveLag`) |

A copy that moves no longer fails a whole long epoch either, since its partition falls to the next copy.

**A trap.** The report said that all files but the shards' had been confirmed already. Feed records that are too many for an answer are
uploaded by the node that is read, and travel in the same list as spills, unconfirmed. That node now confirms them. Nodes of 0.3.0 do not, so
the coordinator confirms everything while one of them runs. The first try confirmed an empty list too, and the simulator's seed 6 halted a
node that had just started and had no lease yet.

**What lost.** Relaying requests through a third node needs a new message, so it would have worked only after `admin finalize`. Remembering
failed links needs a timer to forget them, and a shard's failure does not say which source was silent. Staying with "each node writes its
own" after any failure would have decayed into one upload a second for each node. A writer that changes on failure, and otherwise stays,
needs neither a timer nor a message.

**Afterwards,** on real processes: under each of four cuts the last epoch was under a second old after 12 s, and the restore had 11,540 of
11,680 vertices, where 9,840 were due. At 180 flushes a second an epoch began every 2 to 5 s. Ten feed queries took 3 to 6 s, and one 16 s.

**Cost.** The epoch that meets a cut takes up to two timeouts of 2 s more, and one upload for each node of the shard. With several cuts that
leave no node which reaches all of a shard's sources, every epoch does.

**Limit.** An epoch's header still lists every spill since the last, about 100 bytes each, however long a partition was down.

**Tests.** `ArchiveProgressTest` and `ArchiveLagTest`, with broken variants of A5 and A13. The first form of the test of flushes passed without the
fix. Making its reads slower did not help, as the broken variant showed: confirmations go to a store's endpoints, past the test's layer. Its cases of a node without the bucket passed before too, and are kept.
