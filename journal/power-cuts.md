# Cuts of power on real machines

A killed process keeps its page cache, so no test on one machine shows that a sync was made. The simulator and the outside check's shim only model that. This release has changed when logs are synced,
and has added combined updates and serializable transactions.

## The questions

1. Is any confirmed write lost, or any transaction torn, when a machine, the bucket's machine, two machines or all of them drop their unsynced writes under load?
2. Does the cluster come back by itself each time?

Five machines are enough: three with a member, a node and a proxy each, one with the fourth node and the blob service, and one for `verify --attach`.
