# An algorithm stored deleted vertices' results on new ones

**Found by** the tester of the feed. The cases of batches and of a released key came from reading the cause.

**How it showed.** A graph was projected, its vertices were deleted, and their label's key was dropped. `gds.wcc.write` then gave all 100 new vertices of the
label a component, and `gds.util.asNode` returned them. In the simulator, a batched delete that ran across such a drop deleted all 20 new vertices.

**Cause.** A label without a key generates small integers as keys, which its earlier vertices may have had. Creation stamps tell two vertices with one id
apart, but neither an old keyed vertex nor a generated one had any, and "none" equalled "none". A statement in batches compares the same stamps. After a release
the generated keys start at 2^41, and an application's own may have been as large.

**Fix.** `CreationStamps.stampBy` is the one place that gives a vertex's stamp. On a label that has no present or former key, it is a constant that no keyed vertex
has. A key is declared or dropped only on an empty label, so a vertex's stamp never changes. Values between batches now always say that they had a key. Vertices
that a statement or an import makes after a release get a stored stamp.

| Option | Verdict |
|---|---|
| Note each dropped key in the catalog, and generate from 2^41 | Needs format level 4, so it would wait for `admin finalize`. It misses keys that are already dropped |
| Store a stamp on every vertex | A property more on every write to a label without a key |
| Derive the stamp from the catalog | Chosen. No format changes |

**Cost.** One hidden integer on each new vertex of a label whose key was released, once stamps are in use.

**Tests.** `ProjectedGraphTest.aVertexThatIsMadeAfterItsLabelsKeyIsDroppedIsAnotherOne`, `soIsOneThatIsMadeAfterItIsReleased`, and `DroppedKeyInBatchesTest`.
The import's stamp after a release has no test.
