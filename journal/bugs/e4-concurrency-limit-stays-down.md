# The concurrency limit stayed down

**Found by** the audit of the journal and documents (a model).

**How it showed.** Over a network with a round trip of 10 ms, a load of four hops that had been served was refused for good after one short
surge.

**Cause.** In an overload the limit fell while a tenth of statements waited over 36 ms, and never rose while they did. Statements that take
40 ms at any load therefore drove it to 8, and kept it there.

**Fix.** Each halving of the limit is judged. If the waits did not fall by a quarter, the cuts are undone, and that wait counts as natural:
only half as much again is slow. At the least limit no cut is left to judge, so one review in twenty doubles it and halves it again. The natural wait falls whenever a shorter
one is seen.

**Cost.** In an overload that is slow even at the least limit, the limit is 16 for a twentieth of the time. Without any trial, such an overload
cannot be told from statements that are slow by nature. The first fix assumed the latter, rested at 11 to 13, and had its test loosened to match. The test asks for 8 again.
 When something other than
this thread's statements makes them slow, it no longer sheds them for that. Not measured on the benchmarks.

**Tests.** Two new cases of `ConcurrencyLimitTest` failed before the fix. Two old ones drove the limit down with waits that did not depend on
it, which is the bug itself. They now use waits that grow with the limit.

**A deleted test is back, in part.** `aLoopWithRoomForAllItsConnectionsDoesNotCrowdOutAnother` went when [its fix](../flow-control.md#the-surge) was undone. It
asked that a loop is not driven to its floor by another that refuses nothing, which now holds, since its cuts do not help and are undone: it ends at
365. It also asked that the two limits add up to between 300 and 380, which would keep waits at 36 ms. They add up to 1,389. That is a missed
target of speed, and no promise: the one change that met it served 12,100 traversals a second on time where there had been 16,900.
