# A term failed for a row that Neo4j drops first

**Found by** independent testing (a model) of the fix for [guards between clauses](b12-separate-mistakes-in-cypher.md).

**How it showed.** With a row whose `k` names nothing and whose `d` is `'n/a'`, this failed, and Neo4j answers:

```cypher
MATCH (a:A {id: k}) MATCH (y:A {id: date(d).year}) RETURN y.id
```

Of 103 such statements that were then put to both, 36 failed only on Keystone. They were of two kinds.

**Cause.** Keys, bounds and filters are worked out as early as they can be, whether in one `MATCH` or in several that are planned as one. And a
step works out its whole batch, so a row past a `LIMIT`, or past the first row of an `EXISTS`, failed too.

**Fix.** Which rows Neo4j reaches depends on its indexes and estimates: it fails on the statement above if `a` has no index. The one rule that
never fails where it answers is that a term fails only for a row that the rest of its `MATCH` keeps. So when a term fails, its rows are put to
what is left of the `MATCH`, without that term, and are dropped if nothing matches. That is planned only then, and rows share its rounds. Values
that a read will take are tried in a step before it, which drops rows and never raises a failure, so it cannot add one.

For the second kind, a step that fails before it has passed anything on takes each half of its batch in turn. That stops once the statement has
written, since Neo4j then reads past a `LIMIT`, and a failure must undo the write.

**What failed.** Making the term wait for all earlier clauses had already been tried, and had turned 50 ms into a timeout. Planning the check
with the statement was rejected on paper, as it doubles the plan for each level of subquery. The random test then found three terms that were
taken without being tried: an edge's bound, a test handed to the scan of each label, and a key computed from a vertex found in the same step.

**Left.** The check leaves out repeated groups, and terms on paths and on edges that are already bound, since every row would have to carry
those. A row that only they reject may still fail, as it does in Neo4j under some plans. In 22 of the 103 Keystone now answers where Neo4j's plan
fails. Each of those answers is the one that any value of the term would give.

**Cost.** A computed key or bound is worked out twice. A bad row fails only after the check, which may scan a label. Batches before a bad row
now commit, as in Neo4j, where they used to only if they were 8,192 rows ahead. Not measured.

**Tests.** `FailingTermsTest`, which holds 2,000 random statements to the rule, and two paragraphs of `known-answers.txt`.
