# A rebuild expired the edges that it brought back

**Found by** following a lead that [an earlier fix](030-a7-a-rebuild-lost-more-than-the-tail.md) had left untried (a model).

**How it showed.** In a simulated cluster, the archive's lost tail turned a type's times from seconds into milliseconds, and set a retention or a cutoff in that unit. The rebuild
brought the edges among the lost partitions back in seconds, and they expired at once. They had been confirmed and archived long before.

**Cause.** The setting was judged by rows that were then lost, and the catalog does not go back with them.

| Option | Verdict |
|---|---|
| Take the cutoff back | The other partitions may have dropped one half of an expired edge and not the other |
| Refuse the rebuild | The partitions would stay down for good |
| Remove the time, since an edge without one is kept | It loses a value, and the edge never expires |
| Only report them | The edges are still gone |
| **Give them the same time in the cutoff's unit** | Chosen (Q8). The setting's commit proved that no such number was left, so the tail had converted or deleted each. A rebuild already brings deleted edges back |

Only edges with both ends in lost partitions are changed. The others get their last time from the half that survived.

**What is left.** If the tail changed times in another way, such as from `20270101` to seconds, the new values are lost with it, and the old ones are before the cutoff. The command counts
the edges that come back expired, and a restore to the time that it prints has them. An edge whose lost renewal would have saved it from an ordinary move expires, as that write is lost.
After `allowOtherTimes`, an edge that was meant to expire can come back converted.

**Cost.** If a cutoff has leapt in the tail, the lost partitions are read whole once. Not measured.

**Tests.** Three cases of `RebuildCatalogTest` failed before, and it catches the broken rule Q8. Its other test lists each field of `Catalog` with what a rebuild does to it, and fails for a field that is in no list.
Not tried on real processes.
