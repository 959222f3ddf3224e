# Cuts of power on real machines

A killed process keeps its page cache, so no test on one machine shows that a sync was made. The simulator and the outside check's shim only model that. This release has changed when logs are synced,
and has added combined updates and serializable transactions.

## The questions

1. Is any confirmed write lost, or any transaction torn, when a machine, the bucket's machine, two machines or all of them drop their unsynced writes under load?
2. Does the cluster come back by itself each time?

Five machines are enough: three with a member, a node and a proxy each, one with the fourth node and the blob service, and one for `verify --attach`.

## The first run

It ran 5da78848 with the seed 7411, 24 clients and `--catalog`. Each machine was to lose power in turn and start again 4 s later, and then several at once. **None started again, so the run failed PROGRESS and AVAILABLE.** The cut had emptied the files in which
`bench machines` keeps its programs' ids, and `start` threw an exception on them. `keystone up` already bore that. `MachineTest` now has the case.

So the cluster lost its machines one after the other, and served until the second. Started by hand eight minutes later, it was ready in 7 s. All 7,386 confirmed writes were there, and the 25 other checks found nothing.

## The second run

It ran 2c115e9b with that fix, and the same seed and plan, for 330 s. **All 27 checks that it tried passed,** over 41,226 confirmed writes and 36 of unknown outcome.

| Lost power | Writes |
|---|---|
| Each of the four machines in turn, for 4 s | Went on in every 5 s |
| All four at once, for 3 s, twice | Were back within about 13 s of the cut |
| Two with members, a second apart, for 5 s | The same |

Nobody had to step in. The disks were not slowed, so a sync took under a millisecond, and a reply that only just overtook its sync could have gone unseen. The simulator's broken variants cover that. A cut here also saves all creates and renames
at any sync, so a missing sync of a folder would not show.
