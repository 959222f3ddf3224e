# Replaying conflict losers

Drivers wait about a second before they retry a transient error, and never retry an auto-commit
statement. A conflict that reaches the client therefore costs 20 times the latency target, so the
proxy runs the loser again itself. The same mechanism absorbs an expired session, a changed fence, a
version that is no longer stored and a partition that is briefly unreachable.

## Explicit transactions

The client has seen rows, and chose its next statements by them. If everything that it saw comes out
the same at a new version, it would have sent the same statements there, so that version will do.

- **Counters are compared too.** A client can learn from `nodesCreated` whether its MERGE matched.
  The price was that a lost MERGE race in a managed transaction was retried by the driver, until
  such statements were [prepared early](short-writes.md#racing-merges).
- **Rows are kept and compared, not hashed.** A digest that is safe against collisions costs more
  than keeping a reference, and is paid by every transaction, though few are replayed. Past 256 KiB
  of rows a transaction is simply not replayable.
- **Order counts,** since `ORDER BY` on a value that is not returned shows through it.
- **The clock, random numbers and new ids are given again,** or any statement that returns a new
  vertex would differ. Reusing ids is safe because the earlier attempt has been aborted for good.
- **A statement that now fails has diverged.** The client saw it succeed, so it gets a retryable
  error and not, say, a constraint violation.

An auto-commit write holds its rows back until it has committed, so it needs no comparison. That
opened one hole: a client that cancelled while reading those rows was told that the transaction had
been terminated, although it was applied. It now gets the code for an unknown outcome.

## Oldest first

With backing off alone, n writers of one element make up to n attempts for each commit, and the
unlucky starve. Losers instead line up at the element, by the age of their transaction, and
newcomers join the line without preparing. A primary names only the partition of a conflict, so the
element is the proxy's guess; a wrong guess only costs time. Shared holds wait for their turn but
don't replay: if they did, one conflict on a busy vertex would start a line that never drained. The
line is for one proxy; between proxies there is random back-off.

64 clients of the Python driver incrementing one property, for 6 s, on a quiet 8-core VM:

| | Commits a second | p50 | p99 | Slowest |
|---|---|---|---|---|
| Random back-off alone | 215 | 52 ms | 2,375 ms | 3,291 ms |
| The line | 326 | 196 ms | 251 ms | 345 ms |

With the clients split over two proxies, the line first made things worse: one proxy did 290 commits
a second and the other 7. The winner's line committed back to back, while the head of the other
backed off for up to 100 ms and almost never met a gap. The head of a line is its proxy's only
contender, so it now pauses for at most 2 ms, which gave 180 and 141.

## Records as vertices

Idempotency keys and the list of staged deletes are vertices under labels that have no name. They
get replication, versions and conflict checks for nothing, and a key commits with its transaction
because it is part of it. The store's only change was to skip those labels in a scan of all labels.

The protocol deletes a supernode by marking it closed to new edges. That needs a new kind of change
that every edge write must check, in memory and in segments. Instead new edges are let in and deleted
too, and only the last batch runs behind a fence on the label. It ends as long as edges are deleted
faster than they arrive. One hole showed on paper: if someone deleted the shrunken vertex and created
it again, a resumed job would delete the new one. So every transaction that deletes a vertex also
reads the list, and takes the vertex off it.
