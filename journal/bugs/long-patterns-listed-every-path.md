# Three kinds of long pattern listed every path

**Found by** comparing statements with Neo4j (a model). Each timed out on a graph of 144 or 500 vertices, where Neo4j answers at once.

| Statement | Cause | Fix |
|---|---|---|
| `min(length(p))` for each end | A breadth-first search was used only if nothing read the length | The demand that passes back through a plan can say that a slot is read only for its least value. `min` says so, and a projection and a path's length pass it on. Any other use of the slot, and any step that counts or cuts rows, withdraws it |
| An undirected group that tests a vertex, under `DISTINCT` | The search needed edges that can be crossed both ways alike | That matters only for the way back to the start, which is now `Cycles`' job |
| `shortestPath` with a test of `nodes(p)[1..-1]` | Only a test of the whole list was moved into the search, so paths were listed by length until one passed | A stride tests what the condition implies, and lets anything at an exempt end pass. The whole condition is still tested on each path |

## The way back to the start

A shortest walk to any other vertex repeats no edge, whatever the tests. Only a cycle can, by returning along its first edge.

| Option | Why, or why not |
|---|---|
| Two routes that meet, as before | Wrong if a test lets an edge pass only one way: the second route cannot be walked back. Kept where both ways are alike, since it ends at half the cycle's length and holds one number for each vertex |
| Expand each vertex up to twice, for two first edges | Doubles the reads, for one row of the answer |
| **Record the strides, and search them again in memory with two first edges** | Chosen for one-sided tests. It costs 4 bytes an edge and no read |

The first cycle that a level shows need not be its shortest, since a level closes cycles of two lengths. So the start is now given out
between levels.

## Part of a path

Testing the start of every stride but the first would be exact, and needs no bound end. But it gives up the search from both ends. Dropping
the whole condition once its parts are tested would be wrong, as a trail may pass through its own end, which is then not exempt.

## Left

A lower bound of 2 or more, a group of several edges, and `ORDER BY length(p) LIMIT 1` still list paths. So does a slice that leaves out more
than one element at an end.

**Test.** `PrunedPathsTest` compares 1,160 statements on random graphs with the same under `disable=all`, and runs nine on a grid within a
budget of steps.
