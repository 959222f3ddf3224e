# Fault tests had been loosened

**Found by** a reader of the project's record (a model), who compared each changed test with the failure before it.

**`verify` excused too much.** After seed 9103 blamed a directory member that rightly stayed for the quorum, `verify` excused any member that
outlasted its SIGTERM while another was dead or any directory link was cut, and killed it at once. So it would have passed a member that hung
although the quorum was lost already, or all were stopping, or the others made a quorum. `StoppingRule` now states P9a by itself, and asks which
link is cut. The member gets its whole 30 s again, and is judged at their end. `RoundTest` had itself relied on the wide excuse: its directory had
two members, of which P9a keeps none, and it failed against the new check until it got a third. `StoppingRuleTest` has the cases.

**`FailingZoneTest` had been retimed** so that its disks slowed together, with no reason given. With the earlier timing put back, the fourth
of four disks is not benched. Each of those disks complained for 30 ms and then never again, which is what a disk does that has recovered. Since
8102c1b0 the leader of over 15 nodes learns from such a lapse to wait longer than 30 ms, as P10c asks. So the test was wrong, and its
replacement had lost the case. It now has both timings, and a disk that has slowed goes on complaining, as a real one does. It also
demands that each is benched in its turn.

**One seed.** `NoisyRunTest`, `TrialTest` and `CensusTest` ran on the seed to which the rules had been tuned. They now run on the next two as
well, with the same bounds, and passed at the first try. That costs about five more minutes of one core.

Other fixes then shifted the simulations' timing, and two cases failed. More seeds showed that both bounds lay inside 0.3.0's own spread.

| Case | 0.3.0 | After the shift | What was done |
|---|---|---|---|
| Hedges when a relay is cut from its nodes, bound 1.5%, 8 seeds | 1.28 to 1.61% | 1.18 to 1.60%, and 1.503% on seed 1 | The product was fixed: 0.67 to 1.04% |
| Benchings of starved nodes, bound 2, 24 seeds | 31 in all, and 4 seeds over | 41, and 6 over | Seed 3, which had just been added, is now a known issue with seed 4, in `StarvedNodesTest` |

A proxy's loop had learnt of the cut once for each node, and blamed each. Two nodes that are late together behind one relay now have it
bypassed (R12). The first try held the relay out instead, so that the group's other relay took its reads. That cut the hedges less, and raised
the traversals' p99 from about 43 ms to 48. Going direct gives 38. Whether 41 benchings against 31 is a regression is not known. It was there
before the changes to the directory for D4, which were the first suspect.

**Checked by** the tester of the core's fixes (a model), by reading. It found that `StoppingRule` ignored a quorum that a cut had lost, which is
mended. It also noted that `FailingZoneTest` no longer has benched nodes that fall silent, that no case has `Round` itself blame a member, and
that of two stopping members the second can be blamed wrongly after a cut. Those are not mended.

**Still to do.** These lost coverage in 0.3.0, and have not got it back: `ConcurrencyLimitTest` (one loop crowding out another),
`PacedIoHandlerTest` (its use by `NettyLoop`), `UploadBarrierTest` (slow uploads with no room to swap), and the column names of the
differential test of dynamic labels.
