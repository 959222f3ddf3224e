# On busy cores, a node that keeps stalling is let back

**Found by** independent testing of [the fix for E5](e5-benching-in-turn.md) (a model). **Open**, and caused by that fix.

**How it shows.** With two busy loops on each core, one of five nodes stood still for 0.7 s of every second. The leader let it return, and some
writes in every 10 s took 0.7 to 0.85 s. Before the fix the slowest took 0.3 s, in one run. None failed.

**Cause, by reading.** A process that is short of cores complains only after 2 s of unbroken lateness (P10d), so shorter stalls draw no complaint.

**Why the fix stays.** Without it, healthy nodes were benched in turn and 15 to 56% of the reads under overload went unanswered. Judging a benched node by the
usual margin has not been tried. It could keep out a node that is only busy, which `ShortOfCoresTest` forbids.

**Test.** `ShortOfCoresTest.oneThatStandsStillForMostOfEverySecondStaysOut`, which is expected to fail.
