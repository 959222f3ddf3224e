# Writers starved behind holds, turns and fences

**Found by** independent testing of the core and of histories (models). In each case a write failed after 20 s, on every try.

| How it showed | Cause | Fix |
|---|---|---|
| A proxy that was cut off from the directory blocked a vertex for all others | It kept preparing short writes at the last version that it knew, and each stayed pending for half a second | No statement starts early once ticks have gone unanswered for a second |
| A `SET` by key waited behind another statement's slow replays | The loser of a conflict kept its proxy's turn at the vertex however long it computed | A shared hold waits for one slow replay at most, and after two lost ones for none |
| A vertex could not be deleted while another proxy added edges to it | A delete loses to any edge added since its snapshot, and only writers on its own proxy gave way | After three conflicts and a second, the delete [closes the vertex](a5-staged-delete-closes-its-vertex.md) |

A fourth case: a write that took a few seconds never committed while a migration created a constraint each second, on other labels. One
fence version covers the whole catalog, and the directory declines every commit that was planned under an older one. The catalog now
remembers which labels and types its last 128 rises were about. A declined commit is still prepared, so if it writes none of those, the
proxy only sends its id again. Comparing the two catalogs would have been simpler, but misses an import that began and ended between them.
Dropped keys, new marks under a constraint and common values still abort everything, and imports' own commits are never sent again.

**A regression, since fixed.** At first shared holds passed any turn that was half a second old. Independent testing of that fix (a model)
showed that it only moved the starvation: an update of one second then never committed beside blind writes through the same proxy. Closing
the vertex, as deletes do, was considered and dropped, since it would make new edges wait behind any slow update.

**Still open.** A slow update loses for ever to frequent writes of its vertex through *another* proxy, and fails as retryable.

**Cost.** A `SET` by key can wait for as long as one replay takes, up to 10 s. Each closure
replays the writes in flight once. Not measured.

**Tests.** `CutOffProxyTest`, `ContentionTest`, `BusyVertexTest` with the broken rule I3d, and
`UnrelatedFenceTest` with C5.
