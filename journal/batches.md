# Running a period's statements as one: a design

**Nothing here is built.** It is a plan to build from. Each figure is marked as *measured*, *derived* by arithmetic from measured ones, or
*estimated*. The measurements are from an earlier profile and prototype of release 0.3.1, and were not repeated for this entry.

## The choice in short

- **Reads** of one plan and one user that get the same version run as one pipeline, in which each statement is one input row. A read that
  has shown its client nothing can always run again alone. That is the answer to every trouble, so the batch never has to assign blame.
- **Writes** keep their own fiber, write set and transaction id. They share the version, the tick and the messages to each node.
- **Only combined updates share an id,** since they write the same row. They alone change the log.

This should save 25 to 38 µs of the 347 that a traversal and its writes cost (estimated). The target of 230 needs three times that, so
batches are one step of several.

## The problem

Measured on 8 EPYC cores, with `churn` at 17,000 traversals a second, in µs for a traversal and its 0.75 writes. The totals are from
threads' counters. The shares within them are from a profile on another machine.

| Proxy | 140 | Nodes' loops | 120 |
|---|---|---|---|
| Sockets and polling | 42 | Finding and walking lists | 30 |
| Executor | 25 | Sockets and sleeping | 25 |
| Transactions and fibers | 23 | Primaries | 19 |
| Routing reads | 20 | Each read's overhead | 15 |
| Commits and ticks | 18 | Backups | 12 |
| Bolt | 12 | Cold reads, ticks and upkeep | 19 |

Jobs, the directory, logs and the JVM take the other 87. Statements already share ticks and packets, so a batch saves nothing on sockets.
It can reach 86 µs of the proxy and 46 of the nodes.

A prototype recognised five texts of the benchmark, and had no rights, quotas or cancellation. The proxy's CPU, measured twice on a busy Xeon:

| | µs | Saves, scaled to the 140 (derived) |
|---|---|---|
| As today | 167, 161 | |
| Reads of one text joined by `UNWIND`, through today's executor | 142, 135 | 22 |
| All reads in one plan written by hand | 131, 122 | 32 |
| That, and new transfers joined by `UNWIND` | 120, 115 | 40, so 8 for the writes |

On the EPYC its last row served a quarter more in overload. **The nodes barely moved, and traversals' median rose from 11–13 ms to 17–18** (measured).

### How large a batch is (derived)

A period of 3 ms brings 51 traversals and 38 writes, to three or four loops. One loop therefore has about six of the commonest traversal,
two of the rarest, and nine transfers.

- A hop asks 1.8 of the four nodes ([measured](request-path.md)). Joining by plan turns a loop's 27 requests for one hop into 14.
- Nine transfers have 18 shares, which fall in about 16 of 64 partitions. **One transaction for all nine would save an eighth of the
  prepares.** One message for each node turns 18 into 4, whoever owns them. A tick already carries ids as a `SequenceSet`.
- With 19,200 a second through 24 proxies, a proxy gets 2.4 traversals in a period. **Batches do nothing there,** nor at light load. They pay
  where a proxy is busy.

## Options

All gains are estimated, in µs of the 347.

| | Proxy, reads | Proxy, writes | Nodes | In all | Lines | Against it |
|---|---|---|---|---|---|---|
| A. One pipeline and one transaction, for reads and writes | 17 | 6 | 4–17 | 27–40 | 3,500 | Each write needs its own overlay, counters and feed section. One conflict or unknown outcome hits all |
| B. A fiber for each statement, and shared messages | 6 | 4 | 4–17 | 14–27 | 900 | The executor and the fibers, 48 µs, are untouched |
| **C. A for reads, B for writes** | 17 | 4 | 4–17 | **25–38** | 2,000 | Two mechanisms |
| D. Compiled plans, and no batches | 14 at most (derived from plans written by hand) | | | 14 | | A second executor |

- A's 17 is the prototype's 22, less 5 for the transaction, meter, deadline and result stream that each statement must keep. Its 6 is the 8, less 2.
- B's 6 is under a third of routing. Every vertex is still hashed and every reply split, and each fiber still wakes for each hop.
  Running statements of one text back to back, for the caches' sake, gained [2% at most](request-path.md) (measured).
- The nodes' range is 0 to 5 for reads, and 4 to 12 for writes. Its upper end needs backups that apply lazily, which is separate work.

C gets nearly all of A's gain, and leaves the commit protocol alone. The commonest write reads nothing (W11), so it has little to share in a pipeline.

## Reads

### Joining

`StatementRun.run` offers a *seat* where it now decides to speculate. A statement takes one on its first try if all of these hold.

1. It only reads, is expected to come alone (`Forecast`), and has no checkpoint, idempotency key or `PROFILE`.
2. Its loop is paced. So **a lone client takes today's path,** speculation included.
3. Its plan can be lifted, and has credit in `StatementHabits`. Leaving a batch costs credit, as a failed speculative write does.
4. No audit rule is in force.

It first passes `Clearance.admit` and `meter.start()`, so refusals and queues are as today. It then asks for its version, and enters a new phase:

```java
record Seated(Seat seat, DirectoryAccess.Request request) implements Phase {}
```

| From | To | When |
|---|---|---|
| `Asking` | `Seated` | It takes a seat |
| `Seated` | `Asking` | It leaves, or nobody joined it. `current()` then runs it alone, at the same version |
| `Seated` | `Idle` | An auto-commit statement has its rows, and has noted the version |
| `Seated` | `Running` | An explicit transaction has them. It gets an attempt at that version, marked as not blind |
| `Seated` | `Idle`, `Closed` | It is terminated. `letGo` frees the seat and cancels the request |

The switches in `AttemptSeries` will not compile until they handle it.

**A batch is the seats of one loop that one snapshot reaches in one turn, with the same key.** The key is the plan, the `Identity`, and the
values of the parameters that were not lifted. So there is no new timer, and T2 holds since each seat waited for its own version. A batch has at
most 64 seats, so that a set of them is a `long`. It does not speculate: a reply has one `unchangedSince`, so one changed vertex would void
all. That costs [about 1 ms](early-reads.md) of median.

The batch has a fiber, a `Lifeline` and a read-only `Attempt` of its own, with a `Caller` for that identity. A seat's fiber sleeps once.

### Lifting a plan

The executor already runs a subquery once for many rows, and [sorts, limits and groups within each row's origin](executor.md). So the lifted
plan is the statement planned as a subquery, whose argument has a row for each seat. It holds the seat's number, its statement's time, and its
parameters. The last step sends each row to its origin's seat. An aggregate over no rows still gives each origin a row, as in any `CALL { }`.

Plan it from the syntax tree, when two seats first meet, and cache it beside the plain plan.

| A parameter or call that is | Becomes |
|---|---|
| Evaluated in the proxy, or a start's key | A column |
| A filter's operand on a node, as `$since` is | A column, sent for each target (see the wire) |
| A `SKIP`, a `LIMIT`, a bound of a path, a label, a type or an `IN` list on a node | Part of the batch's key |
| A procedure, `rand()`, `LOAD CSV`, a scan or an index seek | A reason not to lift. These are seldom short |

**Any text works, since one that is not lifted runs as it does today.** A lifted plan must push down all that the plain one does. Compare
the two plans' descriptions, and refuse to lift if they differ in a filter or a limit. Otherwise a batch reads more than its statements would.

The seat's number is a slot that every reading step demands. A hop thus knows which seats want each of its input vertices.

### What each statement keeps

| | How |
|---|---|
| Rows | The seat holds them, charged to its own memory account, until the batch ends. Its own fiber then passes them through its `ResultBuffer`, so `PULL` sizes and slow clients delay no other |
| Counters, warnings | A read has no counters. A plan's warnings are the same for all, and one that arises in the run dissolves the batch |
| Error | The batch reports none. Any failure dissolves it, and each statement meets its own alone, or does not |
| Timeout, cancellation | Its own `Lifeline` wakes it. The batch drops that seat's rows at the next step, and ends when no seat is left |
| Rights | All seats have one user, and so one `ReadFilter`. Each hop's notes (G2) go to the `Clearance` of the seats that are in its input. If `Clearance.changes()` moves during the run, the batch dissolves. Rows leave through `checkRights` as today |
| Quota | Each holds its own place. The batch's CPU and the nodes' work are divided by the rows read for each seat, plus one. All are of one team. The batch may use one transaction's memory, so none passes that would fail alone |
| Audit record | Rule 4 keeps audited statements out. To let them in, pass the notes of each row's labels to its own seat |
| Idempotency key, feed event | A read that joins has neither |
| `SHOW TRANSACTIONS`, costs, the slow log | Its `ProxyTransaction` exists as today |

### Leaving

| Cause | Who leaves |
|---|---|
| A node refuses a target as cold, or as too long for one chunk | The seats that wanted it |
| A seat's rows pass `History.MAX_ROW_BYTES` | That seat |
| An error, a `RetryReason`, a change of rights, or a whole time slice without a wait | All |

A leaver wakes at once, and starts again alone. It is no replay, and does not go to `RetryPolicy`. The batch goes on as if the refused list
were empty, and drops that seat's rows. **A refusal must not enter the executor's cache of fetched vertices as an absence:** a seat that reaches
the vertex later would get a wrong answer. Keep refused vertices in a set, and make whoever meets one leave.

Pending transactions need nothing new: R4 asks that node again for all, which costs one round trip. A slow node delays the whole batch until
the hedge, where it now delays only those that ask it.

## Writes

Each write runs as today, on its own fiber, and `Committer` keeps one `Commit` for it. `Primaries` gathers what it would send to one node
until the end of the turn, and sends one message. The node hands each member to `Writes.prepare`, and puts the replies that are ready in one turn
into one message. **It never holds a reply for another member,** so one that is cold or in conflict delays nobody.

Rows, counters, errors, timeouts, rights, quotas, audit records, idempotency keys and feed events need no code, since nothing that they depend
on is shared. To leave is to be refused, and to replay as today. A resend goes alone, or in the next group, and W3 covers both.

**Unknown outcomes** stay with each id (W4, W16). No batch ever runs a write again, so the prototype's unsafe fallback does not exist.

## The wire and the log

All of it is gated by `Level.THIRD`. Below that, nobody takes a seat and no group is sent.

| Where | Change |
|---|---|
| `ReadSpec`, `ReadInput` | A filter may take its operand from a column of the input, as `Expand.bound` does for one filter today. Chunks are skipped by each target's own operand |
| `Read` | A flag, *quick*. The node does not set such a request aside, and never returns a cursor |
| `ReadReply.Reason` | `COLD` and `LONG`, for single targets of a quick read. The node starts the cold fetch, since the leaver will ask. `HopRead` neither hedges nor retries them |
| Proxy to primary | `Prepares`: the process once, and a list of whole prepares. `Outcomes`: a list of partition, id and version. Each has a reply that is a list |
| The log, appends, ticks, segments | **Nothing** |

A prepare of several rounds (W13) is never grouped. The groups assume nothing about who logs a prepare, so they outlive a change of replication.

## Combined updates

One vertex takes 180 to 280 updates a second (measured), since each holds its turn through a whole commit. Its writers cannot be pending
together, so here a group does need one id.

1. Whoever gets the turn in `Contention` becomes the *leader*, and takes the waiters of its team whose statement is auto-commit, and has
   no draft or staged delete. They enter a phase `Combined(attempt, group)`, and their `Stake` is a third kind, which holds no prepare.
2. They run one after another at the leader's snapshot. Each has its own `Attempt`, `Clearance` and `WriteSet`, which is laid over those before it.
   `AttemptReads.resolve` is the one place that builds that overlay. Keep the contested row's answer, or each member pays a round trip.
3. A member that fails loses its layer. One that needs a cold read, or a lock, leaves before any other builds on it.
4. The leader prepares the sum. It then calls `requireKept` on every member until one pass needs no wait, puts all past no return, and publishes.

| Case | Rule |
|---|---|
| Any result, even an error or "no rows" | It is held until the group commits. A debit that found too little may have seen a debit that never commits |
| A member is terminated, or loses a right, before step 4 ends | Abort, and run the group again without it. Later members built on its writes |
| A conflict with another proxy | The whole group replays, under a new id |
| An unknown outcome | Every member that wrote is told so. The others get a retryable error. None runs again |
| Idempotency keys | Each member's record is in its layer. A second member with the same key leaves, and meets it later as W9 says |
| Quota | Each pays for its own run and its own layer's bytes |
| The feed | **The one change to the log.** With the feed on, a share is a list of sections, each with its own capture (D1), its member's number and its changes. D2 applies them in order, and D3's order, the cursor and the event's `transaction` gain that number. With the feed off, only the sum is logged |

**A risk (derived).** A commit takes 4 to 5.5 ms, so eight proxies that take fair turns need 30 to 45 ms for a round. That barely fits a p99 of
50 ms, and only with one group for each proxy. A fiber cannot change loops, so the leader's loop must run the other loops' statements, from
their plans and parameters. Try one group for each loop first. If turns are unfair, forward a hot row's statements to one proxy.

## Serializable transactions

They need no phase. They are a fourth `ReadSource`, which turns each `AttemptReads.Resolved` into entries of a read set: rows, lists of edges, index
ranges and scans. Those who do not ask never make it. Such an attempt does not move (I5), unless that source is made to wrap `MovableReads`.

- **W11's check is not enough.** It is made once, and not kept. Two transactions could each pass the check of what they read before the other's write
  arrives, and both commit. So an entry must stay as a *guard* until the outcome, and refuse other serializable writers. It must be logged to survive
  a failover, and a partition that was only read becomes a participant, with a share of no changes. Both need level 3.
- With guards, the order of commits is a serial order. A serializable read therefore needs only its snapshot, and may take a seat. An explicit
  transaction that may go on to write takes none, since the batch does not record its reads.
- Its prepares go in groups as any others do. A combined group is serial within itself, and carries the guards of its serializable members.

## The order of work

Measure each step alone, and stop where one does not pay.

1. **Count first:** seats for each key and snapshot, in `churn` at its peak. If the mean is under three, versions come more often than
   periods. Then gather until the loop next sends, and run at the last seat's version. The prototype gathered so, and its median rose by 6 ms for a
   reason that nobody has traced. The benchmark's 1,024 connections cannot carry 30,000 a second above a mean of 19.4 ms.
2. Lifted plans, with operands for each target. `DifferentialTest` runs every generated read alone and lifted, with several sets of parameters.
3. Seats and quick reads. Count the leavers: each wastes its share of the hops so far.
4. Groups of prepares and outcomes.
5. Combined updates, and then serializable transactions.

The simulator's loops must be made to seat statements, beside faults and changes of rights. It should catch these broken variants: a seat
that takes a version from before it arrived; a key without the user; a refusal cached as an absence; one seat's operand used for all; a leaver's
rows delivered; a member's error sent before its group commits; and a guard dropped after its check.
