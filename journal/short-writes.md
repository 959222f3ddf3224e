# Short writes, and MERGEs that wait

In release 0.1.0 a transfer took a version (two round trips), checked that its two vertices exist (one), prepared (two) and committed (two): eight with the
client's own, and 12 messages between the proxy and storage nodes. Through `executeQuery` it took nine. The rules that shorten it are W11 and W12 in
[the protocol](../docs/protocol/optimisations.md#speculative-writes).

## Premises

The design covered *blind* statements: presume that the vertices exist, run at the newest known version, and send the tick, the prepares and the reads
together. That leaves out `MERGE`, which the issue also names. A `MERGE` of an edge that finds nothing at an old version may miss an edge that a plain
`CREATE` has since made, and no hold would notice.

So the prepare carries the statement's reads, as premises, and the primary refuses it if anything that they are about has changed since the old version or
is changing. A write that was acknowledged before the statement began is in that primary's log, so it cannot be missed. One rule then covers existence
tests, `CREATE` of a keyed vertex, idempotency keys, `MERGE` of vertices and edges, increments, and deleting an edge between two known vertices.

- **Decided at run time, not from the plan.** The attempt gives up at the first read that no primary could check. That costs no time, since the tick is
  already out, and no change to the planner can make it unsound. A counter for each statement stops the tries where over a quarter of them fail.
- **`MERGE` of a vertex does not guess.** In the benchmark half of them create. A wrong guess costs the other participant a logged and aborted prepare, where
  the read costs one round trip. The read of the pair is skipped if one end was just created.
- **No error from the old version is reported,** since a wrong guess can cause any of them. Nothing with an effect outside the transaction, such as making a
  token, is done before the rights are confirmed.

Holes found while building it:

| Hole | Closed by |
|---|---|
| A repeated prepare is answered from the log, so a check made after logging would be skipped by the repeat | The check comes before the log. A prepare that needs cold data waits unlogged, and its abort removes it |
| A lookup could be made on a deposed primary's stale copy, and used after it had caught up and been appointed again | A waiting prepare belongs to one term, and is considered again from the start |
| An import is in no chain of the memory table, so a key that it loaded could be presumed absent | Any import that is pending, or committed after the old version, voids every premise |
| The newest known version may name placements that the read path has not been given | The write is then not short |
| A second statement after a short one would read at the old version | The first is replayed at the version that confirmed it |

## The check beside the prepare, or inside it

The design sends the existence reads beside the prepares. [checks-beside-prepares.patch](checks-beside-prepares.patch), against `e3dd6ca`, does that. We kept the
check inside the prepare.

| A transfer | Round trips in a row | Messages to and from storage | Writes' p50, ms | Their p99 | CPU a traversal, µs |
|---|---|---|---|---|---|
| Not short | 7 | 12 | 15.5, 12.5, 12.3 | 40, 26, 29 | 775, 759, 767 |
| Check beside | 5 | 12 | 12.8, 10.5, 10.2 | 36, 22, 26 | 770, 766, 758 |
| **Check inside** | 5 | 8 | 11.6, 10.4, 9.8 | 27, 26, 21 | 775, 784, 754 |

Round trips are `RoundTripTest`'s, plus the client's and the one among the directory's members, and all have T4. `ShortWriteTest` counts the 8 messages; the 12 are
reasoned, for two ends on different nodes. The times are of `fraud` at size 0.5 and 7,000 traversals a second, with the servers on 7 cores of one machine. The three
variants ran side by side, three times, on new seeds and taking the cores in turn.

We had expected the design's ceiling of 9% less CPU, and saw none. With three storage nodes the two reads are often one request, in a packet that is going anyway, and
the primary still makes the lookup. The choice rests on the count, which should matter where each message is a packet of its own; we have not measured that. Its price is that a
cold lookup has only the primary to turn to, and runs on its core loop.

By the same count, a `MERGE` of a vertex and its edge takes 6 round trips if the vertex is new and 7 if not, where it took 8 and 9. An increment, or deleting the
edge between two known vertices, takes 6 where it took 7.

## Explicit transactions

`executeQuery` sends its statement, waits for the summary, and then sends COMMIT, so the proxy cannot know that the statement is the only one. It remembers
whether the same text was last time. If so it prepares before it answers, and COMMIT only publishes. A wrong prediction costs an abort and a replay.

## Racing MERGEs

The loser of a race had been told `nodesCreated: 1`, so its replay differed, it failed as `Outdated`, and its driver slept for a second.

| Option | Verdict (reasoned) |
|---|---|
| Ignore counters in a replay | The client would have been told something false, and rows such as `ON CREATE SET d.owner = $me RETURN d.owner` differ anyway |
| A lock table at the primaries | One round trip and no sync, but new messages, expiry, failover and deadlock detection |
| **Prepare before answering** | A pending write is a lock already, and all of that exists. The conflict comes while the statement can still be run again unseen |

The last costs one more prepare in a transaction that goes on after its `MERGE` has created something. A bound on wasted changes keeps a loader of a thousand
such statements from paying each time. The same mechanism makes `SET c._lock = null` a lock that rivals wait for.

We measured sign-ups through the JavaScript driver's `executeWrite`: 32 sessions, two proxies, 4,000 transactions, and half of them sharing a new device with seven
others. It is one run each, in a closed loop on a busy machine, so only the counts are firm. Every count of vertices and edges was right.

| Statements in a sign-up | Retried by the driver, without W11 and W12 | With them | p50, p99 without, ms | With |
|---|---|---|---|---|
| One | 344 | 0 | 13, 1,183 | 38, 123 |
| Three | 353 | 0 | 14, 1,196 | 57, 115 |
| Three, on cold JVMs | 496 | 1 | 28, 1,258 | 89, 369 |

The median rises. Rivals now wait in turn, and no session sleeps, so all 32 are busy; we did not separate the two.

## Broken rules

| In `sim/broken-rules/rules` | Caught, within 100 seeds, by |
|---|---|
| W11a no lookup | An edge to a deleted guest |
| W11b, W11c changes to a row, or to a pair, are ignored | A reply that is true of no version that it could have read (a new check) |
| W11d a miss at the old version is reported | The same |
| W11e pending changes are ignored | Not caught, since it needs an outcome to be lost at just that time. `ShortWriteTest` arranges it |
| W12 an early prepare is published after another statement | `PreparedBeforeCommit` |
