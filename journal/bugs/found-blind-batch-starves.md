# A blind write of many keys starved beside short updates

**Found by** independent testing under load (a model).

**How it showed.** `UNWIND range(1, 2000) AS i MATCH (a:Account {id: i}) SET a.score = i` took 0.1 s alone. Beside 24 clients that raised counters of those accounts, it failed after 20 s.

**Cause.** A shared hold is refused while an exclusive one is pending, and among so many keys one nearly always is. Only exclusive holds were [reserved](d8-starved-writers.md), so it reserved nothing.

**Fix.** A starved write reserves every row and edge that it changes, however it holds them.

**Cost.** Other blind writes of those rows wait for its replay too. Not measured.

**Test.** `BlindBatchTest`, with the broken rule I4c.
