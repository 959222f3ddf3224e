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
