# A selector between two named ends read a whole tree

**Found by** independent testing (a model) of the fix to [path searches](d15-path-searches-end.md), whose regression this was.

**How it showed.** In a tree of 200 categories and 30,000 items whose edges point from parent to child, 50 rows of this ran out of memory:

```cypher
MATCH p = ANY SHORTEST (a:U {id: i})<-[:HAS|SUB]-+(m:T)<-[:SUB]-+(r:T {id: 1})
```

**Cause.** The search read from one end, and chose it by the arrows. That had mended trees whose edges point up, and moved the fault to their mirror
image. No plan can know which end is cheap, since plans use no statistics.

**Fix.** If each end is bound, or named by a key or a unique value, the search reads from both. It keeps a fringe for each link on each side. A
path that is not yet known leaves the start's fringe in some link and enters the target's in that link or a later one, so only such pairs count.
The closest pair is widened from the side that should cost less, by the number of edges that its vertices had in the last read. A read that
brings over 8,192 rows and four times its estimate is given up.

Growing the side with fewer vertices, level by level, was rejected on paper for two reasons. A root is one vertex, however many children it has.
And for a common ancestor both sides would read down into the tree, where with a fringe for each link they only climb. That case is no longer
planned apart.

Two more cases of `UnboundedSelectorTest` now end. A condition that joins two parts of the pattern is tested on whole paths. One that needs only
the length is tested once for each length, and the paths of a length that fails are never listed.

**What went wrong on the way.** With no path to find, lengths were tried up to the number of arcs, which going backwards through a bounded link
multiplies. One graph of nine edges took 20 s for 30 statements. The bound is now the number of different edges.

Independent testing of the fix (a model) then found that `{1,10000000}` filled the proxy's memory, where it had taken 12 ms. Going back into a
bounded link makes a state for each count, and a stale estimate had made that look the cheaper side. A pattern with a link that may end at over
100 counts is now planned as before.

**Left.** Links of different types are searched one by one, for each vertex between them, which the same tester saw time out with 9,000 such
vertices. Ends that are named by other values are many, and a search for each pair was [a regression before](d15-path-searches-end.md). So such a search still
reads from one end, by the arrows. Binding both in an earlier `MATCH` avoids that. A condition on a path's contents that no path passes still
tries them all, and has no general fix: it can ask for a path through every vertex, which is NP-complete.

**Cost.** Each link is planned in both directions. On a busy machine the finder's 50 rows took 0.14 s and 400 took 0.39 s, once each. 400 common ancestors
took 0.65 s, where listing had taken 0.56 s.

**Tests.** `TwoEndedSelectorsTest` compares the search with a plain recursion on random graphs. `PathSearchesTest` climbs trees that point both
ways, and `UnboundedSelectorTest` has what is left.
