# One ledger for a node's working heap

**The problem.** With 512 MiB of heap beside `--memory`, reads counted on 384 MiB, background jobs on 256, flushes on at least 64, and the change feed on
nothing at all. Nodes at the least heap had up to 446 MB live after a full collection, and one ended in the last check of 0.4.0.

| Option | Verdict |
|---|---|
| Fixed shares that add up | One flush (200 MiB), one merge (220), one read (110) and one capture (180) of the largest rows do not fit in 384 together. Each would need a lower limit |
| One pool, first come, first served | A small flush or a lookup would wait behind a paced merge |
| A small share for each kind of user, and a common part for large claims, in order | Chosen |

`MemoryLedger` gives the memory out, and `WorkingMemory` has the shares. A user claims once, for the most that it can need, and never waits while it holds
a claim, so there is no deadlock. Large background jobs may take only half, which leaves room for a flush. A read of pages under 1 MiB makes no claim:
it counts against a fixed share, as before, so the main job's reads pay nothing. While the bucket is out of reach, one large read at a time
[goes beyond the ledger](bugs/041-c3-large-rows-waited-out-an-outage.md).

A flush used to reckon that any row might be half as large as its memory table. It would then have claimed 200 MiB for a table of small edges, and waited
for merges. A table now keeps its largest entry and sixteen sums of its patches, which bound its rows.
