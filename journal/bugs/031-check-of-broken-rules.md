# Are the new broken variants caught?

Since 0.3.1, 83 of the 483 variants in `sim/broken-rules/rules` were added or reworded, and many had never been run. We ran all 83 on the final code. None survived.

**Method.** `sim/broken-rules/run` builds a copy with Maven for each variant that names a test, which was too slow. We used its code to alter the class, compiled that one class
in front of the built ones, and ran the named test through JUnit until its first failure. Four variants name no test, and went to the simulator. We read each failure.
Then we ran every failing case unaltered in the same way, and the simulator's seeds 1 to 3. All passed.

**Caught by a check of the rule: 77.**

| By | Variants |
|---|---|
| An assertion of the named test | A14f-i, A15a, B7c, B11a-c, B12a-f, C5g-i, D13a-c, E2e, E2h, E8, G2a-c, K13b-e, K14a, K15b-d, K16a, K16b, L2, P7j1a, P10b1, P12a, Q5i, Q6b-f, Q8, Sec4-6, U3c, U3d, U5w, U11w, V8b, W9m, W9n, W9u, W18e-g, W30a-f, Z6, Z8 |
| The simulator's check of answers, at seed 2 | U3a |
| `Agenda`'s check that a sleeping partition has no work | Z1 and Z2 in the simulator, at seed 1. Z3, Z4, Z5 and Z7 in their tests |

D13a first fails the case that is meant for D13c. Run to its end, the test also fails `theFeedsShardsTellNothingOfTheKey`.

**Failed, but by no assertion about the rule: 6.** The script would count these as caught. The first five fail as their broken rules predict. K15a's message does not name its cause, and we did not trace it.

| Variant | How it failed |
|---|---|
| A15b, A15d | The cluster stays closed, so the test ends with the error "The cluster's restore has not finished" |
| A15c | The second run is refused with "the cluster has been written to" |
| V8a | The test's wait for the upgraded cluster to serve runs out |
| U11 | The test's wait for the check to report a duplicate runs out |
| K15a | Seeds 1 to 3 make no progress: they wait in vain until the archive has every commit |

**A mistake.** To save time we first left out the generated case of `SharedBucketsTest`. It is that class's only case, so A15b, B11a and K16a seemed to survive, with no test run. With it, each failed within 20 s.

**Not run.** The 400 variants whose text has not changed, though the code around some has. Nor was the script itself run.
