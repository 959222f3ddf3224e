# With many partitions, nodes stood still and leaders fell

The tester of service, a model, found these on 0.3.0.

## Once a minute, every node stood still

With 16,384 empty partitions, a round of the audit of objects went through all of them in one tick, and counted the led partitions again for
each led one. `AuditRound` counts them once, and `AuditRoundTest` counts its looks.

Reading the other walks over partitions found two more products, which have no test of their own. The leader walked all placements for each
late node; one walk now serves all. And each installed flush summed the memory of every primary; a running bound now spares most of those.

## Each election began the wait for a repair again

The balancer, which lasts one term, timed how long nodes had been down. With an election every five minutes, a lost zone was never repaired.
`NodeStandings` now does that on every member, also for benched nodes and those that keep restarting. A member that has itself restarted
counts from its start. `RepairTest.electionsDoNotPutOffTheRepairOfALostZone` left all 16 partitions short without the fix.

## The leader was replaced for its own work

Followers allowed it about 20 ms, and a failover of 16,384 partitions took 19 to 51. Each member already reports the timeout by which it is
to be judged, so no message changed. `OwnWork` lengthens that timeout in two cases:

- Before the leader proposes a failover or a benching. It must say so beforehand, since nothing leaves its loop while it works.
- When its loop's processor time shows that it has been busy. A process that is paused, or waits for a core, uses none, and is replaced as
  quickly as before.

The cost is that for 30 s after such work, a leader that really fails may be waited for until Raft's timeout of 150 ms or more. Work that
outlasts that timeout still causes an election. Both cases of `BusyLeaderTest` failed without the fix.

The elections every 20 s at two billion vertices were not reproduced: that takes 96 machines. Those leaders were busy, by their profiles, so
the second case is meant for them, but nothing shows that it ends them.
