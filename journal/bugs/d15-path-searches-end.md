# Some path searches listed every path

**Found by** independent testing of Cypher (a model). Three queries timed out on a grid of 144 vertices.

| Query | Cause | Fix |
|---|---|---|
| `ANY SHORTEST (:P)-[:OWNS]->()-[:R]-+(:G {id: 1})` | A selector over several links listed all paths, and sorted them | The long link is searched by length for each match of the rest, and keeps off that match's edges. Several are, if they share no type and no condition |
| `ANY SHORTEST (a)-[:R]-+(a)`, for a vertex on no cycle | The search pruned by walks, and a walk may return by the edge that the path came in on | After as many fruitless steps as the graph has edges, it finds the step that cut the target off, and turns back there |
| `-[t:R WHERE t.ts > 1]-+(x) RETURN count(DISTINCT x)` | No group was pruned | A group of one edge is, if it is directed or treats both ends alike |

Excluding each first edge in turn would have mended only cycles. The same dead end holds `SHORTEST 2` between two vertices that only a bridge
joins. Checking at every step would have cost a search for each step of each path, so the check waits until as much work has been wasted.

**Left.** Of two long links in one selector that share a type, one is still listed, since the first paths of each may overlap. A condition
on the whole path that no path passes still tries them all.

**A regression on the way.** At first the link's two ends were bound apart, and each pair was searched. Independent testing (a model) made
that 9 million searches on 9,001 vertices. The far end is now bound by what the link reaches, before any other link is followed. A group of
several edges cannot be bound so, and is listed as before.

**Cost.** A link of over six repetitions is searched once for each pair of ends that it joins, which can cost more than listing did on a
tree. Not measured.

**Tests.** `PathSearchesTest`, and `SelectorsTest`, which compares searching with listing on random graphs.
