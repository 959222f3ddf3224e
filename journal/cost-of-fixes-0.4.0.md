# What the fixes of release 0.4.0's bugs cost

Several of [the fixes](bugs/README.md#found-in-release-040-and-in-its-fixes) lie on the main job's path: nodes claim working memory from a ledger, connections
count their bytes, catalogs are shared structures, and each commit passes `Lifeline.deciding`.

`churn` ran in the small shape at 13,000 traversals a second, with the seed 52711, on an EPYC machine. One build of the benchmark drove both, in turns.

| Servers | Held | CPU a traversal, µs | Traversals' p99, ms | Writes' p99, ms | CPU that the host withheld, s |
|---|---|---|---|---|---|
| 14f4b3d9 (0.4.0) | No, yes, yes | 477, 416, 385 | 451, 25.2, 25.5 | 467, 39.9, 40.7 | 219, 0.6, 0.7 |
| 0d1cf837 (the fixes) | No, yes, yes | 455, 424, 425 | 332, 27.0, 30.8 | 352, 42.5, 48.1 | 87, 0.8, 1.5 |

No run had a wrong answer in 983,000, nor an error after its warm-up. Index builds took 5.1 s in both. The first pair says little, since the host was taken away.

**The fixes were worse in both quiet pairs,** by 2% and 10% of CPU, and by 2 and 5 ms at the p99. The medians differ by 2%, which is within the old build's own spread. So a cost
of a few percent is likely, but not shown. The fixes were not measured one by one, and the Light and Deep shapes were not run.

## Other checks of 0d1cf837

| Check | Result |
|---|---|
| `verify --planned --feed --catalog --upgrade-from` 0.4.0 | All 30 checks passed, in 235,007 requests. An earlier commit had failed `SEAMLESS` on 4 of 86,602, on a machine with a load of 180. That was not traced |
| 89 of the testers' scripts for 0.4.0: all but those on upgrades, size, the core and promises | 63 pass, and 23 show bugs that are open or cannot be fixed. Two could not be set up, for want of 0.3.1 and of Maven's downloads. `key-release-is-not-audited` is replaced by [one that grants the right](finds/rights/key-release-is-audited.js), which passes |
| 81 scripts of earlier releases' bugs | 80 pass. `feed-has-edges-without-ends-around-expiry` cannot be set up, as on 0.4.0 |

## What the way of working taught

- **The testers of the fixes found more than the testers of the release.** Three testers of 0.4.0 found seven bugs, and no loss or wrong answer. Four testers of the fixes found
  ten that the fixes had made, among them write skew and a copy that could not be restored.
- **The simulator found what no tester did:** [a failure for removed duplicates](bugs/041-found-a-statement-failed-for-removed-duplicates.md), which the fix of another bug had made likely.
- **Level 2 is no longer run, but its fallbacks are still there.** Their tests are pinned to that level, so few tests serve at level 3. Deleting both is left to do.
