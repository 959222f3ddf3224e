# On busy cores, a node that kept stalling was let back

**Found by** independent testing of [the fix for E5](e5-benching-in-turn.md) (a model), and caused by that fix.

**How it showed.** With two busy loops on each core, one of five nodes stood still for 0.7 s of every second. The leader let it return, and some
writes in every 10 s took 0.7 to 0.85 s. Before the fix for E5 the slowest took 0.3 s, in one run. None failed.

**Cause.** A process that was short of cores complained only after 2 s of unbroken lateness (P10d), so shorter stalls drew no complaint, however many there were.

**Fix.** It also keeps each peer's *arrears*: the time late, less the time in time. They grow only in a peer that is late for most of the time. It complains at 2 s plus 200
times its own timers' delay. Arrears stop at 10 s, so a process whose timers are over 40 ms late judges as before. A peer with arrears is probed, since a stall holds up the writes
that would show the next one. So is one that has just answered late: otherwise three stalls of a busy node, with under 0.1 s between them, passed for 2 s unbroken.

**What failed.** Each row ran the cases of `ShortOfCoresTest` with other seeds. A failure of the first means that a node which was only busy lost its place.

| Rule | Busy node loses its place | Stalling node is not out in time |
|---|---|---|
| Before | 2 of 20 | Fails with the test's seed; not tried with others |
| Arrears of 2 s | 2 of 20 | 19 of 20 |
| The same, and time between requests counts neither way | 8 of 20 | 10 of 20 |
| Arrears of 2 s, with probes | 6 of 20 | 0 of 20 |
| A limit that rises with the witness's own delay | 1 of 60, and the test's own seed | 0 of 60 |
| And a probe after each late answer, as now | 0 of 60 | 0 of 60 |

The 200 is a guess that these runs bore out. No other value was tried.

**On real processes.** Busy loops alone did not repeat it: the node was benched at once, with and without the fix. So the other four nodes were stopped for up to 25 ms about every
40 ms. In one run each, 30 to 39 writes in every 10 s took over 0.5 s without the fix, for the whole minute. With it the node was out after 15 s, and stayed out until its stalls ended.

**Not measured.** The overload of E5 was not run on real processes with this fix.

**Cost.** Such a node still holds writes up for 5 to 25 s first, and for good if it is late for under half of the time or its peers' timers are over 40 ms late. A late peer gets more probes.

**Tests.** `ShortOfCoresTest.oneThatStandsStillForMostOfEverySecondStaysOut` and `besideOthersThatStayShortOfCoresItIsOutUntilItsStallsEnd`.
