# PROFILE counted matches of hidden values

A limited user ran 56 statements under `PROFILE`, an administrator changed only hidden data, and the user ran them again
([the whole check](../check-of-feed-rights-and-lookups.md)). No answer about the graph changed, but the counts of reads did:

| Statement | A hidden value matches | None does |
|---|---|---|
| A full-text search for `secret*`, where the index also covers a hidden property of 100 vertices | `RowsRead` 475 | 386 |
| The same for a hidden property of 99 edges | 186 | 87 |
| A lookup of an edge by a hidden unique property, or of one that ends at a hidden vertex | One read | None |

With prefixes, the first lets a user spell out a hidden text, one character at a time.

**Cause.** Storage picks an index's candidates by their real values. The proxy hides those afterwards, so the candidates match nothing, but
they had been counted by then. The existing test compared only the rows that steps pass on, and only for text indexes and unique vertices.

| Option | Verdict |
|---|---|
| Keep hidden properties out of each kind of search | Not built. A property can be hidden on only some of a label's vertices, and each new kind of index would need its own rule |
| Count no reads for a user from whom anything is hidden | Chosen. It is one test, at the place where all reads are counted. That user keeps the plan and each step's rows |

`RolesTest.aProfileDoesNotTellWhatAnIndexHolds` now compares every count, for four kinds of lookup. Without the fix it failed for the two new
ones. Time and CPU still differ, as [the manual](../../docs/rights.md#what-a-limited-user-sees) says.
