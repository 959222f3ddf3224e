# Running a period's statements as one

Auto-commit reads of one text were made to share a run. **That saves about 6% of a loaded proxy's CPU and 3% of the nodes' loops, adds 2 ms to a read, and
served no more in overload. So it is [a patch](batches.patch), and not in the product.** The estimate had been 12% of the proxy, and the aim was to halve it. Figures are
measured, on an AMD EPYC virtual machine with a load average of about 30, unless they are marked. CPU is µs for a traversal and its writes.

## The problem

At 17,000 traversals a second the proxy took 140 of 347 µs: sockets 42, the executor 25, transactions and fibers 23, routing 20, commits 18 and
Bolt 12. No method stood out, since each statement pays a little everywhere, on cold caches. A prototype that recognised five texts of the benchmark
had saved 22 µs through the executor, and 32 with plans written by hand. It had no rights, quotas or cancellation, and added 6 ms to the median.

| Option | Estimated gain | Verdict |
|---|---|---|
| A fiber for each statement, and shared messages | 6 | Leaves the executor and the fibers alone |
| Compiled plans | 14 at most | A second executor |
| **One pipeline for the reads of one text** | 17, and up to 5 on nodes | Built |

## What was built, and where it left the first design

| First design | Built | Why |
|---|---|---|
| Each seat waits for its own version, in a new phase. The batch has its own fiber and attempt, and does not speculate | The first statement's transaction runs the batch as an ordinary speculative read, once the seats are closed. No new phase | With four seats, a fifth transaction is a quarter more overhead. And T2 needs no argument |
| Gather whoever one snapshot reaches | Gather until just before the period ends, when packets usually leave | The prototype's 6 ms is probably a period of gathering and one of waiting for the version. That was reasoned, and not traced |
| Plan the text as a subquery, with parameters as columns, and compare the two plans | Plan it as usual, with one more slot for the seat. A constant stays a constant, with a value for each seat | Push-down is then decided by the same code. `datetime() - duration('P30D')` works without a rule of its own |
| Parameters that a step needs once are part of the batch's key | A step that asks for the one value dissolves the batch if seats differ | No list of such steps to keep right. A text that keeps dissolving runs out of credit |
| A vertex is read once for all seats, and refusals are kept in a set | A vertex is read once for each seat | Each target has one seat, one operand and one payer. No cache can hold a refusal |
| Reasons `COLD` and `LONG` | Only `COLD`. The proxy tells a long list from the cursor | One change fewer on the wire |
| Explicit transactions too | Only auto-commit | See below |

A filter whose operand differs by seat stays in the read's description, with a marker in place of the operand. So the code for rights, which
asks what properties a read tests, needed no change. On the node it is the same test as a hop's bound.

## What it gains

One warm cluster took turns of 4 s with and without sharing, through a switch that was not kept. It was `churn` at size 1, with four nodes on
8 cores. The loops' CPU is from `schedstat`, and times are means within the proxy.

| At 13,000 a second, 6 and 7 turns | Shared | Alone |
|---|---|---|
| The proxy's loops | 148 (133 to 158) | 156 (147 to 162) |
| The same, in the last three turns, when the compiler had settled | 141 | 155 |
| The nodes' loops | 156 | 161 |
| Requests to nodes for a traversal | 2.9 | 4.9 |
| A read, ms | 17.9 | 15.7 |
| A write, ms | 23.9 | 26.2 |
| Reads answered by a shared run; that left one | 81%; 0.6 to 6% | |
| Seats in a run, on each of four loops | 4.4 | |

No answer was wrong, of 1,509,868. Writes probably gain because [packets leave sooner](packet-gaps.md) when fewer of them carry several messages.
With one loop, 5,000 a second, few writes and all data in memory, the proxy took 89 against 97, with 5 seats in a run.

| Offered 26,000, turns of 3.5 s | Shared | Alone |
|---|---|---|
| Served | 16,560 (10,015 to 19,464) | 16,600 (11,495 to 21,119) |
| The proxy's loops | 138 | 146 |
| Seats in a run; reads that left one | 7.6; 4 to 10% | |

One turn without sharing is left out, since the whole cluster stood still in it, for a reason that was not found.

**The comparison of whole builds decided nothing, and does not rule out harm.** It was the Small shape at 17,000 a second, before the second mistake
below was mended. The host withheld CPU from all three runs with sharing, and from one without. Exactly those four collapsed.

| In order | Withheld, s | Served | CPU |
|---|---|---|---|
| Without | 475 | 9,191 | 635 |
| With | 354 | 13,848 | 478 |
| Without | 1 | 16,995 | 386 |
| With | 101 | 11,232 | 599 |
| Without | 1 | 16,994 | 382 |
| With | 75 | 11,696 | 560 |

## The roofline

A profile at 13,000 a second, with sharing, as shares of the proxy:

| | % |
|---|---|
| Sending to clients, which is one `send` for each answer | 14 |
| Receiving, sending to nodes, polling and sleeping | 11 |
| Shared runs, for four fifths of the reads | 14 |
| The fifth that ran alone | 6 |
| Running writes and preparing them | 12 |
| The rest: Bolt, sessions, replies, commits, switching fibers and the collector | 43 |

A statement in a shared run therefore costs about five eighths of one alone (derived). Even free runs would save only a fifth of the proxy. What
remains in them is mostly paid for each row: a traversal meets 110 to 140 edges. No method of ours took over 2%, so no plain saving was worth
a change. The largest were the filter of outliers at 2%, reading the clock at 1.7%, and `Reliance` at 1%. The proxy allocates 38 KB for a traversal, as before.

## Mistakes

- **Whoever was at a reply's cursor left.** But a reply also fills up with the sum of many short lists, and then innocent statements left until the
  text lost its credit. The simulator's tiny replies showed it. Now a seat leaves only if its list is most of the reply.
- **A statement chose its batch before it queued for room.** In an overload that batch had closed, or had nobody else in it, so the statement could hold a
  place while it gathered in vain. This was found by reading, after the comparison above. Its cost was not measured.
- `ORDER BY` with `LIMIT` sorted all rows as soon as there were several origins. That was 3.5% of the proxy with one loop, and is 0.8% with four now.
  Subqueries get the same saving.
- One pause of 24 ms made a loop forget a crowd, so the first statement of each burst ran alone.
- The first measurements showed a third of the answers wrong, with and without sharing. Those that were looked at had more edges than expected. Load generators had been
  killed before they noted their writes, and fresh clusters showed none.

## The decision

The gain is about 3% of a cluster's CPU, at the peak only. Against it stand a thousand lines in the path of every read, a change of the read's message, a longer read, and a
comparison of whole builds that did not rule out harm in overload. It also leaves out the drivers' `executeQuery`. It would be worth taking up again if a quiet comparison
showed a higher peak. Before that it needs a second reader, a generated test with limited users, and a trial of its broken variant T11e.

## Not done

- **Explicit transactions,** which `executeQuery` uses. A second statement needs an attempt at the same snapshot. So either every batch pays for a
  recheck, or a replay at a later version fails transactions that succeed today.
- Waiting for the disk cache, and leaving only for the bucket. Leavers waste their share of a run, and there were up to 10% in overload.
- Path searches and checks of marks name no seats, so a cold vertex there dissolves the run. Only a hop's filters may differ by seat.
- A proxy that gets two traversals in a period, as in a wide cluster, seldom shares any.

# The design for writes

What follows was planned together with the above. Its figures are estimated or derived, and other entries say what became of it.

## Writes

Each write runs as today, on its own fiber, and `Committer` keeps one `Commit` for it. `Primaries` gathers what it would send to one node
until the end of the turn, and sends one message. The node hands each member to `Writes.prepare`, and puts the replies that are ready in one turn
into one message. **It never holds a reply for another member,** so one that is cold or in conflict delays nobody.

Rows, counters, errors, timeouts, rights, quotas, audit records, idempotency keys and feed events need no code, since nothing that they depend
on is shared. To leave is to be refused, and to replay as today. A resend goes alone, or in the next group, and W3 covers both.

**Unknown outcomes** stay with each id (W4, W16). No batch ever runs a write again, so the prototype's unsafe fallback does not exist.

## Combined updates

**This design breaks snapshot isolation.** [What was built](combined-updates.md) differs.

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

[What was built](serializable.md) has no guards.

They need no phase. They are a fourth `ReadSource`, which turns each `AttemptReads.Resolved` into entries of a read set: rows, lists of edges, index
ranges and scans. Those who do not ask never make it. Such an attempt does not move (I5), unless that source is made to wrap `MovableReads`.

- **W11's check is not enough.** It is made once, and not kept. Two transactions could each pass the check of what they read before the other's write
  arrives, and both commit. So an entry must stay as a *guard* until the outcome, and refuse other serializable writers. It must be logged to survive
  a failover, and a partition that was only read becomes a participant, with a share of no changes. Both need level 3.
- With guards, the order of commits is a serial order. A serializable read therefore needs only its snapshot, and may take a seat. An explicit
  transaction that may go on to write takes none, since the batch does not record its reads.
- Its prepares go in groups as any others do. A combined group is serial within itself, and carries the guards of its serializable members.
