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
| Benchings of starved nodes, bound 2, 24 seeds | 31 in all, and 4 seeds over | 41, and 6 over | Seed 3, which had just been added, was made a known issue with seed 4. [The product was then fixed](030-e4-starved-nodes-were-benched.md) |

A proxy's loop had learnt of the cut once for each node, and blamed each. Two nodes that are late together behind one relay now have it
bypassed (R12). The first try held the relay out instead, so that the group's other relay took its reads. That cut the hedges less, and raised
the traversals' p99 from about 43 ms to 48. Going direct gives 38. The 41 benchings against 31 turned out to be chance.

**Checked by** the tester of the core's fixes (a model), by reading. It found that `StoppingRule` ignored a quorum that a cut had lost, which is
mended. It also noted that `FailingZoneTest` no longer has benched nodes that fall silent, that no case has `Round` itself blame a member, and
that of two stopping members the second can be blamed wrongly after a cut. The last two are mended below.

## Coverage that 0.3.0 had lost

| Test | What it now covers | The break under which it failed |
|---|---|---|
| `RoundTest` | A member that will not stop is blamed. Of two that stay for the quorum, neither is: `Round` had killed the first before it judged the second, which took away the second's reason to stay | Excusing every member; killing each as it is judged |
| `PacedIoHandlerTest` | A `NettyLoop` parks its thread for its pacer. It times nothing | No pacer; no sleep |
| `UploadBarrierTest` | With uploads of 11 s, and swap absent or full, a write waits for at most one flush and none is lost. The first wait was 19 to 20 s, and later ones 8 to 10 | Taking writes without room |
| `FailingBackfillTest` | Unchanged | The new variant I2c, which fails its last assertion |
| `EarlyReadTest` | A second statement that only writes. Without that case the new variant T7j, which loses an update, passed | T7j |
| `MutualTlsTest`, `ScraperCertificateTest` | A foreign certificate is hung up on, and only a client without one gets 403 | None was tried |
| `DifferentialTest` | Columns' names are compared again, once the computed labels in them have been put back | Not putting them back |
| `feed.js` | Each client draws from a seed, and the run ends if 400 writes take two minutes too long | None was tried |

`ConcurrencyLimitTest` needed nothing: fb2f3647 had put its case back before 0.3.0, which the record had missed. It fails if the limit falls only
while statements are refused. It passes if each loop has a limit of its own.

**Unexplained.** On very busy cores, `feed.js` once reported that a transaction's events were not adjacent. Seven more runs passed. Either a `txId` came
twice, or one write's metadata came under two. The report now says which.

**Not done.** `CutFromBucketTest` is still only simulated, and the two eased reproductions were not run again.
