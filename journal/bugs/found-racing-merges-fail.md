# The winner of racing MERGEs sometimes failed after all

**Found by** an independent checker of the promises (written by a model), and by the audit, which noticed that the promise had been weakened to "rarely".

**How it showed.** 19 of 8,584 racing `MERGE`s in explicit transactions failed with `Outdated`. With six racers on two proxies and no fault, 1 of 4,500 did, well within
the half second for which a lock lasts.

**Cause.** A `MERGE` that creates something is prepared before its rows are sent, and that is its lock. If another statement follows, the writes are prepared again, under
a new id. The abort of the first and the new prepare were two messages. They usually share a packet, but not when either is relayed, resent or split from the other. A rival then
got in between, or the transaction met its own lock, gave it up and lost the next race. Its client had already been told that it created the vertex.

**Fix.** A prepare names the one that it replaces, and the primary aborts that in the same step. The proxy's own abort follows the answer.

A winner can still fail if its client takes over half a second between two requests, since locks must lapse, or if two transactions each wait for what the other has merged, which is a
deadlock, or if a fault or a change of the schema has it replayed.

**Cost.** A byte in each prepare. Not measured.

**Tests.** `RacingMergeTest`, with the broken rule W12b.
