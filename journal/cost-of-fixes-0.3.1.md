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
The host withheld 10 s of CPU in 0.3.1's miss, which may explain it. It withheld only 1.9 s in the other, whose cause is not known. The Light and Deep shapes were not run.
