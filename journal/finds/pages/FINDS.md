# Finds of the tester "pages", at 04b74af4

Each script has shown its bug, and passes with `CONTROL=1`. "Before" is the build of ef5683d4.

## 1. A subquery with `apoc.atomic` sees the writes of later clauses (regression of 8ad17b7a)

`subquery-sees-later-writes.js`. Wrong data is committed: a clause must not see what later clauses write. Before, and in 0.4.0, it is right.

```cypher
MATCH (a:Account) CALL (a) { MATCH (a)-[:PAYS]->(s) WHERE s.open CALL apoc.atomic.subtract(a, 'balance', 10) YIELD newValue RETURN s }
SET s.open = false WITH * CALL apoc.atomic.add(s, 'balance', 10) YIELD newValue RETURN count(*)
```

It debits 1 account of 3. With a later `CREATE` of the edges that the subquery matches, it makes 6 debits in place of 3. `REMOVE` and `SET` of a label show it too.

**Cause, by reading.** Such a subquery now starts a turn for all that it reads. But `Turns.passesRowsOn` tests the way's writes only against `argumentsOf(clause)`, which
is empty for a subquery, and `otherWrites` is null if its only writes are calls. So its `MATCH` is never compared with the later writes.
**Fix, untried.** Pass `withoutCalls(subquery)` to `way.add` even if it only reads.

## 2. An earlier bare `:ID` is still read as keys, if the later import adds a vertex (4b08601e is incomplete)

`earlier-ids-pass-beside-new-vertices.js`. import.md says that it stops "if an earlier import gave the label other ids under `:ID`". With one new vertex of the
label in the same import, it exits with 0 and joins Bo to Ann in place of Ann to Bo. Both `from,to` and `:START_ID(A)` beside `id:ID(A)` do.

**Cause.** `EndSpaces.find` asks `requireNoEarlierIds` only if `marked || own.isEmpty()`, and returns before that for a declared space.

## 3. After a key is dropped, a repeated pattern scans its label, with no `SKIP` or `LIMIT` (regression of 8f87b4a1)

`dropped-key-makes-repeats-scan.js`. The journal says that such statements cost nothing. The plan has a `NodeByLabelScan` inside the repeated step, where it had a hop.
At 200,000 vertices it takes about 80 ms in place of 20, on a busy machine.

**Cause.** `StridePlanner` always takes `PLAIN_ROUTE`, which starts at former keys.

## 4. After a committed batch, an error loses the user's own words (regression of fa3508be)

`batches-cut-users-messages.js`. "Locked, retry with order 4711" from `apoc.util.validate` arrives as "Locked". `KeystoneException.reason()` cuts any message at ", retry".

## Seen once, with no script

- 50 rows that all lack a cell, between two stray quotes and with ids such as `9f3a`, load as one cell with exit 0. The journal admits only two neighbouring rows.
- These valid files are now refused without `--quotes`, as the manual allows: `1,"Ann Lee⏎12, rue de la Paix",7`, and two columns with a comma in a middle line.

## What held

- 3,500 generated statements (some repeated) with guards that never bind gave the same rows and graph as before, but for find 1 and for uses of deleted elements, which
  now pass or fail in other words.
- 37 statements on 200,000 vertices with a key, and those that name it after its release and its drop: equal single-row answers or row counts, and no large slowdown but find 3.
- 100 cursors of 0.4.0 (events, `current`, `earliest`), after an upgrade, `finalize` and a restart.
- A rebuild under running retentions asks nothing. After a later cutoff it asks, and `keep` works, with equal counts in both directions.
- A follower that was off for longer than the history fills its gap, and `restore --check` passes.
- Export and `import --from` with the hidden names of ids, which `db.propertyKeys` does not show. `--rename` of an id column.
- 1,000 concurrent updates of a row of 1 MB. A timeout's message after batches. `status` with a paused node and a paused bucket.

## The altered tests (by reading)

| Test | As strict? |
|---|---|
| QuotingTest | No. `inCsvQuotesJoinLinesAndSuchCellsAreCounted` now passes `--quotes`, so it no longer shows that such cells are counted without the flag, where the count is the only warning |
| SavedFilesTest | No. It passes `--quotes`, since its valid file is now refused. The journal says so |
| ImportStoriesTest | Slightly less: it writes `@id` after bare ids, and does not assert the refusal. EndPropertiesTest does |
| RebuildCatalogTest | The same assertions, but every case passes `DROP`, so a needless question would go unseen |
| RebuiltRowsTest | Yes. One case passes `DROP`, and new ones cover the question. The new test of large keys takes its expected vertices from the plan |
| RebuiltCommandKeysTest | Stricter: two cases |
| HistoryTimeTest | Yes: it allows only the 1 ms that stands for no doubt |
| GivenUpHistoryTest, UnfinalizedHistoryTest | Assumptions became assertions, on narrower cases. The old `current()` cursor now gets an upgrade and 10 s first, so its first case has no test. One epoch now expects a refusal |
| RefusedArchiveTest | Stricter, though its mock now refuses trial uploads too |
| ShippedSettingsTest, AlertsTest | Stricter, where Prometheus is installed. It counts pending alerts, so none is seen to fire |
| LoadGeneratorTest | Yes, with more checks |

## No time for

Audit lines and alerts on real processes (only read), the row limit's boundary, whether pages fit together, restores of forked histories, and a damaged copy.
