# The concurrency limit follows the least wait

**The problem.** [On 96 machines](first-paced-wide-run.md) proxies refused 1 to 4% of requests while no machine was half busy. The limit rose only while
statements took under 36 ms. There they take 30 to 46 at any load, so each loop stayed near its first 64 places. It could learn that waits are long by
nature only by cutting itself in vain, and forgot that at the next lucky sample. Four earlier fixes had each added a rule to it.

**The model.** Real `Admission`s on a simulated clock share one queue of nodes, behind trips of log-normal length. A run has 3 s of light load and then 15 s
of the load below, of which the last 12 are counted. These are single seeded runs. A refusal costs nothing in them.

| Load | Before: served of what could be, p99 in ms | Now |
|---|---|---|
| Trips of 45 ms, and nodes with room | 37%, 147 | 100%, 160 |
| Trips that grow with the root of the crowd, from 15 ms | 51%, 86 | 100%, 141 |
| Trips of 150 ms that change by half every 300 ms | 29%, 674 | 100%, 856 |
| Three times the capacity, trips of 8 ms | 100%, 39 | 100%, 43 |
| The same on 8 loops | 100%, 98 | 100%, 74 |
| The same on 4 loops, with trips of 25 ms | 46%, 54 | 94%, 102 |
| The same from 900 teams | 100%, 40 | 100%, 42 |
| 1.1 times the capacity | 100%, 41 | 100%, 44 |
| Ten times the capacity of very slow nodes | 100%, 286 | 100%, 41 |

**The rule** is that of TCP's BBR. Waits are compared with the least that they have lately been, and not with a fixed time. The limit is the number at
which they would be 2.5 times that, if they grew in step with it. While a queue stands, a probe runs a quarter as many for two rounds in each second, or the
overload's own waits would become the least. One loop's probe does not empty a queue that all loops fill, so probes start by the time of day. Clocks that
disagree cost only latency in an overload.

**What failed on the way.**

| Version | Result |
|---|---|
| The least of a window of 20 rounds | Right in the first three rows, but an overload that builds slowly passes for a long trip: p99 646 ms at 1.1 times |
| The least rises only by 1.5% a round, or by a probe | 155 ms there, and 460 on 8 loops. Shedding empties a queue now and then, so some loops skipped the probe, and the others measured their crowd |
| A loop that has refused anything probes | 41 and 274 |
| One probe raises the least by at most 2, 1.5 or 1.3 times | 110, 55 and 43 on 8 loops. We took 1.5, since a real change must still be learnt |
| Cut at once to what the round suggests | One slow spell in the third row led to 11% refused |
| Cut by at most 15% a round | None refused, but too slow to follow trips that leap from 8 to 200 ms. Each further slow round now cuts deeper |

The queue also used to admit one statement for each that left, so places that a rise added went to new arrivals. With 900 teams that kept resetting the
overload, for a p99 of 1.4 s.

**Cost.** An overload behind long trips is served later than before, by design. Its first three seconds are also slower where many loops share the nodes:
a median of 115 ms against 56 in the sixth row. Refusing on the nodes' own word that they are busy was not built, since a full network or disk gives no such word.

[Real overloads](serving-through-trouble.md#overload) then showed three faults in this rule.
