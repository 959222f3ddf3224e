# A node with an old folder called the real bucket an old copy

**Found by** independent testing under faults (a model), and again by testing of [the fix for A3](a3-flush-proves-its-bucket.md).

**How it showed.** After all nodes had stopped, one came back with an old folder. It logged that the bucket might be an old copy, and advised
`take-bucket`. Once nodes passed their newest objects on, the healthy ones did too, and nobody flushed while the partition waited.

**Cause.** Its manifests named objects that had rightly been deleted since, and counted as long as the set named the node at all.

**Fix.** A node judges only by the copies of its own process. It reports the others to the leader, which drops those of a folder that it knows to
be old (P7).

**Cost.** None that is known.

**Tests.** `OldFoldersTest.anOldFolderCastsNoDoubtOnTheBucket`.
