# Checkpoints that a rebuild had spoilt went on missing vertices

**Found by** a tester of the operator's tools (a model). It is what [the first fix](030-found-rebuilds-beside-checkpoints-and-takeovers.md) left: checkpoints that
0.3.0 made during a rebuild, and those that a killed command fails to drop before `admin finalize`.

**How it showed.** After an upgrade, lookups by a unique value at such a checkpoint still found fewer vertices than a scan.

**Cause.** It has the rebuilt rows, and a catalog that calls the old entries ready.

**Fix (K5).** Such a checkpoint cannot be told for certain, but it can be suspected without fail. A rebuild fences every write as it begins and as it ends, which breaks
the fence's history both times, and gives every constraint a new id. And no constraint counts as checked at level 1. Where all that is so, a proxy reads the
checkpoint without entries. Its constraints are still listed. Plans are shared by the catalog's version, so that catalog gets one of its own.

| Idea | Why not |
|---|---|
| Drop the suspects | A sound checkpoint from before the loss can look the same |
| Tell by the description | A pinned manifest has the checkpoint's version, and a rebuild need not write a segment |
| Have the leader drop them with the rebuild's last entry | It mends none that exists, and a leader of 0.3.0 would not |
| Use no unchecked constraint at any checkpoint | Every upgraded cluster would pay for it |

**Cost.** At a suspect, a lookup by a unique value is a scan. A sound checkpoint of level 1 is suspected only after a rebuild or the drop of a constraint, and only if the
fence's history is broken on both sides, as it also is by switching the feed, or by 128 changes of the schema.

**What stays.** A cluster that is restored from a spoilt checkpoint lacks those entries until its check of inherited constraints (U11) has added them. Scanning
until then would slow every cluster that comes from 0.3.0, and was not tried. A case of `InheritedSchemaTest` shows a lookup in that state, and is expected to fail.

**Tests.** `RebuildHistoryTest.oneThatAKilledCommandLeavesMissesNoUniqueValue`, with the broken rule K5r, and `DoubtedEntriesTest`.
