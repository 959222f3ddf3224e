# What the fixes of release 0.3.1's bugs cost

Several of [the fixes](bugs/README.md#found-in-release-031) lie on the main job's path: every lookup of a name can now end blindness, a `MERGE` that matches checks for a
staged delete, `expireBefore` takes one more tick, and objects have full headers again. The last round of fixes cost 5%, so this one was measured before any work on speed.

`churn` ran in the small shape at 13,000 traversals a second, with the seed 80311, on a quiet EPYC machine. One build of the benchmark drove both, in turns.

| Servers | CPU a traversal, µs | Traversals' p99, ms | Writes' p99, ms | Index builds, and the longest, s |
|---|---|---|---|---|
| df25f7de (0.3.1) | 413, 423, 410 | 23.6, 30.3, 24.2 | 34.6, 42.8, 35.3 | 13, 13, 12; 11.6 |
| 8988a68e (the fixes) | 426, 406, 412 | 25.9, 25.2, 24.7 | 37.9, 36.4, 35.6 | 12, 13, 12; 9.2 |

All six runs held, with no error and no wrong answer in 982,708 each. The medians are 413 and 412 µs, so the fixes together cost less than the 2.5% by which runs differ.
`expireBefore` itself went from a median of 26 to 31 ms to one of 37 to 38, which is the further tick.

The fixes were not measured one by one, and the Light and Deep shapes were not run on this commit.

## After the work on wide clusters

The same shape and rate ran again with the seed 90423, in turns.

| Servers | Held | CPU a traversal, µs | Traversals' p99, ms | Writes' p99, ms | The mean index build, s |
|---|---|---|---|---|---|
| df25f7de (0.3.1) | No, yes, yes | 434, 404, 417 | 39.2, 23.4, 27.5 | 55.3, 34.6, 40.7 | 7.8, 7.5, 7.7 |
| 36ae6dfc | Yes, no, yes | 393, 464, 422 | 22.8, 76.8, 24.8 | 33.5, 81.9, 36.1 | 5.1, 5.2, 5.0 |

No run had an error, or a wrong answer in 984,200. Index builds take a third less time, and the CPU is within the spread. **Each build missed once, and the new one's miss is the worse.**
The host withheld 10 s of CPU in 0.3.1's miss, which may explain it. It withheld only 1.9 s in the other, whose cause is not known.

A third comparison had the seed 61879, and the Light shape too, at 4,800 a second. No run had an error or a wrong answer.

| Shape | Servers | Held | CPU a traversal, µs | Traversals' p99, ms | Writes' p99, ms | The mean index build, s |
|---|---|---|---|---|---|---|
| Small | df25f7de | No, no, no | 487, 459, 452 | 44.3, 52.0, 38.9 | 61.4, 68.1, 56.1 | 7.8, 7.8, 7.6 |
| Small | 2aa10a6d | Yes, yes, no | 474, 440, 541 | 37.6, 29.1, 4,162 | 47.4, 43.5, 4,178 | 5.1, 5.0, 5.0 |
| Light | df25f7de | Yes, yes, no | 1,617, 1,469, 1,322 | 21.5, 20.1, 18.4 | 29.4, 27.3, 68.6 | 6.0, 5.9, 5.9 |
| Light | 2aa10a6d | Yes, yes, yes | 1,471, 1,373, 1,369 | 20.0, 19.6, 18.4 | 27.9, 26.6, 26.1 | 3.8, 3.9, 3.7 |

The host withheld 117 s of CPU in the run that fell behind, and under 2 s in the other small ones. Neither shape shows a gain in CPU, though the new build completes half again as many index
builds in a run. In the Light shape its worst second was higher in each pair: 64, 40 and 29 ms, against 37, 29 and 24. The Deep shape was not run.
