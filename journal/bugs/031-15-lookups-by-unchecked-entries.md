# Lookups went by entries that nobody had checked

**How it showed.** After an upgrade from 0.3.0, or the restore of its backup, a constraint can lack entries until its check (U11) ends. Meanwhile a lookup by
such a value found nothing, a `MERGE` made a second vertex, and a plain `CREATE` took the value again. If the data held duplicates, the check never ended,
and a lookup found only one of them for good.

**Cause.** Readers asked whether the constraint was *ready*, each by itself, and a ready one need not be complete. The last release knew it, and kept it for speed.

**Fix.** `Unique.isComplete` is the one test, and `findsElements` includes it, so the planners no longer pass a test of their own.

| Who relied on entries | Now, while the constraint is unchecked |
|---|---|
| Lookups of vertices and edges, `MERGE`, the ends of path searches | Scan, or use an index |
| Cached plans | Are made again when the check ends. Editions had ignored the slices, so with only the planners mended a plan would have scanned for ever |
| A write that takes a value | Also scans once for each statement and constraint (`UnlistedHolders`). It needs no lock: any other element that comes to have the value writes the entry |
| An import | Waits, as after a rebuild |
| Reads of a checkpoint | The same as any read. `DoubtedEntries`, its state and its guess by fences are deleted, since every checkpoint that it suspected is unchecked |

**Options that lost.**

| Option | Why |
|---|---|
| Have a restore mark such constraints `RESTORING`, as the triage proposed | That build drops a constraint if it meets duplicates. Every write of a value would wait for it. And it does nothing for an upgrade in place |
| Let writers wait for the check | With duplicates in the data it never ends, so the label would take no new values |
| Scan only when the entry is absent | An entry that is there says nothing of a second holder |
| Show the index as `POPULATING` | `db.awaitIndexes` would then time out in a cluster with old duplicates, where it passes today |

**A cost that the fix would have had.** In an upgraded or restored cluster a *new* constraint took the first free label for its entries, and so needed a check
for strays too. Its lookups would have scanned for as long as one proxy takes to read the label. From level 3 it takes a label that no earlier release can have
used, and is complete as soon as it is built. Strays under the old labels then stay, as they already did where no constraint followed.

**Cost.** None for a checked constraint, whose statements send the same reads as before. Until the check ends, lookups and writes of values scan, which on a large
label is an outage of those statements unless an index serves them. Checkpoints from before the check scan for good. None of this was timed.

**Tests.** `UncheckedEntriesTest`: four of its cases failed before, and the one on new constraints failed with only the first half of the fix. It replaces the known issue in
`InheritedSchemaTest`. `UniqueImportTest.itWaitsForTheCheckOfAnInheritedConstraint`. The broken rules are U3c, U3d and U11w.

**Not checked.** A limited user's write under an unchecked constraint. The simulator's random runs make no unchecked constraint with missing entries. A proxy of
0.3.1 in a mixed cluster still goes by the entries.
