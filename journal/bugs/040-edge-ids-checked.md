# Edges by their ids, checked

A model that had not written [the feature](../edge-ids.md) read it and tried it on real processes, before it was merged. It looked for an edge with two ids, and for a plan that had become worse.

## Found

**A deleted edge changed its id.** `MATCH (a)-[r]->() DELETE r WITH * CALL apoc.refactor.mergeNodes([a, b], …) YIELD node RETURN elementId(r)` gave another string than before, if the merge gave `a` the
key of `b`. A merge gives live edges new numbers. A dead value kept its number while its start followed the merge, and the id holds the start. Now an edge value keeps the start that is in its id
(`EdgeValue.formerStart`), also between batches. Leaving the dead edge's start unmoved was rejected, since a path's vertices and edges would then disagree.

**A short id could turn a narrow start into a scan of all edges.** The seek gave way only to an equality on a vertex, and for `id(r)` to a label. So `(:Rare)-[r]->() WHERE elementId(r) = $old` lost its
label, and `()-[r:T {n: 1}]->() WHERE id(r) = $x` lost its index. The reverse held too: beside any equality, a long id was not used.

| Option | Why not, or why |
|---|---|
| Any label or test wins over the id | Never worse than before, but Spring Data saves an edge by a pattern with a label, and would not gain |
| The same, only in a cluster that has old edges | An upgraded cluster would never gain |
| **Plan both, and let each row choose by its ids** (`EdgeIdChoice`) | Chosen. A long id is a lookup, and so is a short one that the transaction has seen. Any other has the plan that it always had |

`EXPLAIN` shows both plans, so `SpringDataTest`, which looks for scans in plans, passes over the part for short ids. `id(r)` now seeks only if nothing else narrows the start. Two limits remain. A MATCH with a subquery is not planned twice, since nesting would multiply that, so it keeps its old plan. And a hop from a bound vertex
still spells each edge's id to compare it, which costs about 0.9 µs more for a long one.

## Held

Release 0.3.1 ran with three nodes, three members and two proxies. Two clients created edges, and at once looked each up through the other proxy, while the processes were replaced in three steps and the upgrade was
finalized. Every id that any reply held was compared with the first one seen for its edge: 25,211 comparisons over 1,398 edges, of which 48 had long ids, and no difference.

| Where | What was seen |
|---|---|
| A transaction that spans `admin finalize` | Its new edge has one long id |
| The feed from before the upgrade, through both proxies | The same ids. Selectors take both forms. A merge reports the old id deleted and the new one created |
| `asOf` a checkpoint of 0.3.1 | The same short ids. A later edge's id finds nothing |
| Bolt 4.4 and HTTP | The same ids, and both look them up |
| An expired edge | Its id finds nothing |
| A role that is denied a key, a label, a type and a property | The ids of an administrator, in queries and the feed. Those of hidden edges, or of edges with a hidden end, find nothing. A delete is refused |
| Pages over a mix of both forms | They fit together |
| A restore to a time, into twice the partitions | The same ids |
| A restore of 0.3.1's backup | The same short ids. A new edge's is long |
| An export and import | New, long ids, which a later write does not change |

A restore in place was not tried. Nor was timing as a way to tell a hidden edge from an absent one.

## Repeated ids in a list

`RandomEdgeIds` repeats no id within one `IN` list, since Neo4j then repeats the row. That is right. `IN` is a test, and a `WHERE` can only drop rows, so Keystone should not follow Neo4j there.
The case is still covered: `EdgeIdsTest` repeats an id in every list, and compares with `CYPHER disable=all`.
