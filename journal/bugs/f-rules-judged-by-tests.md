# Broken rules that only an arranged test caught

**Found by** a review of the tests that were loosened after a failure (a model).

Twenty-two of the [broken rules](../broken-rules.md) had been given a named test as their judge, because the simulator's seeds missed them.
For W11c the seeds had once been enough.

**W11c** ignores a change to a pair's edges under a short write. The only statement that counted a pair's edges also read a balance, so the
balance's premise usually refused it first, and it drew its pair from 64. `COUNT_AND_PAY` reads only the count, and aims at a recent
payment's pair. Seed 9 then caught the broken rule, and the simulator is its judge again. The arranged test stays. The new kind of write
shifts every seed's draws.

**The others** were run against 100 seeds each, on a6e6d399 with that write added.

| Result | Rules |
|---|---|
| Caught | T2 (seed 18), T7f (59), W2c (10), W11e (62), P4a (10) |
| Not caught | T3, T7c, T7e, T7g, T7i, W6, W7, R2a, R11b, P1b, P5b, P5c, P6, P7a |
| Not run, for lack of time | R11c, P14a |

Each of these is still judged by its test, which arranges its case. A seed that catches one does so by luck, and any change of
timing can lose it. Those that no seed met need one message held back across one change, which is cheaper to arrange than to wait for.
