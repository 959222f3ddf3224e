# Serializable transactions

## The problem

Sixteen concurrent debits each summed a card's payments, and spent 960 against a limit of 100. New edges never conflict, so snapshot isolation
let all commit. `SET c._lock = null` prevents it, but only if every writer remembers it. Those who do not ask for more were to pay nothing,
and `churn` was to cost at most 1.3 times the CPU when all of it asks.

## What was compared

Only the last was built. The others were worked through on paper.

| Design | For | Against |
|---|---|---|
| W11's read set, for every read | It exists | It is checked once. Two transactions can each pass before the other's write arrives |
| [Logged guards at the primaries](batches.md#serializable-transactions) | Commits are in serial order. No central part. It could hold against every writer | A new kind of change in the log, the memory table, the summaries of flushes and the archive. Each partition that was read becomes a participant, so a lookup by value writes to all 16,384 |
| Prepare, then read everything again and refuse on a pending write, as FaRM and Silo do | Logs nothing, is exact for any read (I5 has the digests), and any in-sync copy at a version after the prepare will do, so failover is free | **Readers see no serial order.** See below. Every read is made twice, in two more trips. Rivals that have both prepared both lose |
| The same, and the check leaves an unlogged guard | Mends the order | A failover loses the guards, so the directory must check each read partition's term at the commit. Nodes need predicates |
| **The directory's leader compares hashes of reads and writes**, as in Omid's write-snapshot isolation and FoundationDB's resolver | Commits are in serial order. No trip, no log record and no work on a node is added. The first to commit wins, so one always does. W11, W12 and groups work unchanged | Ranges and searches are known only by their label. It protects only from serializable writers. It adds to the leader's work |

**Why checking after the prepare is not enough here.** T1 reads x, prepares y, and finds x unchanged. T2 then writes x, and its tick
reaches the directory first. T1 precedes T2 in any serial order, yet a snapshot between the two commits has T2 and not T1. FaRM and Silo
escape this since their readers are validated too, or read an older epoch. Here a reader would have to start again whenever it met a checked
transaction's pending write, and a report over a busy ledger would never end. That design was the first guess, and was dropped for this.

## Choices within it

| Choice | Why |
|---|---|
| The leader decides before it proposes, and not the state machine | The keys would otherwise be in the log and in every snapshot. A new leader refuses what was read before it, which costs one replay |
| A refusal only removes the id from the work | The proxy already treats a commit without a decision as aborted. No reply changes |
| A table of eight-way buckets, in which a missing key counts as its bucket's oldest | A queue of the latest 262,144 keys would last 2 s under `churn`, since common keys repeat in it. One version for each hash slot would refuse about one in eight transactions of 100 reads. Both figures are derived |
| Keys for values do not name the label | A scan by a second label has no label to name, so every write would need each key twice |
| Any new name refuses all that is under way and not blind | Those ask no node, and the planner has several ways to skip them. A transaction that makes a name is therefore replayed once |
| The loser is replayed, and does not move (I5) | Reading again takes about as long as running again |
| A scan with an equality has one key for creations, of the test that is likely to be narrowest | A new row must pass all tests, so any one is sound. `sum(p.amount)` over one card's payments then ignores other cards' new ones |

## Found on the way

- The leader's rounds can end in another order than their entries were applied. Two of the first 36 seeds crashed on that assumption.
- At first only a blind commit could pass a fence (C5), which seemed a cheap way to notice a new key of a label. `verify --catalog` raises the
  fence twelve times a second, and starved a statement for its whole 20 s. The leader now notes just the changes that can alter a read's keys.
- Some tests passed under broken variants, since an early read's recheck (T7), or a flush, replayed the transaction anyway.
- A follower that forwards a tick (T9) encodes it again at its own level, which can lag at a finalize. It now drops such a tick. This was seen by reading.

## Measured

`bench churn --size 1 --nodes 4 --isolation NAME`, on 8 cores of a crowded machine, 20 s each. The load signs in as the same user in both.
These are single runs, in microseconds of CPU for a traversal.

| Traversals a second | Snapshot | Serializable | Ratio | |
|---|---|---|---|---|
| 8,000 | 607 | 691 | 1.14 | Both held the limit. The serializable run was being profiled |
| 6,000 | 691 | 934 | 1.35 | Other work ran on the load's cores, and the serializable run missed the limit |
| 9,000 | 783 | 559 | 0.71 | Neither held it |
| 15,000 | The disk filled | 675 | | It served only 10,300 a second, and whether the other would have is not known |

The storage nodes do the same work in both, and their CPU differs about as much as the whole. So the noise is larger than the cost, and only a
quiet machine can give the ratio. In the first row's profile, certifying took a tenth of the leader's samples, which is 0.02 of 5.5 busy
cores. Most of that is cache misses in the table of keys. The proxy was not profiled.

## A second reading

It tried each promise of the manual on real processes, with two proxies, and found no wrong answer.

| Promise | What was tried | Result |
|---|---|---|
| A commit's reads still hold | 60 reads, each against 17 or 21 rival writes, in explicit transactions of JavaScript's driver. Among the reads were ids, degrees, paths, `apoc.path`, search and composite keys. Among the writes were a delete and a create of one key, and `mergeNodes` | 206 pairs changed the answer, and none of those committed |
| One order, through faults | 24 clients each count something and store the count, by six kinds of read. They use auto-commit, keys, batches, explicit transactions and both forms of HTTP. In 50 s the leader was paused twice and killed once, and a proxy and a node were killed | 5,657 commits, with no count repeated, skipped, lost or out of real-time order. Under `snapshot` the same check had 378 findings in 2 s |
| Each batch is serializable | Write skew through vertices, edges and lists that a batch is handed, in `IN TRANSACTIONS` and `periodic.iterate`. Also `apoc.atomic`, `lock.nodes` and `util.validate` | No count repeated |
| Large reads and writes | A read of 100,000 vertices against a write of one, and the reverse | Both readers lost |
| A staged delete is refused | A vertex with 110,000 edges | Refused. Inside a batch it is one commit, and passes |
| Users and teams choose | The command line, a limited user, impersonation | As documented |
| An upgrade | 0.3.1 was rolled forward, with one old proxy left until last | The new proxy refused, the old one ignored the metadata, and `finalize` waited for it |

Those who do not ask pay two binary searches of the catalog for each attempt that may write, a null test for each read and a byte for each
tick. The leader makes its table at the first certificate. One commit costs it at most about 4,000 lookups, however much was read. A tick's
sum has no bound of its own but the number of commits that wait in its proxy, and many large ones at once were not measured.

## Left out

- **Ranges.** A writer that has read a range loses to any serializable creation in that label, and can starve. The leader could keep ordered
  values for indexed properties, or a starved transaction could lock the labels that it reads, as I4 does for those that it writes.
- **Filters on edges.** A sum of today's payments loses to any new payment of that card.
- **One leader.** A new edge with three properties has about ten keys. At 300,000 serializable writes a second that is three million a
  second on one thread, which is likely too many. Keys could be split among the directory's loops by hash.
