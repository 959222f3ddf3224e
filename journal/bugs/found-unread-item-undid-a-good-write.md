# An unread item undid a write that Neo4j runs

**Found by** independent testing (a model) of the fix for [unread guards](found-unread-guard-is-skipped.md), whose regression this was.

**How it showed.** These failed, and applied nothing. Neo4j and release 0.2.0 run both.

```cypher
MATCH (k:K) SET k.q = 1 WITH k, 1 / k.x AS z RETURN k.id ORDER BY k.id DESC LIMIT 1
MATCH (k:K) DETACH DELETE k WITH k, properties(k) AS z RETURN count(*)
```

**Cause.** The guess had been that Neo4j skips these items. Its plans show that it skips neither. In the first it sorts before the `WITH`, and
stops at the limit, so the bad row is never reached. In the second `properties()` of a deleted vertex is an empty map, where Keystone failed
whether or not the item was read.

**Fix.** A plain `WITH` before a projection with `ORDER BY` and a literal `LIMIT` is sorted first, and its other items are worked out for the rows up to
the limit, skipped ones included. `keys()` and `{.*}` of a deleted vertex are empty, as is `{.*}` of a deleted edge. `properties()` of one
fails only if it is read.

**What failed.** The first attempt also sorted ahead of a `WHERE` or a `DISTINCT`, and fed the filter one row at a time. Neo4j agreed on the
first examples. But there its estimates decide, and it contradicts itself. On integer ids from 1 to 4, with the bad row at id 1:

| Between the item and `ORDER BY k.id DESC LIMIT 1` | Neo4j |
|---|---|
| `WHERE k.id > 3` | Runs |
| `WHERE k.id = 4` | Fails |
| `WHERE k.id > 0` | Runs |
| `WHERE k.id > 0 AND k.id < 5 AND k.x >= 0` | Fails |
| `MATCH (k)-->(n)` | Runs |
| `MATCH (k)-->(n) WITH k, n` | Fails |

That attempt would have committed past a guard that Neo4j enforces, so it was removed. In these forms Keystone works the item out for every
row, and fails. The same holds for a limit of 0, and for an order by anything but a variable or its property, where Neo4j fails too. The
version that first landed sorted ahead for `ORDER BY -k.id` as well, and the new stories caught that on their first seed.

Independent testing of this fix (a model) then found two writes that it let through and Neo4j refuses. Neo4j sorts ahead only under a literal
limit, not under `LIMIT $n`. And its `properties()` of a deleted vertex is empty after a scan, but fails if the vertex was found by a unique
value. The probes behind the fix had run on a graph with no constraint. So `DELETE k CREATE (a:Archive) SET a = properties(k)` committed an empty
copy. Where Neo4j varies, Keystone now takes the side that loses nothing.

**Cost.** An item that the order needs is worked out twice for the rows that are kept. Not measured.

**Tests.** Two paragraphs of `known-answers.txt`, `DisputedAnswersTest`, and the differential test's stories.

Independent testing of that last change (a model) found that it spared `properties()` of any variable, so a string there no longer undid the
write. `known-answers.txt` has the case, whose error is that of a6e6d399 and was not put to Neo4j. There is no longer a test of its own for guards:
`properties()` of a known vertex is in the one table of what cannot fail, beside reading one property. That of a deleted edge fails again, as it
always does in Neo4j.
