# Should a write be able to pass any one copy?

**Not built.** A write waits for its primary and for both backups, so one slow machine of six delays it. The alternative is to let any copy take a prepare, and to
count it durable on any two of three. A read would then need two copies, or one that is known to be complete. That would replace benching and failover.

## What it would gain

These are from an earlier model and prototype, and were not repeated.

| Where | Gain |
|---|---|
| The simulator, with stalling machines | Half of writes' p99 |
| An unsafe prototype on real processes, beside one slow node | A third |
| The same at the peak of 8 cores | Nothing, and it may be worse in overload |
| 48 machines, waiting for either backup | 146 to 123 ms |

It rewrites replication, recovery and the rule that any one copy answers a read, which are the best-tested code. So the condition was set beforehand: build it only if, on many
machines, traversals hold, writes do not, and waits for the primary and the slower backup are over 40% of slow writes' time.

## What was measured

| Run | Traversals' p99 over the floor, with 1.3 allowed | Writes', with 1.6 allowed | Those waits | The commit |
|---|---|---|---|---|
| [A billion vertices](half-cause.md) | 2.8 | 4.7 | 32% | 29% |
| [The wide shape](wide-switches.md), all settings mixed | 1.6 | 2.1 | 32 to 36% | 22 to 33% |
| The same, in the product's own turns | 1.1 | 1.6 | | |
| [The wide shape on quieter hosts](wide-switches.md#the-same-shape-again-with-no-switch-on), with a shorter commit and less benching | 1.8 | 2.7 to 2.9 | 50 to 53% | 12 to 17% |
| [Two billion vertices on 96 machines](two-billion.md#the-same-test-with-todays-code), with no moves | 1.2 | 2.1 | 31% | 38% |

The floors are the lower of each cluster's two. In the first three rows the waits are under 40%. With the primary's own sync they would be 39 to 44% in the wide shape, but two of
three copies must still sync, so most of that time would stay.

The fourth row meets two of the three conditions. Its traversals took 63 ms, which is within 1.3 times only the floor that was measured at the end.

## The decision

Replication stays as it is. No run has met all three conditions. On 48 machines waiting for copies was the largest part of a slow write, but traversals did not hold. On 96 they held and writes did not, but
the directory's leader was the larger cause, and this design does nothing for that. It is worth asking again once the leader is out of the way.
