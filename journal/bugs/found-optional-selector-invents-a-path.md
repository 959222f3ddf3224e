# An optional selector invented a path

**Found by** independent testing (a model) of the [search of a whole pattern](d15-path-searches-end.md), whose regression this was. No release has it.

**How it showed.** `MATCH (a) OPTIONAL MATCH p = ANY SHORTEST (a)-->+(:Hub)-->+(:Goal)` gave a path of the one vertex `a` where there was no match.
A `FOREACH` over `nodes(p)` then deleted vertices that had matched nothing.

**Cause.** The path was bound to an expression over its start and its links. `OPTIONAL` makes only slots null, and the start was bound outside it.
The random test had `OPTIONAL` only with the other end bound.

**Fix.** The path is put in a slot, as for any other `MATCH`.

**Cost.** None.

**Test.** `SelectorsTest.aSearchOfAWholePatternBindsWhatListingDoes`, which now binds either end first.
