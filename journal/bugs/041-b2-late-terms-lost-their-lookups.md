# Terms that were tested late lost their lookups, and some debits still overdrew

**Found by** the tester of the fixes to guards and writing procedures, who ran the same statements on Neo4j with APOC, on 0.4.0 and on those fixes.

**How it showed.**

- `MATCH (a:Account), (b:Account) WHERE a.id = $x AND b.id = $y CALL apoc.atomic.add(a, $name, 1)` took 28 ms in 0.4.0. With the fixes it ran out of
  memory at 100,000 accounts. With one account and a hop it took 2.3 s. A subquery that locks before it adds ran out of memory too.
- `MATCH (a) MATCH (b) MATCH (c) WHERE a.id = ... AND guard` took 8 ms in 0.4.0, and now timed out.
- `WHERE a.balance > 0 AND 10 / x > 0` before a debit divided in rows that the first term rejects.
- As in 0.4.0, a guard let an account be overdrawn if the debit was in a subquery that also writes a log or has a `UNION`, or if the guard was in
  an `OPTIONAL MATCH`.

**Cause.** `Turns` took every term that a call may change out of its `MATCH`. A call whose property is a parameter may change any, so nothing
was left to find the vertices by. It left optional matches whole, and took a subquery with any other write for a clause that waits for all its
rows. And a `MATCH` with a guard was not joined with those before it.

**Fix.** `LateTerms` tests such a term after its `MATCH`, and also leaves it in there unless a key, a unique property or an earlier clause finds the
vertices. That is right, since matches have no order: those that fail before any call may be taken to come first. An `OPTIONAL MATCH` keeps all
its terms, and its matches are tested again. A subquery takes turns if its other writes are independent of the clauses on the way. Before any
write, a `MATCH` is joined without its guards, which then test the whole matches.

| Option that lost | Why |
|---|---|
| Never take out a term on a key | An index has the same trouble, and two scans with filters still become a product |
| Always leave the terms in | The `MATCH` then takes a round for each row, which is ten times slower for a list of debits |

**A wrong start.** The optional match was first told from a row of nulls by an anonymous path. Clauses with dynamic labels forget those.

**Cost.** A `MATCH` that keeps such a term takes a round for each row that enters it.

**Left open then, and [fixed since](041-b2-guards-in-subqueries-missed-later-calls.md).** A filter inside an earlier subquery did not see the calls for that subquery's own earlier rows.

**Tests.** `LateTermsTest`, and a paragraph of `known-answers.txt`.
