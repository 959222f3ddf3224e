# Statements: the fixes of B1, B2, B9, B6, D4, A4 and B5

Tested at 91306a62, beside 0.4.0 and Neo4j 5.26 with APOC. The fixes below are the commit "Keep the lookups of terms that are tested late",
and journal/bugs/041-b2-late-terms-lost-their-lookups.md. Nobody but their author has tested them.

## Finds

1. **A guarded debit still overdraws** (`guarded-debits-still-overdraw.js`). cypher.md: a row's guards and filters see the calls of earlier rows.
   Two debits of 60 leave -20 of 100, where APOC fails. 0.4.0 did the same. Cause: `Turns` knew only plain forms.
   - Fixed: the debit is in a subquery that also writes, or has a `UNION`; the guard is in an `OPTIONAL MATCH`.
   - **Open** (`OPEN=1`, and `OpenDifferencesTest`): the guard or filter is inside an earlier `CALL { }` that returns several rows. The subquery gives
     all its rows before the first debit. A fix must run the following clauses inside it, or test its terms again.
   - Open, by reading only: a write on the way that an earlier clause could read (a `DELETE`, say) also ends the turns. The manual lists no such exception.
2. **New in 6648d6a9: lookups by key become scans and products** (`late-terms-lose-their-lookups.js`). Fixed.
   `MATCH (a:A), (b:A) WHERE a.id = 1 AND b.id = 2 CALL apoc.atomic.add(a, $name, 1)` ran out of 768 MiB, and took 28 ms in 0.4.0. So did a subquery that locks
   and adds. An indexed term on the changed property scanned its label. Three `MATCH` clauses whose last `WHERE` has a guard timed out (8 ms in 0.4.0).
   After a write that last form is still not joined.
3. **New in 6648d6a9: a false "/ by zero"**, since a term that protects a later one was moved behind it. Fixed. It is in `known-answers.txt`, and has no script.
4. **Open, slower than 0.4.0, with right answers.** `UNWIND $rows ... MATCH (a {id: r.id}) CALL apoc.atomic.add(a, r.name, 1)`: 10 to 20 times, since `Turns` thinks that
   the call may change the key. `apoc.lock.nodes([(a)-->(p) | p])`: 7 to 11 times. A guard on parameters alone makes `ORDER BY key LIMIT 10` read the whole label.
5. **Open, an error that misleads.** A `CREATE CONSTRAINT` that times out says "is still being built ... and was rolled back" in one message. The constraint stays.

Two more differences from Neo4j, both as in 0.4.0 and as the manual's "later clauses see the calls of all rows" implies: `subtract(a) ... validate(newValue < 0) ...
add(b)` refuses a row that an earlier row's credit would have paid for, and `RETURN a.balance` shows the last balance in every row.

## Found nothing

- About 150 statements with guards and debits, 11 with projected graphs (also in batches), and 700 filters of `apoc.path` without spaces around names.
- 375 schema commands under timeouts of 1 to 99 ms, with and without keys: no lock or hidden constraint stayed, and `AlreadyApplied` was always true.
- A cluster of 0.4.0 with one new proxy: keyed writes and builds in both directions, a keyed checkpoint, the drop of an unfinished build, racing
  `IF NOT EXISTS`, and releases that time out. The case of a build that 0.4.0 left unfinished was not reached, since its timeout came first.
- `TERMINATE` and timeouts of batches and of `apoc.periodic.iterate`: the reported count was the stored count.
- Nine ways to release a key, by two users without the right.

Not tried: kills and pauses during any of this, rebuilds, tokens of single sign-on, `import --from`, and replays of projected graphs under conflicts.

## The tests that these commits altered, by reading

| Test | Verdict |
|---|---|
| `CatalogCommitTest.aTimeoutDuringTheBuildLeavesNothingBehind` | As strict, and more. It sees the hidden constraint before the timeout, and also requires the end by 1 s |
| `KeyReleaseTest.aWriterStillLearnsNoHiddenKey` | Its assertions are as strict. The clerk's write no longer begins the release, which D4 forbids, and two new tests cover that |
| `LabelsTest`, `ImportExportTest`, `KeyBesideFirstUseTest`, `LimitedUserTest` | As strict. They only give the name that they relied on. Programs that drop a generated name break in the same way, so the changelog needs that step |
| `ConstraintKindsTest`, `MemoryGraph`, `TokenIdentities`, `RebuildFixture` | As strict. Only types and overloads changed |
| `RandomApoc`, `RandomMerge` | No assertion changed, and every old choice is kept. Seeds draw other statements. Only 60% of edges are now R or S, so walks match a little less often |
| Broken rules W42b, W9u, W30e and Q5 | The same mutations of the rewritten lines. They were not run |
| `KeyedBuildTest`, `OverlappingCheckpointTest`, `RebuiltCommandKeysTest` | Additions only |
