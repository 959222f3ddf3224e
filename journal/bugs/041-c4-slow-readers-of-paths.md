# Slow readers of paths, or one `iterate`, ended a proxy

**Found by** the tester of limits, and for `apoc.path` by the tester who followed up the leads.

**How it showed.** About 4,500 clients that were slow to read the paths between two bound vertices ended a proxy with `OutOfMemoryError`, and none was
refused first. So did 11,000 readers of `apoc.path.expandConfig`, and one `apoc.periodic.iterate` in batch mode `SINGLE` with 100,000 `params`.

**Cause.** A step is charged eight bytes for each cell that it is given. Objects are charged by the function or read that makes them, but four steps made
objects of their own: `TwoEndedPaths`, the last level of `RepeatStep`, `Candidates` and `ProcedureStep`. `Iterate` copied all of `params` for each row, and
each emptied map kept its table.

**Fix.** Those steps pass their rows on inside `Memory.holding`, which charges them for as long as later steps have them. A procedure's batch is at most an
eighth of what the transaction may hold, so a small quota still reads any number of rows. `Iterate` keeps one map of what its runs share, and charges a small one
for each row.

| Option | Verdict |
|---|---|
| Charge the true size of every column in `ScopedSink` | It counts twice what functions and reads have charged, so legal statements would fail. It also misses the reported case, whose trails are in no column |
| Charge where the objects are made, and measure the heap of stalled statements in a test | Chosen. The test found `Candidates`, which nobody had reported |

| A stalled statement | Heap | Charged before | Charged now |
|---|---|---|---|
| `p = (a)-[*7]-(b)`, both ends bound | 547 KiB | 34 | 464 |
| `apoc.path.expandConfig`, depth first | 155 to 232 | 0 | 1,039 |
| `SHOW FUNCTIONS` | 142 | 0 | 242 |

**Cost.** A procedure's results now count against the team's quota. A walk's paths are charged as if they shared no edges. Hops pay nothing.

**Tests.** `StalledStatementsTest` stalls 45 statements at their first row, and requires the live heap to be under twice the charge plus 100 KiB. It takes four
copies of each, or as many as `-Dkeystone.stalledStatements` says. `MemoryAccountingTest.iterateCopiesNoParameterForEachRow` has the other case.
