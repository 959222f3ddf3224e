# Quotas starved their team, stalled others, and missed some work

**Found by** the tester of clients, a model, on 0.3.0's real processes.

| How it showed | Cause | Fix | The same script afterwards, once |
|---|---|---|---|
| 200 clients under `cpuMillis: 50` were served nothing, and refused for 58 s after they stopped | A statement was planned, refused and then charged, so debt grew faster than the quota paid | The advance is paid before planning, and a transaction that is turned away there pays nothing | 2 to 24 a second, and served 12 ms after the load |
| Another team's writes stalled for 10 s at a time | Only a turn kept a transaction from sleeping for its quota, and it gives that up when it gets a lock | A lock does so too | The worst wait was 148 ms |
| Long statements used 900 ms a second under a quota of 50 | They are planned on other threads, which had no meter | That time is charged | 96 ms a second |
| A lone statement over the memory quota was told to retry, for ever | Its parameters and its attempt had accounts of their own, and took each other for rivals | One client's accounts are summed before the error is chosen | `LimitExceeded` at the first try |
| A commit's answer was held for 54 s | Patience was checked only between instalments, and one waited out another commit's whole debt | The wait itself ends with the patience | 20 s |

A refusal now also names a quota whenever that is what caused it.

**Cost.** Planning on other threads is charged by the clock, so it costs a team more on busy cores. A holder of locks runs into debt, which its
team's next statements wait for. A team in debt hears of a syntax error only once it is served.

**Tests.** Three in `QuotaChangeTest`, which fail on 0.3.0, and `MemoryBudgetTest.aClientsOwnAccountsAreNoRivals`, which uses the new method. The
one on locks passed on 0.3.0 at first: a lone loser wins on its turn, so its tries must also take time. Simulated work takes no time, so the
charge for planning has no test.
