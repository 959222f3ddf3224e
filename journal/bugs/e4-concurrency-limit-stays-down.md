# The concurrency limit stayed down

**Found by** the audit of the journal and documents (a model).

**How it showed.** Over a network with a round trip of 10 ms, a load of four hops that had been served was refused for good after one short
surge.

**Cause.** In an overload the limit fell while a tenth of statements waited over 36 ms, and never rose while they did. Statements that take
40 ms at any load therefore drove it to 8, and kept it there.

**Fix.** Each halving of the limit is judged. If the waits did not fall by a quarter, the cuts are undone, and that wait counts as natural:
only half as much again is slow. The same is assumed at the least limit, where no cut is left to try. The natural wait falls whenever a shorter
one is seen.

**Cost.** In an overload that is slow even at the least limit, the limit now rests between 8 and 12, and not at 8. When something other than
this thread's statements makes them slow, it no longer sheds them for that. Not measured on the benchmarks.

**Tests.** Two new cases of `ConcurrencyLimitTest` failed before the fix. Two old ones drove the limit down with waits that did not depend on
it, which is the bug itself. They now use waits that grow with the limit.
