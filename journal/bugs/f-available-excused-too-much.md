# `verify` excused conflicts, imports and slow scans

**Found by** a review of the tests that were loosened after a failure (a model).

`AVAILABLE` demands that a healed cluster serve every request within 5 s. It had these excuses.

| Excuse | What it could hide | Now |
|---|---|---|
| `Outdated` on any write | An auto-commit statement that is not replayed, or a replay that fails with no rival | Only a transaction of several statements, during which another write to its group or desk was under way |
| Any error of an import | An import that a healthy cluster refuses | Only one that was killed, or whose lot was dropped. `SEAMLESS` now covers imports too |
| No time limit on scans and constraints' builds | One that hangs | The limit of any request. Commands, which start a JVM, still have none |
| Judged after every fourth round | A slow recovery from the other three | `--calm-every 1`. The default stays, so that most faults meet a cluster that is still settling |
| No teams | [A refusal for a team's share](found-healed-cluster-refuses.md) | `--teams N` sends the same load as N signed-in teams |

**On the way.** An import was first excused if its lot's delete overlapped it in the record. The two are sent by different threads, so a
stalled thread could have put the delete first and failed a good run. A write and its repeat must go to one team, since each team has its own
idempotency keys.

| Run of `--teams 3 --calm-every 1 --seed 11 --clients 8` | Result |
|---|---|
| `--seconds 90 --rate 150`, on 2 cores | **Failed** `AVAILABLE`, 24 times in 888. The five that were printed were answers that took over 5 s. Ten JVMs shared the cores, and recoveries took 44 and 61 s |
| `--seconds 120 --rate 200`, on 4 cores, by someone else, after other fixes | Passed, with 5,398 checks over four rounds |

**Tests.** `DoctoredCalmTest` has a doctored record for each excuse that went. They were not run against the old check. A second model read the
change, and found every excuse and limit to be within the old one's.
