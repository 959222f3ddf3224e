# Path searches that timed out or ran out of memory

**Found by** independent testing of earlier fixes, all by models, and left open. Each was seen again with the engine in memory. The cycle,
both searches from a hub, the lower bound, the sort and the slice were also run on real processes, once before and once after. The cycle went from
8.3 s to 45 ms. The others had failed, and took 1.0 s and 2.4 s from the hub, and under 50 ms on the grid.

| Statement | Cause | Fix |
|---|---|---|
| `{1,1000}` on a cycle of three edges, or `{1,500}` in a tree | A state for each count, so the search went round, and could not go back | A bound is left out until the paths are that long. The search then reads afresh, and keeps its tallies |
| Ends that are named by values which are not unique | It read from one end | It seeks the far ends once it holds an eighth of the memory, and goes on from both sides |
| Two long links of different types | One search for each vertex between them | The whole pattern is searched |
| `ANY SHORTEST` from a hub to its 3,000 neighbours | Each of 256 rows read the hub, as one vertex looked cheap | A read that brings far too much is given up for the other side |
| *New:* the same with `shortestPath`, or with a hub at each end | 256 searches shared the memory | Fewer rows search at a time |
| A lower bound of 2 or more, or a group of several edges, under `DISTINCT` or `min` | Every path was listed | A breadth-first search, and a branch and bound for the few vertices whose shortest walk is no match |
| `ORDER BY length(p) LIMIT n` | The same | It is planned as `SHORTEST n` |
| A test of `nodes(p)[2..-2]` | It was made on whole paths | A stride exempts what lies that near to an end, up to three elements |

**What lost,** all on paper.

- Putting off states whose count exceeds the edges read changes how the fringes tell which lengths are known. Leaving the bound out needs no
  change there, and also mends a lower bound of 1,000 on the cycle.
- Seeking far ends at once would add a scan of a label to searches that take a few reads.
- One search from the hub for all its ends would hold every edge that it reaches, even if only one end has the wanted label.
- Taking `ORDER BY length(p)` for a selector in every case would search each pair of two scanned ends, and would seek free ends without the
  tests that keep listing small.

**Cost.** None was measured. A search that passes a bound of 7 or more reads again what it had, as does a group that is cut down. `*2..` under
`DISTINCT` holds about 110 bytes for each vertex of a tree, where listing held little. `ORDER BY length(p)` with a free end makes a search for
each end, which on a tree is slower than listing. Pages of these statements may change once, at the upgrade.

**Open.** A condition on a whole path that no path passes can ask for a path through every vertex. A repeated group of two edges asks for a
trail of even length. Both are NP-complete, the second on directed graphs. `shortestPath` still reads a hub once for each row, since
the side that it extends decides which path it gives. A slice that leaves out over three elements, and an
`ORDER BY length(p)` over several links or in a statement that writes, are planned as before.

**Tests.** `UnboundedSelectorTest`, `PathSearchesTest` and `PrunedPathsTest`, in which 4, 3 and 8 cases failed before. Once, 17,624 generated
statements on graphs of 7 to 11 vertices were compared with `disable=all`, which lists every path. About half ran with under 0.5 MiB, to force
the turns and the late targets. None differed, once [an older mistake](030-found-a-whole-slice-of-edges-tested-vertices.md) was fixed.
