# peak: the changes for speed

## 1. After one long turn, a full proxy stops refusing, and its oldest statements hang for 20 s (bc1b8532; fixed by 660d56d3)

`pause-ends-refusals.js`. Breaks AVL1's 5 s (in an overload) and AVL14. 600 clients overload a proxy with one thread, which is paused for 1 or 2 s.
It then refuses nothing for 26 s or more, but serves the newest first. 355 and 388 statements failed after 20 s, with "Waited 20 s for the proxy to have room".

**Cause.** `busyNanos` lags by a turn. `RefusalBudget.refill` first counted a long turn as idle, clipped at 256, and then as 40,000 refusals of debt a second, with no floor.

| Build | Result |
|---|---|
| f8f0b04f | Shown in 2 of 3 runs, by 2 of 32 pauses |
| f8f0b04f, `CONTROL=1` | No lasting hang, but waits of up to 17 s after the warm-up, probably from a long turn of its own. The script now counts those too, so its control can fail on that build |
| 2f6dc414, before the change | None in 6 pauses |
| 660d56d3 | None in 18 pauses |

The pause must fall in the right part of a turn, so one pass proves little. The fix comes with `RefusalBudgetTest`.

## What held, at 660d56d3

- promise-check `cold` (seed 11, 80 s) and `ledger-bucket` (seed 12, 70 s, with the feed and two restores).
- `slow-bucket-jobs.js`: a cold scan and a constraint's build beside reads, with 40 ms of latency and 5% errors. Right answers in 8.3 and 17.6 s, and 6.1 and 16.7 s before the changes. One run each.
- `backlog-starves-the-oldest.js` at 80% load: a pause of 4 s refused nothing, and the slowest statement took 4.8 s.

## Leads, from reading only

- A stall's backlog is excused for up to 100 s, and may be served newest first. Try that script with `LOAD=0.92`.
- `Backlog`: with over 64 idle transactions and little traffic, `heldUp` stays true, so the usual rate is never learned again.
- `ShedReads` knows no teams, so one team's cold reads can hold all 32 places.
- `SlowStart` takes any lone transfer of over 2 s for an outage, so a capped bucket may keep jobs at one request.
- Not tried: teams against each other, memory growth, backups, a capped bucket, a benched node's return under load, and changes to writes after 660d56d3.
