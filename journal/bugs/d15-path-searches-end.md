# Some path searches listed every path

**Found by** independent testing of Cypher (a model). Three queries timed out on a grid of 144 vertices.

| Query | Cause | Fix |
|---|---|---|
| `ANY SHORTEST (:P)-[:OWNS]->()-[:R]-+(:G {id: 1})` | A selector over several links listed all paths, and sorted them | The long link is searched by length for each match of the rest, and keeps off that match's edges. Several are, if they share no type and no condition |
| `ANY SHORTEST (a)-[:R]-+(a)`, for a vertex on no cycle | The search pruned by walks, and a walk may return by the edge that the path came in on | After as many fruitless steps as the graph has edges, it finds the step that cut the target off, and turns back there |
| `-[t:R WHERE t.ts > 1]-+(x) RETURN count(DISTINCT x)` | No group was pruned | A group of one edge is, if it is directed or treats both ends alike |

Excluding each first edge in turn would have mended only cycles. The same dead end holds `SHORTEST 2` between two vertices that only a bridge
joins. Checking at every step would have cost a search for each step of each path, so the check waits until as much work has been wasted.

**A regression on the way.** At first the link's two ends were bound apart, and each pair was searched. Independent testing (a model) made
that 9 million searches on 9,001 vertices. The far end is now bound by what the link reaches, before any other link is followed. A group of
several edges cannot be bound so, and is listed as before.

## A search of the whole pattern

That left two long links that share a type, since the first paths of each may overlap, and a group of several edges beside other links. One
link was listed, and a grid of 36 vertices timed out.

Such a pattern is now searched as a whole. A state is a vertex and a place in the pattern. A repetition takes an arc for each of its edges,
and passing a node takes one more. Every match passes the same number of nodes, so the existing search by number of arcs finds the shortest
first, and already keeps a path off its own edges. One search from a start serves all its ends: it prunes towards the ends that still want a
path, and narrows that set whenever it has spent as long as narrowing takes.

Raising a bound on the length step by step was rejected on paper: it still lists 3^22 paths across the larger grid. So was a search for each
pair of ends, which caused the regression above.

Its first version took 2.6 s on a chain of 600 vertices, where listing took 50 ms. For each step of each length it scanned every state for
those that lead to an end. States now know their sources.

Independent testing (a model) then found that a nearest common ancestor, `(a)-[:UP]->+(m)<-[:UP]-+(b)` with both ends bound, went from 40 ms to
a timeout: from one end, the search reads the whole tree below `m`. Long links that point at each other between two named ends are planned as
before. Otherwise the search follows the arrows if it has the choice. [Searching from both ends](found-selector-read-a-whole-tree.md) came later, as did two more kinds of condition.

**Left.** The search keeps nothing of a path but where it is. So it is used only if one end is bound or named by an equality, and if each
condition is on one node, on one edge or repetition, or on the named path. Other patterns are planned as before. A condition on the whole path
that no path passes still tries them all. That has no general fix, since `WHERE length(p) = $n` asks for a trail of a given length, which is
NP-complete. Neo4j had not answered the parity case of `UnboundedSelectorTest` after 20 s either.

**Cost.** The whole-pattern search reads from one end only, and holds what it has read. It may read more than listing did where a link from
the middle or the far end has few paths. A link of over six repetitions is searched once for each pair of ends that it joins, which can cost more than listing did on a
tree. Not measured.

**Tests.** `PathSearchesTest`, and `SelectorsTest`, which compares searching with listing on random graphs.
