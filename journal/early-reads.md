# Reads that start before their version

A traversal waited for a tick and then for each hop in turn. Even with T4 the tick is one round trip, after a wait for the tick before it. The rule that removes it is
[T7](../docs/protocol/optimisations.md#speculative-reads).

## Options

| Option | Verdict (reasoned, but for the last) |
|---|---|
| As designed: read everything at V, list the changes above it, and start again if one committed by R | Any recent write to any of a traversal's 50 to 170 vertices costs the whole traversal, and the slow case is slower than before. A second statement would have to stay at V, and fail whenever it met such a write |
| Send the first hop early, and simply go on at R | Wrong. A write can be prepared after that hop and commit by R, so that a later hop sees the half of it that the first missed |
| The same, and always read the first hop again at R | Right and simple, but a request more for every traversal, and no gain for one hop |
| Ask for the version at `BEGIN` | A statement would miss what was acknowledged between `BEGIN` and itself. `executeQuery` sends both at once anyway |
| **Go on at R, and recheck only if a later answer has met a change** | The result is the snapshot at V or at R, whichever is proved first. A recent write costs one request, and at most the round trip that was saved |

The reply needs one number for this, the highest commit version that the read met, and the request needs nothing: an early read asks for the latest version, so
the changes above V are among those that it meets. The walk was looking at each of them already.

## Holes

| Hole | Closed by |
|---|---|
| The design judges listed transactions by R's decisions. But one that was pending at the replica may commit, finish and be forgotten before R is taken | An early answer that lists anything is asked again |
| A flush removes the changes that the check relies on | F counts as a change |
| A request that is repeated or hedged at R could reuse a replica that was chosen under V's placements | Repeats choose anew, and the hedge of an early request is early too |
| A scan's indexes and bounds skip changes unseen | A scan waits for R, and counts as having met one |
| A filter of outliers at V lacks those of writes since, and one built after V may lack V's | It waits for R, and must be as old as V |
| A client that thought for long between two statements could find V flushed past, and fail though it only read | The recheck starts after 100 ms |

One case stays open, and is safe. A statement that was expected to come alone is followed by another, and a write to what it read was prepared after the read and committed by R.
That needs a tick slower than a whole commit. The transaction fails as retryable. It could go on at the version just below that write's, which no acknowledged write can
be above, but pins name R. In 200 s of `verify` with all faults, none of 35,469 reads failed so.

## Measured

Round trips in a row, without the client's, by `RoundTripTest`. They are the same in auto-commit and in an explicit transaction.

| | Waiting for T4's version | Early |
|---|---|---|
| A fetch by key | 2 | 1 |
| Two hops | 3 | 2 |
| Three hops | 4 | 3 |

`fraud` at size 0.5 and 7,000 traversals a second, at `e3dd6ca`, with the servers on 7 cores of one machine and the variants side by side. A third run without early reads did not start.

| | Traversals' p50, ms | p99 | CPU a traversal, µs |
|---|---|---|---|
| Waiting | 4.7, 4.6 | 18, 16 | 774, 766 |
| Early, beside those two | 3.6, 3.4 | 25, 14 | 765, 760 |
| Early, three more runs | 4.2, 3.6, 3.4 | 20, 16, 15 | 775, 784, 754 |

So the median falls by a quarter, and neither the tail nor the CPU changes. In one more run, at size 0.2 and 3,000 a second on a busy machine, 77% of 238,374 requests left
early. Of those, 1.1% were asked again and 3.5% rechecked. We had guessed that only the first hop would beat the tick.

## Broken rules

| In `sim/broken-rules/rules` | Caught within 100 seeds | Caught by an arranged test |
|---|---|---|
| T7a, T7b an early answer is kept though it met a change, or a pending write | Yes | Yes |
| T7c a copy that has left its set is believed | No | Yes |
| T7d no recheck after a later answer has met a change | Yes | Yes |
| T7e, T7f a recheck always passes; a flush hides changes | No | Yes |
| T7g a second statement goes on without a recheck | No | Yes |
| T7h the catalog is not confirmed | Yes | Yes |
| T7i a filter of outliers answers before R | No | Yes |

The random runs seldom hold a tick up for a whole commit while reads go through, so `EarlyReadTest` and `OutlierTest` arrange that.

The simulator used to require a read's version to be at least the directory's when it began. A lone read may now name V. Its rows must then equal the replay at both versions.
