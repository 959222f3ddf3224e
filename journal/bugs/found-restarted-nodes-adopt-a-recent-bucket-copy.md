# Nodes that restarted beside a recent copy of the bucket adopted it

**Found by** independent testing of the fix for A3 (a model).

**How it showed.** The endpoint came back with a copy of the bucket that was a few seconds old, and all nodes refused it. After a restart they
flushed into it and cut their logs, and neither bucket could then be read in full.

**Cause.** Such a copy has a good marker, and keeps it, since nobody renews the claim meanwhile. The first fix knew it only by the process's
own newest upload, which it held in memory.

**Fix.** `NewestObjects` also takes the newest segments from the manifests that the node holds, as a primary or a backup, by version and by
time. That needs no new file, and it also covers a node that has uploaded nothing, or that rejoins with an empty disk. Copies count while the
set names the node at all, since at a start none belongs to the new process yet. An object of an earlier tenure is no evidence, so
`take-bucket` ends the refusal for good.

**Cost.** Up to two more 1-byte reads in a reading of the marker, while those objects are new to the process. If the very newest object of a
node's partitions is really lost, and the node then restarts, it does not flush until the object is back or `take-bucket` has run. Not
measured.

**Tests.** `SwappedBucketTest.nodesThatStartBesideSuchACopyRefuseItUntilItIsHandedOver`, with the broken variant B7c.
