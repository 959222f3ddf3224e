# Lost updates, and which writes may share a hold

Release 0.1.0 lost updates with no fault at all. Two transactions each counted the bookings, set `s.owner` on one vertex, and both committed.

## The two causes

**The shared hold was given too freely.** A property write was shared if its transaction had "read only keys". The thought was that keys never
change. But the *set* of keys does: a scan that counts, or a test of whether a key exists, reads something that a rival can change.

**A write that changed nothing was dropped** before it reached the write set, so it took no hold. That is how Neo4j's users lock a vertex. The same
was true of edges, of `SET n.id = n.id` on a key, of `SET n = {}` on an empty vertex, and of all these within `FOREACH`, `CALL { }` and `ON MATCH`.

## The rule now

A hold is shared only if the transaction is blind: each of its reads only tested that some vertices exist, and it went on to hold or guard each of
those. The primary then checks every one of its reads at the prepare, since a guard fails on a delete and a creation on a rival creation. So the
transaction would have made the same changes at its commit version, which is all that a replay could have achieved.

| Option | Why not (reasoned) |
|---|---|
| No shared holds at all | Blind writers of one busy vertex would replay in a line, at about 300 commits a second ([measured](replay.md) for increments) |
| Shared only in auto-commit, as the design had it | The argument above does not depend on how the statement was sent, and `executeQuery` is an explicit transaction |
| Decide from the plan | A vertex that is matched but not written, or an edge that is created and deleted again, shows only at run time |

Relatives that were looked at and were sound: index lookups and edge scans were never shared; a replay builds its write set anew; labels cannot be
changed; `DELETE` reads the vertex's edges and holds it exclusively. A `MERGE` that matches, and has no `ON MATCH`, writes nothing and holds nothing.

## Why the checkers missed it

Every read-then-write transaction in `verify` and the simulator read a property of the vertex that it wrote, which was always exclusive. Both now run
*claims*, in which the read and the write meet only through the hold. With the release's behaviour put back, the simulator failed within 100 seeds:

| Broken rule in `sim/broken-rules/rules` | Caught by |
|---|---|
| X3a a scan keeps the shared hold | A wrong count in `TICKETS` |
| X3b a test of a vertex that is not held keeps it | The same |
| X4a, X4b a write that changes nothing holds no vertex, or no edge | The same |

`verify --attach --seconds 15 --rate 200` against release 0.1.0 itself reported `NO_LOST_UPDATE` for 64 of its 289 acknowledged claims.
