# A rebuild spoilt a checkpoint, and was refused after a takeover

**Found by** a tester of the operator's tools (a model), on real processes. Release 0.3.0 has both.

| How it showed | Cause | Fix |
|---|---|---|
| At a checkpoint that began during `admin rebuild`, lookups by a unique value found 211 of 244 vertices. A cluster that was restored from it, or from such a backup, took a duplicate | It was later than the new manifests, and so became ready with the rebuilt rows. Its catalog was from before the constraints were built again | The rebuild's last entry drops it (Q5). A backup that is run again takes a new one |
| After `take-bucket`, the rebuild said for good that no history reaches to the loss | It wanted a checkpoint of the new owner epoch, which needs the lost partitions | It starts from the last that the directory lists, and follows the archive across takeovers (Q3) |

The demand for today's owner epoch had a reason: after a takeover, the older one may go on with another copy's writes, under the same versions. So that part of
the archive counts only up to the frontier that this directory logged. A loss just *after* a takeover was refused in the same way, and is mended too.

Following the headers' links back from the frontier would need no such rule. But it reads hours of headers one after another, and a rebuild cuts the links.

An open transaction from during the rebuild was suspected of the same wrong lookups. In the simulator it gave none.

**A regression.** The command at first took the newest scheduled checkpoint for the rebuild's own. A tester (a model) held its last reply back, and it dropped
ready checkpoints from after the rebuild. It now drops a ready one only if it saw a later version before its last step, and nothing at level 2.

**Limits.** Dropping is a decision of the directory, and so needs format level 2. Before that the command does it just after its last step, unless it is killed
there. Such a checkpoint, and one that 0.3.0 has spoilt, is [read without its entries](030-found-spoilt-checkpoints-missed-vertices.md).

**Tests.** Six cases of `RebuildHistoryTest` failed before. The broken rules are Q5d and Q3t.
