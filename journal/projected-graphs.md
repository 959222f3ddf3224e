# Projected graphs

**Problem.** Fraud guides find rings with `gds.wcc` and its relatives, which need a whole graph at once.

| Where a projection could live | |
|---|---|
| In one proxy's memory | **Chosen.** It is one version, as in Neo4j, whose clusters also keep it on one server |
| Only its definition, in the catalog | Any proxy could serve it, but each call would read a newer graph, and pay for the scan again |
| On the storage nodes | It would scale, but needs rounds of messages between nodes, and a pinned version for as long as it lives |

Only the first was built.

- It is read through the user's rights, in the stable order, so the same data gives the same sums of floats. A limited user's graph is
  refused after any change of privileges, since it might show what is hidden now.
- A statement can be replayed, and would then find its own graph in the way. Each change carries a number from the statement's random
  source, which a replay draws again.
- A user who signs in with a token is in no list, so a graph cannot end with its user. It ends after a day without use.
- `gds.util.asNode` is shorthand for a match by `id()`. Ids of string keys are hashes, which would need a scan, so that match asks the
  user's projections first.
- The algorithms are written here, in under 150 lines each, so that they take turns and count their memory. No library was tried.

Neo4j's library was not run, so nothing was compared with it or timed beside it. The tests' answers are worked out by hand.

| A million vertices and two million edges, best of 5, on a machine with a load of about 150 | s |
|---|---|
| `project` | 1.1 |
| `wcc.stream` | 0.3 |
| `pageRank.stream` | 2.0 |
| `nodeSimilarity.stream` | 3.3 |
| `degree.write` | 8.9 |

A projection of 60 copies of those edges, with 20 weights each, was refused at the transaction's limit of 768 MiB.
