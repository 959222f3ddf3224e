# The shapes for one machine, beside release 0.4.0

**The peak is no higher, and a traversal is likely a few percent dearer. Faults at 12,000 a second no longer refuse anything, but seconds over 100 ms remain.**

Old is 14f4b3d9. The new build's `bench churn` drove both, in turns, on a 32-core EPYC virtual machine that ran nothing else. Each cell has its runs in order, and no checked answer was wrong.
[Performance](../docs/performance.md#the-main-job) and [failures](../docs/failures.md#on-one-machine) have the commands.

## Small

The target was 20,000 a second in three runs of three. **It is missed.** Each run had 60 s at 14,000, and then up to 15 s at 17,000 and at 20,000. Both builds had 2,048 connections, twice the default.
New is 660d56d3, which predates the release's last changes to its servers, among them the order of a stall's backlog and the pace at which cold copies fill.

| | Old | New |
|---|---|---|
| Seconds of CPU that the host withheld | 1, 45, 1 | 364, 0, 1 |
| Held 14,000 | Yes, yes, yes | **No**, yes, yes |
| Traversals' p99, ms | 24, 32, 25 | A miss, 28, 31 |
| Writes' p99 | 36, 47, 38 | A miss, 42, 47 |
| CPU a traversal, µs | 378, 400, 381 | 542, 386, 422 |
| Refused or unsent | 0, 0, 0 | 161,740 unsent, 0, 0 |
| Refused in the warm-up | 1,612, 22,814, 0 | 2,184, 532, 2,197 |
| At 17,000: seconds until it was stopped or ended | 12, 15, 15 | 1, 8, 10 |
| Its p99s, traversals/writes | 79/81, 35/56, 40/57 | 79/94, 66/88, 78/99 |
| At 20,000: seconds until it was stopped | 1, 8, 11 | 1, 5, 5 |
| Its p99s | 100/131, 138/162, 60/76 | A miss, a miss, 86/99 |

No step above 14,000 held, and no move or build stalled. The new build's first run says little, since its host was taken away. Its two quiet runs took more CPU than the old one's two,
[as after the fixes](cost-of-fixes-0.4.0.md), and every one of its steps at 17,000 was stopped sooner. The cause was not traced.

## Faults at 12,000 a second

New is d3c65f5c, and the host withheld under 4 s in each run. A row runs from its event to the next, so it includes the recovery. The scans took 27 to 30 s, and the load ended after 16 of them.

| The worst second's p99, traversals/writes, ms | Old | New |
|---|---|---|
| No fault | 35/42, 38/61, 23/37 | 46/55, 33/46, 35/55 |
| A paused node | 123/150, 82/130, 442/447 | 102/206, 124/204, 84/159 |
| One that stalls | 33/149, 49/161, 52/158 | 73/152, 102/131, 37/99 |
| One that is late | 79/131, 62/138, 123/594 | 138/199, 64/144, 1,036/1,057 |
| One is killed | 57/110, 55/173, 128/183 | 98/196, 114/202, 197/328 |
| It returns | 145/182, 63/143, 65/77 | 60/73, 92/109, 115/159 |
| The bucket fails for 15 s | 78/94, 38/47, 52/61 | 26/44, 186/200, 31/42 |
| It returns | A miss, 1,139/1,147, a miss | 56/70, 74/92, 428/428 |
| Four scans | 918/930, 946/930, 913/967 | 872/901, 647/643, 864/872 |

| | Old | New |
|---|---|---|
| Refused, cold ones apart (all at the bucket's return) | 12,903, 0, 3,413 | **0, 0, 0** |
| Refused in the warm-up | 474, 706, 0 | 2,038, 1,862, 1,449 |
| Seconds over 100 ms, of 116 | 15, 19, 17 | 10, 14, 18 |
| The longest index build, s | 19.4, 19.9, 21.1 | 21.2, 20.9, 24.5 |
| CPU a traversal, µs | 450, 455, 444 | 453, 469, 466 |

**No refusal is met, and no second over 100 ms is missed.** The bucket's return is the one clear gain. In every pair, the new build was slower beside a killed node and a late one, and refused more while it warmed up.
A build passed its limit of 20 s in all its runs, and in one of the old build's. The bucket's outage alone stops builds for 15 s.

## Deep at 12,000 a second

The target was no refusal in three runs of three. **It is not shown:** there was time for only two runs of 27954dc1, and none of the old build. Light was not run.

| Held | Refused, warm-up included | Traversals' p99, ms | Writes' p99 | CPU, µs | The longest build, s | Withheld, s |
|---|---|---|---|---|---|---|
| Yes, yes | 0, 0 | 21, 22 | 41, 33 | 473, 418 | 16.2, 12.9 | 23, 3 |
