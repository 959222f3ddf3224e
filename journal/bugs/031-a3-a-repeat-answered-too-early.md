# A repeated delete of a supernode was "already applied" while its edges showed

**How it showed.** A proxy died during `DETACH DELETE` of a vertex with 120,000 edges. The repeat under its key got `AlreadyApplied` at once, and a
traversal then showed 103,616 edges. A `MERGE` of the vertex after that answer was confirmed, and left nothing.

**Cause.** There were two. The key's record commits with the transaction that only lists the vertex, and a repeat tested only that the record exists.
And a `MERGE` that matches writes nothing, so the lock on the vertex, which holds back only writes, never saw it.

**Fix.** Rule W30: a repeat is told "already applied" only once the first call could have returned. `IdempotencyKey.requireUnused` alone decides that,
at the attempt's snapshot. If it is too early, the repeat lets go of its attempt and looks again. If its timeout passes first, it gets the code for
an unknown outcome, with a message that says what is going on. On real processes the repeat now took 6.0 s, and then no edge showed. Over HTTP it waited too.

| How a repeat finds its delete | Judgement |
|---|---|
| The key's record names the vertices | It would keep a deleted vertex's key, or its digest, for a day, whatever `admin erase` says. A later delete of a namesake would look like its own |
| The record names the lock's ticket | The ticket changes when another proxy takes over, which is the very case |
| Every repeat waits for every staged delete | Right, and needs no format. But a repeated payment would wait for someone else's supernode. This is what happens below level 3, and for an entry that was written there |
| **The list of deletes names the key's digest** | Chosen. The reference goes in the commit that deletes the vertex |

A `MERGE` now takes a hold on each matched vertex that a lock closes, so it waits like any write, and then creates. That covers the bound ends of a
merged edge too. Strictly, the old answer could be ordered before a delete that had not returned. But the manual says that writes wait, and a client
that was told "the delete has begun" has had its answer.

**Other work that outlives a commit.** These were read, and all but the first two left alone.

| Work | Finding |
|---|---|
| A lone constraint's build | It follows the commit [now](031-stall-21-a-keyed-build-ended-with-its-transaction.md), under the same rule |
| A checkpoint's drop | [Decided with the key now](031-12-a-checkpoints-drop-left-its-key-free.md) |
| Other constraints, and `IF NOT EXISTS` that joins a build | They end before the key is prepared |
| Index builds, the clean-up after a dropped constraint, the purge of expired edges | The first call does not wait for them either |
| `CALL { } IN TRANSACTIONS` | It refuses a key |
| Taking a checkpoint | It is ready before the commit |

**Cost.** A first call pays nothing. A repeat reads the record's row, and the list if any vertex is locked. A `MERGE` always carries its vertices
through its match, even if nothing reads them later. That was not timed.

**Tests.** `ClosedVertexTest` has the repeat with and without a crash, at both levels, the timeout, and two forms of `MERGE`. All six failed before the
fix. The broken rules are W30a to W30c.

**Not checked.** The simulator's generated workload gives no keys, so only these named tests catch the broken rules. A rebuild that loses the list of
deletes, and keeps the vertex, leaves that transaction in part, like any other.
