# MERGE planned a matched vertex under the label that it would have created

**Found by** independent testing of Cypher (a model), against Neo4j.

**How it showed.** After `CREATE (:Person:Customer {name: 'c'})`, `MERGE (c:Customer {name: 'c'}) RETURN labels(c)` left `Customer` out. A
later test of the vertex's key found nothing, and a label just set on it was not seen, so a guarded write was skipped.

**Cause.** `MergePlanner` plans the match and then the creation, and kept the creation's binding of each variable. That binding says which
label identifies the vertex, and later planning trusts it to decide whether a property is the key and which marks to read. A vertex that
matches by a second label, or by a pattern with no label, has another.

**Fix.** The binding keeps the label only if the catalog shows that nothing else can match. Otherwise it says "any label". Keeping it where
it is certain preserves keyed plans, and the plans that a user limited to some labels may run.

**Cost.** None for a `MERGE` on a label with a key. Otherwise `labels()` may take a read that it wrongly saved. Not measured.

**Tests.** "A MERGE may match a vertex by a second label, or by none" in `known-answers.txt`, which failed with and without optimisations.
That is why comparing with `disable=all` never showed it: both plans shared the mistake.
