# An edge written before the cutoff was acknowledged, and vanished

**Found by** testing of 22c4b910 (a model). The manual admitted it.

**How it showed.** The statement reported a created relationship that no read ever found. An application that wrote seconds to a type in
milliseconds lost every edge so.

**Fix.** A retention refuses a late edge, unless it has `dropLateEdges`. It refuses a time [that does not fit](retention-that-never-expires.md)
even then, or the option would bring back the loss by a wrong unit. Retentions of earlier releases, and types with only `expireBefore`, take
late edges as before, and report their number in a notification and a metric. Imports follow the same rules.

| Question | Answer |
|---|---|
| Where | In the proxy and the importer. A storage node cannot tell a client's write from its own log's replay or a restore, which must never be refused |
| When | At the statement's end, by the edge's last time. `CREATE ... SET e.ts = ...` may pass through any value, and a change of another property is not judged |
| By what time | The catalog's. The statement's own time would be the same in a replay, but one proxy's wrong clock would then decide |
| In a transaction's replay | Never. The edge was live when its client was answered, and has expired since like any other. The count of late edges is left out of what a replay compares, for the same reason |

Two gaps were found by reading, and each has a test:

- A short write starts again only if the catalog has changed in a way that matters to it, and expiry mattered only to reads of edges. So a
  proxy that had not heard of a new retention took a late edge after `setRetention` had returned. A retention's length, unit and rules now
  matter to every write. Its moves still do not, so they replay no more than before.
- An import checks its rows before it closes their types. If a retention is set in between, it fails, and must be run again.

**A retention that is set before the commit.** At first such an edge was judged by neither catalog. Now a setting that may refuse more
(`TimeProperty.isStricterThan`) raises the fence for its type, and a replay judges an edge again if the type is stricter than when its statement
was answered. The same test serves the directory, the proxy and the importer. It covers a first retention, a shorter one, another unit, the end
of `dropLateEdges`, and an `expireBefore` ahead of a retention.

- The commit fails as retryable, like any replay that comes out differently, and the retry's statement gets the real error.
- Raising the fence for every change of expiry would have changed how an earlier release's log replays, since its later commits name the old
  fence version. Those releases' retentions refuse nothing, so they are never stricter.
- An import commits under the latest fence version, and so cannot be declined. Instead the setting is refused while the type is closed.

**What is left.** A write that reads no edges, on a proxy that has yet to hear of a cutoff's latest move, is judged by the one before.

**Cost.** A lookup and a comparison for each edge written to a type that expires. Imports of such types leave the path for plain rows. Neither
was measured.

**Tests.** `LateWriteTest`, `RetainedImportTest`, and `ExpiryTest.aLateEdgeIsRefusedOrElseReported`. The cases of the replay and of the proxy
that has not heard each failed with their fix taken out.
