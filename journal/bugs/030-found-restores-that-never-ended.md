# A discarded restore kept erased data, and two restores could share a graph

**Found by** the tester of operators' tools (a model), as a relative of [the other misses of erasure](030-c3-erasure-left-objects-behind.md).

**How it showed.** `restore --in-place` was killed during its replay, and its cluster was discarded. Another cluster was restored, a vertex was
deleted, and `admin erase` said that nothing was left. The value stayed in a segment that the first run had replayed.

**Cause.** A cluster is recorded as an heir only after its replay, so the next heir knew nothing of it. The erasure's last listing passed over
every folder that has a marker, as if its cluster were alive.

**Fix (K14).** The names of replayed objects now say whose graph they were to take over. That graph's heir deletes them, by the command
and in the ordinary rounds of erasure. Any other upload of an unfinished restore fails the command, which names one. That covers restores by copy,
which another run may yet use, and those of release 0.3.0, whose names do not tell.

The report proposed recording the heir before the replay. But until it has the schema, that cluster may still be given another graph, and the
next restore would then take the bucket from it.

**A second bug in the same gap.** Reading that code showed that a restore in place looks for earlier heirs only before its replay. If another
ended meanwhile, both succeeded, as real processes then showed. Both inherit the same objects, so each would in time delete what the other uses. Each now looks again after it has
written its records, and withdraws if it finds a newcomer. Two that get there together may both withdraw.

A later tester killed a restore inside an upload in parts, which no listing shows. So the question about unfinished uploads now covers those
clusters' folders too. A case of `KeptHistoryTest` fails without that.

**Cost.** An erasure makes two more small listings, and one of the whole bucket while another cluster's restore is unfinished. It takes 30 s more
when it has such objects to delete. It fails while any restore by copy into the same bucket is under way.

**Tests.** Three cases of `RestoreTest`, on simulated clusters. Each failed before. None covers the deletion in an ordinary round.
