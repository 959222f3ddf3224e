# `mergeNodes` wiped other vertices, and lost edges and writes

**Found by** the testers of applications and of answers, both models, on real processes with no fault.

| How it showed | Cause | Fix |
|---|---|---|
| An unrelated vertex, even a hidden one, lost its properties and gave up its edges | The merged key could come from an ordinary property, and was written unchecked | It gets `CREATE`'s check, unless one of the group had it |
| A person without a duplicate kept 1 of 3 payments | A group of one was merged like any other | It is left alone |
| A later `DELETE` of an edge was lost, or hit the edge that was to stay | A vertex that takes another key is created again with its edges, and only vertex variables followed | `Replacements` also moves edges. The planner gives edges and paths a slot before a merge, and forgets which label identifies a vertex |
| Only the first batch merged, and later `SET`s were dropped | A move was known to its own transaction alone, and a deleted first vertex was accepted | Each `IN TRANSACTIONS` keeps the `Moves` of its committed batches. A deleted first vertex is refused |
| Loops, `.*` beside other patterns, and integers combined with floats differed from APOC | The rules came from 26 calls | They are APOC's |

**What lost.** Keeping the edges' ids looks simpler. But the change feed gives a transaction's creations before its deletions, so a copy by
ids would create the edge and then delete it. That is by reading, and was not run. One map of moves for the whole statement would be wrong
too: the clauses between two batched calls read a version that the second call's moves have not reached.

**Cost.** One read for a key from outside the group. A batched statement holds 80 bytes for each edge that it has moved, and about twice that
for each vertex.

**Tests.** Five new cases of `known-answers.txt` failed without the fix. `DifferentialTest.mergesAgreeWithApoc` runs generated merges on
Neo4j 5.26.0 with APOC, and 800 agreed. The generator had to leave out these differences, in which APOC follows no rule worth copying:

- It refuses a key that is taken only in the middle of a call, and some that pass through three vertices. Keystone merges those.
- It notices a deleted first vertex only under some options.
- Which of several folded edges comes first goes by Neo4j's storage. Of three edges, the last won under both `discard` and `overwrite`.

The first run also failed because Neo4j 5.26.0 gives every row the first row's dynamic type.
