# An outage's flushes all began at once on nodes with ample memory

**Found by** the measurer of 0.3.0, a model: 1,491 requests were refused just after an outage of 60 s, at 12,000 traversals a second.

**Cause.** [The first fix](030-d7-writes-refused-for-room.md) had those flushes take turns over six seconds, but missed the main job's shape twice. It applied only
once writes had been swapped out. It also rounded up to one flush a tick, so 16 primaries would all begin within 1.6 s.

**Fix.** They take turns whenever there is room, and fractions of a turn are carried over. The cost is that a flush may come six seconds later.
`FlushBacklogTest.theyTakeTurns` failed without it.

These are single runs on four cores, of `bench churn --size 2 --nodes 4 --rate 5500 --warmup 40 --seed 70401 --at 5-65:throttle:100`. The second
build had other fixes too, and [compiler flags that were not kept](030-d8-slow-after-a-restart.md).

| Traversals after the bucket's return | Worst second's p99, ms | Seconds over 100 ms | Refused |
|---|---|---|---|
| Before | 1,778 | 6 | 0 |
| After | 145 | 3 | 0 |

## A longer outage had no longer to recover

Six seconds made a minute's backlog ten times as dense as the usual work. `FlushBacklog` now spreads it over half as long as its flushes
were held back, from 6 to 60 s. One that a backup, an erasure or a pin waits for still gets six, and none waits while room is short.

A flush that waited for its turn also counted as stalled, so that a write which lacked room was refused at once (W14). It no longer does once any
flush of its node has succeeded. That was found by reading, and has no test of its own.

The cost is that such writes are only on their three nodes for up to a minute longer.
`FlushBacklogTest.aMinutesBacklogIsNotWorkedOffWithinTenSeconds` failed without the fix.

**Not shown.** No run on four cores had a refusal after an outage, also at 2,500 a second with 40% of the graph in memory. The full rate was
not run, and small merges and deletes are not paced. One pair of runs at `--size 0.5 --rate 1500`, on a busy machine, showed no clear gain: each had four
seconds over 100 ms after the outage, and the worst p99 was 449 ms before and 369 after.

**Another bug.** In the second of those, a node was benched for half a second, 27 s into the outage. Just then 80 requests were refused for segments that were
not cached, and the p99 stayed near 300 ms until the bucket returned. [Its own entry](030-found-benched-primary-stayed-out-in-an-outage.md) has the cause.

## Deletes

Up to a grace time's garbage, 30 s of it, fell due during an outage and was deleted at once after it. `Garbage` now puts deletes off by a lag that shrinks as fast as time passes,
so they go at twice the rate at which they fell due. That needs no rate of its own, and they are done before the first new garbage is due. In `GarbageTest`, the first second
had all 300 deletes before, and has about 20 now. An erasure can end up to 15 s later. No real run has measured the gain.

Merges got no pace of their own. By reading, one falls due when a flush adds a segment, so they follow the flushes' turns, and only those that the outage interrupted begin together. Making
those wait for their partition's flush was not built, since a flush that an old snapshot holds back would then hold up merges and index builds too.

## Relatives that did not show

| Row | Attempt | Result |
|---|---|---|
| H7: refusals beside four scans | The first run above, with `--at 85-90:scans:4` | None refused, but 15 of 25 seconds had a p99 over 100 ms, and the worst 1,032. The cores were full, and the nodes' C2 took up to 0.65 of one. Nothing was changed. Rates of 17,500 and more were not run |
| H3: `admin erase` took over 240 s | The checker's `erase`, seed 7310001, on two full cores, with merge jobs patched down to 96 KiB | Held. Two erasures took 52 and 91 s, each through two faults |
| H4: a recovery took 159 s | `verify --cold --copies --imports --rate 400`, seed 7310442, for 240 s on four cores | Passed. The longest of three recoveries took 33 s. The run of merges in steps was not repeated |

[Many scans](030-h7-scans-delay-short-statements.md) do get short statements refused in a model.
