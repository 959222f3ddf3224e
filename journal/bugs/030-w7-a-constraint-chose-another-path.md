# A unique constraint chose another shortest path

**Found by** the developer who [mended the order of pages](030-b3-schema-commands-reordered-pages.md), a model. Once both ends had a unique
constraint, `ANY SHORTEST` over several long links gave another of several equally short paths, so pages of its edges did not fit together.

**Cause.** One decision did two jobs. Unique ends let the search read from both sides, and also chose its direction, and whether the whole
pattern was searched at all. Only the last two decide which path comes first.

**Fix.** Before a page, the direction and the algorithm go by the statement and by keys alone. Reading from the far end is now the step's own
affair: `Targets` finds those vertices, and a search can take them on at any moment, since its paths come in the order of their edges' ids
however they were read. Links that point at each other are no longer planned apart.

A relative: an `ORDER BY` without ties switched the protection off, as no order of rows could show. But a selector's direction also decides
which rows there are. Any later page now counts.

**Why the first attempt failed,** by reading. It kept the plain direction too, but going back into a bounded link made a state for each count,
so the search was cheap in only one direction. [Bounds are now put off](030-d10-path-searches-that-stalled.md).

**Cost.** Such pages may change once, at the upgrade. A paged pattern whose links or middle nodes refer to its far end lists paths, unless that
end is bound or named by its key. A unique value used to be enough for one path. Not measured.

**Tests.** `SchemaAndPagesTest` runs 240 random statements with and without the constraint. All four of its seeds failed before.
`PathSearchesTest` climbs its trees before a page too.
