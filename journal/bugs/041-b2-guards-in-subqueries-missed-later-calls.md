# A guard in a subquery missed the calls that follow it

**Found by** the tester of the fixes to guards and writing procedures. The relatives were found by reading `Turns` for every place that ended a turn.

**How it showed.** `CALL (a) { MATCH (a)-[t]->() WHERE a.b >= t.v RETURN t } CALL apoc.atomic.subtract(a, 'b', t.v)` left -20 of 100. So did a guard:

- in a subquery that has a call of its own;
- in the `WHERE` of a `WITH` that sorts, groups or cuts, or of a `YIELD`;
- before a `DELETE`, or before a write of something that the guard or its `MATCH` reads, as in `WHERE ... AND t.paid IS NULL SET t.paid = true`.

**Cause.** `Turns` judged whole clauses. A subquery gave all its rows for one outer row at once, a `WHERE` shared the fate of its clause, and a
write that an earlier clause must not see ended the turn.

**Fix.** The `WayToCalls` goes on into a subquery, whose turns then pass each row on at once (`TurnStep`). The late terms of a `WHERE` become a clause of their own.
A write that only earlier clauses could see notes its rows, and is made after the last turn (`PostponedWrite`).

| Option that lost | Why |
|---|---|
| Write the subquery's clauses out in the outer query | Names clash, and a `UNION` or an aggregate has no such form |
| Move the later clauses into the subquery | Each part of a `UNION` needs a copy, and `OPTIONAL CALL` needs one for its row of nulls |
| Make the write in its turn | A later row's guard would see it, and fail on a deleted edge that two rows share |

**A wrong guess.** The first postponed `SET` was not postponed, since every writing procedure counted as reading the whole graph. All of
`apoc.atomic` but `update` now read one property.

**What no order can give.** If a clause between a write and the call reads that write, it must see the writes of all rows, and those need all the
guards first. The guards then see no call.

**Still open.** A write cannot be postponed if it binds a variable, or reads what the call writes. If it also changes something that the guard's own term
reads, or a later clause, or a later term that may fail or has a subquery, it still ends the turn. `OpenDifferencesTest` shows it.

**Cost.** Such a subquery's rows go one at a time. A property of an element whose `DELETE` is postponed can still be read before the call, where
that used to fail.

**Tests.** Four paragraphs of `known-answers.txt`, and the subqueries of `RandomDebits`, which `EffectsTest` compares with APOC.

## The fix let a subquery with a call see later writes

**Found by** the tester of the day's fixes, before any release.

**How it showed.** `CALL (a) { MATCH (a)-->(s) WHERE s.open CALL apoc.atomic.subtract(a, 'b', 10) ... } SET s.open = false WITH * CALL apoc.atomic.add(s, 'b', 10)`
committed one debit of three. With a `CREATE` in place of the `SET` it committed six.

**Cause.** Such a subquery now took turns with later calls. But only a call's arguments were compared with the writes in between, and a subquery
has none. It joined the way only if it had other writes.

**Fix.** No clause in a turn sees a later clause's write. All that a writing call or its subquery is known to read is compared with the way, whose
write is then postponed, or ends the turn. The rest of a subquery always joins the way. That also mends four relatives:

- the `WHERE` of a call's `YIELD` saw a later `SET`;
- so did the call's own property;
- a subquery with a call saw an earlier `SET` for only some rows;
- a guard in a subquery missed later calls because of a write that had been postponed.

**An option that lost.** Counting all that a writing procedure may read by itself. `apoc.merge.node` or a computed property name would then end
turns at unrelated writes, and guards would overdraw again. So inside a turn, such a read can still see a later clause's write for an earlier row.

**Cost.** Where the write cannot be postponed, the subquery sees its own calls but not the later ones.

**Tests.** Seven paragraphs of `known-answers.txt`, from "A subquery with a call does not see a later SET".
