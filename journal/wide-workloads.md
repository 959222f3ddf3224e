# What three more workloads found

`fraud` had been tuned for so long that it could hide anything it does not touch. The [identity, payment and laundering
workloads](../docs/workloads.md) were written and committed before any was profiled, and their text has not changed since. All figures here
were measured on 8-core virtual machines, with the servers on 5 cores, in single runs of 15 or 20 seconds.

## The first run

| Workload, customers | Neo4j's peak | Reads' medians above Neo4j's, at half of it | Writes' | CPU against Neo4j's |
|---|---|---|---|---|
| `identity`, 20,000 | 7,700 | 4.3 to 9.3 ms | 9.5 to 15.7 | 2.10 |
| `identity`, 500,000 | 12,800 | 14 to 29 ms | 32 to 40 | 1.77 |
| `payments`, 20,000 | 6,300 | -1.2 to 0.8 ms | 0.1 to 2.6 | 0.76 |
| `payments`, 500,000 | 7,700 | -1.1 to 0.7 ms | -0.5 to 3.1 | 0.82 |
| `laundering`, 20,000 | 10,500 | 0.8 to 2.9 ms | 2.6 to 3.6 | 0.94 |
| `laundering`, 500,000 | 8,500 | 7 seconds: not held | 9 seconds | 2.54 |

We had expected string keys and the number of rounds to be the trouble. Both collapses came from indexes instead, and from rare queries. One slow
read holds up a storage node's loop, so every other query looked slow too, and the table of medians pointed nowhere. Only the profile did.

## Index lookups

**Unflushed rows.** 47% of a storage node's CPU in `identity` went on decoding every changed row of every partition, for each lookup. The index
benchmark never wrote, and `fraud` never looks anything up. Edges already had lazily made filters over stretches of the memory table. A filter
was not enough here: a popular surname passes it, and the stretch is then decoded whole. A stretch now holds its keys in order beside their
offsets, which also serves ranges of numbers, and rows and edges share it. A patch that leaves the sought property alone can still bring a vertex
into the result, through a composite index, so those are listed apart and skipped by a mask. The share fell to 7-10%, and the small graph's reads
to 0.8-2.1 ms above Neo4j's.

**An ordered limit.** `work_queue` is 3% of `laundering`, and took 70% of storage CPU on the large graph: each of 1,024 partitions confirmed
and sent its own best 20. The limit now holds for a scan's partitions together, and each starts from the cutoff of the rows already in the
reply. Sharing the cutoff that a partition learns would have been simpler and wrong: that counts a row which has yet to be fetched, and the
fetch may fail. This left 40%, spent testing all 256 entries of a page twice. Pages are sorted, so they are now bisected. On the index benchmark's 100 million
entries, which it had not been tuned to and which partly lay on disk, "the next 10" went from 75 to 44 ms. Equalities stayed at 1.1 ms.

What remains is the visit to every partition, a chain of cache misses each. In `identity`, lookups are 15% of the requests and two thirds of a
node's time on reads. Only an index partitioned by value would remove that, and it would give up the property that makes builds safe: that an
index file is a pure function of one segment.

## Rounds

| Gap | Change | Effect |
|---|---|---|
| Five subqueries in one `RETURN` ran one after another | They take turns as nested continuations. Each sends its read and passes the turn before it waits | `profile` went from 8 rounds to 3, and from 1.9 ms above Neo4j to 1.0 |
| A shortest path extended one end each round | Both, while both frontiers have at most 24 vertices | 5 rounds became 3 for a path of five edges |
| A variable-length pattern passed each level on by itself, so later steps read once a level | Levels are gathered up to 1,024 rows, unless something may stop early | `sanctions_exposure` went from 6 rounds to 4 |
| `EXISTS` over two hops and a filter fetched thousands of vertices, where Neo4j stops at the first match | Steps take their first rows in growing slices | `email_check` went from 2.9 ms above Neo4j to 1.2, though the graph had grown less in the second run |

Child fibers were the obvious way to run subqueries together. But a transaction's timeout, termination and accounting all assume one waiting
fiber. With turns only one task ever waits, and the proxy did not change. Slices first restarted with every batch, which multiplies rounds down
a chain of hops; they now grow once for each step.

Not tried: overlapping the check that a keyed vertex exists with the subquery after it, running a `UNION`'s parts together, and answering reads
of a transaction's own new vertices in the proxy. Each would save one round of five to seven.

## Small writes behind large ones

I had put the writes' latency down to two syncs in a row, and left it. But a sync on that disk took 0.2 ms, and a lone write 2.4 ms, while `onboard`
took 9. The gap between [replication rounds](replication.md#pacing-and-the-price-of-waiting-for-all) grew with the rate of records, and 60 batches
a second of 100 logins each drove it to its cap of 3 ms, on the primary and again on the backups. That saved little, since a batch's records share a round
anyway. The gap now follows the rate of transactions, scaled so that `fraud` keeps the gap that it had.

Large `identity` at 3,000 a second, servers on 4 cores of a busy 32-core machine, one row for each run:

| The gap follows | `profile` | `onboard` | `record_logins` | Storage cores at 6,000 a second |
|---|---|---|---|---|
| Records | 1.6 ms | 10.2 | 10.9 | 1.97 |
| Records | 1.2 | 8.6 | 9.4 | 2.03 |
| Transactions | 1.2 | 5.6 | 7.1 | 2.30 |
| Transactions, with the change below | 1.8 | 7.6 | 9.5 | 2.13 |

`profile` only reads, so it shows how busy the machine was. At equal noise, writes gain 2 to 3 ms for about a tenth more CPU in storage.

Also tried, for lookups: testing a partition's unflushed rows before setting up its scan, and prefetching their filters. The time moved from the
test to the prefetch, 25% of a storage node before and 27% after, so it was dropped. What would help is one flat table for the node, in place of sixteen
dependent loads for each partition: an estimated tenth of the cluster's CPU in `identity`.

## What is still missed

Every read meets the target on the small graph, and 16 of 20 on the large, where the misses are `laundering`'s. That is on a quiet machine. In a run on a
busy one, 16 did on the small graph, and of the large `laundering`'s eight, five. Before the change to the gap, on slower machines, the large graph had 15 of 20 in
one run and 10 in the next. At half of Neo4j's peak Keystone already keeps 3 to 4 of its 5 cores busy, so each round queues, and the misses follow the number of rounds.

Three of six writes meet it on the small graph and two on the large, where it had been two and one. The rest miss by up to 0.6 ms beyond the margin on
the small graph and 2.7 on the large, where it had been 5 and 11. A commit waits for syncs on three replicas, here sharing one disk, and then for the
directory; Neo4j syncs once.

CPU is 0.9 to 1.2 times Neo4j's, against a target of 0.5, and operators cannot close that. In `payments`, which has no slow query, the directory and
the proxy alone take 1.7 cores of the 2.3 allowed. The whole executor is 18% of the proxy's profile and writes to sockets are 45%; reads are 41% of a
storage node's.

## The benchmark's own faults

- Neo4j's batches deadlock, and the driver waits a second to retry. Counting them in its p99 would have set its peak very low, and flattered us.
- Three measurements on the large graph reported different answers. In each, an overloaded Keystone had refused a few writes for longer than the driver's
  30 seconds of retries (56, 8 and 2 of them), and only queries that read those writes' edge types differed. Refused writes are now sent until
  they are applied, and no later run has differed, overloads included.
- Warming up at the peak rate buried both systems for most of a minute. It now rises in steps.
- One search put Neo4j's peak for `identity` at 678 a second, probably because it was still compiling. The published run uses given rates.
- One machine slowed until Neo4j could not hold a tenth of its earlier peak, and was given up. A peak is only good for the run that found it.

## FinBench's reads on release 0.1.0

`bench/src/main/resources/keystone/bench/finbench/reads.cypher` holds LDBC FinBench's six simple and twelve
complex reads, written from its specification without the optional truncation. This is not an audited FinBench run.
The command copies the example snapshot 100 times, to 1.4 million vertices and 11.8 million edges, and joins the
copies. It then sends both servers the same queries, one at a time through the Java driver, and compares every answer.

```sh
./keystone bench finbench --snapshot $KEYSTONE_TEST_DATA/finbench-example/snapshot --dir /tmp/finbench \
    --queries 200 --warmups 4 --server-cores 0-7
```

Milliseconds, on 8 cores of a busy AMD EPYC machine. Keystone has three replicas and 1,024 partitions, and Neo4j
Community 2026.08.1 has one copy. All 3,600 answers were equal.

| Read | Keystone median | p99 | Neo4j median | p99 |
|---|---|---|---|---|
| simple-1 | 0.9 | 2.2 | 0.8 | 1.6 |
| simple-2 | 1.5 | 3.6 | 0.9 | 1.6 |
| simple-3 | 1.1 | 1.9 | 0.9 | 2.4 |
| simple-4 | 1.1 | 2.3 | 0.9 | 2.0 |
| simple-5 | 0.9 | 1.9 | 0.6 | 1.2 |
| simple-6 | 1.1 | 2.5 | 1.1 | 3.0 |
| complex-1 | 2.3 | 3.7 | 1.2 | 2.4 |
| complex-2 | 2.8 | 4.6 | 3.6 | 9.6 |
| complex-3 | 2.6 | 8.3 | 1.7 | 17.3 |
| complex-4 | 1.0 | 1.9 | 0.7 | 1.8 |
| complex-5 | 1.6 | 3.1 | 2.1 | 7.0 |
| complex-6 | 1.1 | 1.5 | 1.8 | 2.8 |
| complex-7 | 0.9 | 1.9 | 0.8 | 1.4 |
| complex-8 | 2.9 | 10.2 | 7.4 | 37.0 |
| complex-9 | 1.2 | 2.0 | 0.7 | 1.3 |
| complex-10 | 0.8 | 1.4 | 0.5 | 0.8 |
| complex-11 | 0.9 | 1.6 | 0.6 | 1.6 |
| complex-12 | 1.0 | 1.7 | 0.7 | 1.1 |

## The figures of release 0.1.0


Single runs with `--peak 7700,6300,7700 --seconds 20 --warmup 21`, on 8 cores of an AMD EPYC virtual machine (family 26): the servers on 5 and the driver
on 3, against Neo4j Community 2026.08.1. The small bank has 20,000 customers and 0.6 million edges (seed 44), and the large 500,000 and 16 million (seed 43).
The two ran side by side, and shared a disk. The rates are typical of Neo4j's peaks in separate searches. Of 1.6 million answers, 0.6% differed beside
concurrent writes, and no read differed when asked again.

**Medians at half of Neo4j's peak**, in milliseconds. Bold misses the target.

| Workload | Request | Small: Keystone | Neo4j | Large: Keystone | Neo4j |
|---|---|---|---|---|---|
| `identity` | `profile` | 1.2 | 0.6 | 1.6 | 0.6 |
| | `shared_identifiers` | 1.2 | 0.6 | 1.6 | 0.6 |
| | `identity_cluster` | 1.5 | 0.6 | 2.0 | 0.6 |
| | `email_check` | 1.6 | 0.7 | 1.9 | 0.6 |
| | `name_and_birth` | 1.5 | 0.6 | 2.0 | 0.6 |
| | `by_document` | 1.7 | 0.6 | 2.4 | 0.6 |
| | `onboard` (writes) | **4.9** | 2.3 | **6.7** | 2.3 |
| | `record_logins` (writes) | 6.2 | 5.6 | 7.7 | 5.7 |
| `payments` | `card_velocity` | 1.2 | 0.8 | 1.1 | 0.7 |
| | `statement` | 1.6 | 0.9 | 1.5 | 0.8 |
| | `payment_features` | 1.9 | 0.9 | 1.8 | 0.8 |
| | `merchant_feed` | 2.0 | 2.5 | 1.9 | 2.3 |
| | `by_reference` | 2.0 | 0.8 | 1.9 | 0.7 |
| | `common_merchant` | 1.5 | 1.4 | 1.4 | 1.3 |
| | `authorise` (writes) | **5.4** | 2.8 | **5.3** | 2.4 |
| | `settle_batch` (writes) | 6.0 | 6.1 | 6.0 | 6.2 |
| `laundering` | `follow_the_money` | 1.4 | 0.9 | 2.4 | 1.1 |
| | `degrees_apart` | 1.7 | 0.8 | **3.9** | 1.4 |
| | `how_connected` | 2.1 | 1.0 | 3.4 | 1.4 |
| | `beneficial_owners` | 1.9 | 0.7 | **3.6** | 0.9 |
| | `sanctions_exposure` | 1.7 | 0.8 | 2.9 | 1.0 |
| | `counterparties` | 1.7 | 0.8 | **3.2** | 0.9 |
| | `neighbourhood` | 1.5 | 0.8 | 2.4 | 0.9 |
| | `work_queue` | 2.3 | 0.7 | **4.3** | 0.8 |
| | `transfer` (writes) | 3.2 | 1.5 | **4.8** | 1.8 |
| | `open_case` (writes) | **5.1** | 2.7 | **8.0** | 3.2 |

**CPU at Neo4j's peak**, in cores, all of Keystone's roles counted. The target of half is missed everywhere.

| Workload | Bank | Requests a second | Keystone | Neo4j | Ratio | Keystone's p99, ms | Neo4j's |
|---|---|---|---|---|---|---|---|
| `identity` | Small | 7,700 | 4.3 | 3.8 | 1.15 | 161 | 504 |
| | Large | 7,700 | 4.2 | 3.8 | 1.12 | 295, with 3,008 refusals | 24 |
| `payments` | Small | 6,300 | 3.9 | 4.2 | 0.92 | 75 | 45 |
| | Large | 6,300 | 3.9 | 4.5 | 0.86 | 49 | 123 |
| `laundering` | Small | 7,700 | 4.0 | 3.9 | 1.01 | 72 | 46 |
| | Large | 7,700 | 4.3 | 4.5 | 0.95 | 918, with 33,811 refusals | 490 |

CPU time is divided by the planned length of the run, so a system that falls behind can exceed its 5 cores. Keystone keeps most of its cores busy at half of
this rate, so other work on the machine costs it more than it costs Neo4j: on a busy one, small `identity`'s reads took twice as long.

## The method, and the figures after release 0.1.0

A seeded bank has ten labels, all with string keys: customers with their emails, phones, addresses and devices; accounts, cards and
merchants; companies and their shareholders; and cases. A customer brings about 7 vertices and 31 edges. One in twenty is in a ring that
shares identifiers. Merchants, payees, devices and surnames are skewed. Both systems have the same four indexes, and Keystone is told that
`ts` is the [time property](../docs/storage.md#time-properties) of payments and transfers.

| Workload | Reads | Writes |
|---|---|---|
| `identity` | A profile made of five subqueries; shared identifiers; a cluster by variable-length path; `EXISTS` over two hops; lookups by one index and by a composite one | Onboarding, in three statements; 100 logins by `UNWIND` and `MERGE` |
| `payments` | Velocity; statements and feeds of 50 to 100 rows; features from `CALL { }`; a lookup by an index on edges; the common merchant of 20 cards | Authorising, in three statements; 100 payments by `UNWIND`. One merchant takes a third of the traffic, and changes every 3 seconds |
| `laundering` | Paths in time order; `shortestPath` and `allShortestPaths`; beneficial owners; sanctions within two hops; `UNION` in a subquery; whole vertices and edges; the next 20 by an index | A transfer that updates both balances; opening a case, in three statements |

The text and the shares are in `bench/src/main/resources/keystone/bench/wide`. A read is an auto-commit statement, and a write a managed
transaction.

- Arrivals are Poisson, and latency counts from when a request was due. Keystone has three replicas and 1,024 partitions, and Neo4j one
  copy.
- Neo4j's peak is the highest rate at which its p99 is within 50 ms in a 4-second probe. The `UNWIND` batches are left out of that p99,
  since they deadlock in Neo4j and wait a second to be retried.
- The targets are a median at most 2 ms above Neo4j's at half of that rate, at most 0.6 of its CPU at that rate, and no more than its CPU at
  a quarter.
- Each run goes to one system and then the other, on the same cores, with no request dropped. The writes commute, so both hold the same
  graph between runs. It grows throughout, several times over for a small bank.
- An answer may differ because a write landed first in only one system. Each such read is asked again of both once the run is over, and must
  then agree, as must 500 requests of every kind sent one at a time. Rows are compared in order, and lists in any order.

Single runs with `--seed 46 --peak 5100,4200,5100 --seconds 20 --warmup 36`, on a bank of 20,000 customers and 0.6 million edges, against
Neo4j Community 2026.08.1. Each workload had 8 cores of an AMD EPYC virtual machine (family 25): the servers 5 and the driver 3. They ran
side by side with FinBench, and shared a disk. **The peaks were not searched for.** They are two thirds of Neo4j's on a faster machine, and
it held none of them within 50 ms. Of 678,000 answers, 3.5% differed beside concurrent writes, and no read differed when asked again.
[Release 0.1.0's figures](wide-workloads.md#the-figures-of-release-010) are from that faster machine.

**CPU**, in cores, all of Keystone's roles counted. Both targets are missed everywhere.

| Workload | Requests a second | Keystone | Neo4j | Ratio | Keystone's p99, ms | Neo4j's |
|---|---|---|---|---|---|---|
| `identity` | 1,275 | 2.5 | 1.3 | 1.95 | 19 | 8 |
| | 2,550 | 3.9 | 2.9 | 1.35 | 63 | 198 |
| | 5,100 | 6.8 | 4.7 | 1.45 | 7,864, with 82,356 refusals | 3,572, with errors |
| `payments` | 1,050 | 2.2 | 1.5 | 1.46 | 14 | 9 |
| | 2,100 | 3.7 | 3.1 | 1.19 | 42 | 36 |
| | 4,200 | 4.4 | 4.9 | 0.89 | 171 | 1,966 |
| `laundering` | 1,275 | 2.1 | 1.4 | 1.49 | 14 | 7 |
| | 2,550 | 3.6 | 3.0 | 1.21 | 43 | 35 |
| | 5,100 | 5.5 | 4.5 | 1.20 | 6,980, with 97,022 refusals | 100 |

CPU time is divided by the planned length of the run, so a system that falls behind can exceed its 5 cores. At a light load, most of
Keystone's is [wake-ups and system calls](active-loops.md), in eight processes.

**Medians at half of the peak**, in milliseconds. Bold misses the target.

| Workload | Request | Keystone | Neo4j |
|---|---|---|---|
| `identity` | `profile` | **4.8** | 1.5 |
| | `shared_identifiers` | **4.6** | 1.5 |
| | `identity_cluster` | **6.3** | 1.5 |
| | `email_check` | **6.6** | 1.6 |
| | `name_and_birth` | **6.2** | 1.5 |
| | `by_document` | **8.4** | 1.5 |
| | `onboard` (writes) | **29.2** | 5.6 |
| | `record_logins` (writes) | **23.4** | 13.6 |
| `payments` | `card_velocity` | 2.4 | 1.5 |
| | `statement` | 3.4 | 1.7 |
| | `payment_features` | **4.3** | 1.7 |
| | `merchant_feed` | 4.1 | 4.5 |
| | `by_reference` | **4.9** | 1.5 |
| | `common_merchant` | 3.0 | 2.6 |
| | `authorise` (writes) | **13.8** | 5.5 |
| | `settle_batch` (writes) | **14.4** | 11.0 |
| `laundering` | `follow_the_money` | **4.6** | 2.4 |
| | `degrees_apart` | **5.6** | 1.9 |
| | `how_connected` | **6.3** | 2.3 |
| | `beneficial_owners` | **7.1** | 1.8 |
| | `sanctions_exposure` | **5.4** | 2.0 |
| | `counterparties` | **6.2** | 1.9 |
| | `neighbourhood` | **4.6** | 2.1 |
| | `work_queue` | **6.5** | 1.9 |
| | `transfer` (writes) | **10.4** | 4.1 |
| | `open_case` (writes) | **18.9** | 7.3 |

`bench finbench` has LDBC FinBench's six simple and twelve complex reads, written from its specification without the optional truncation. It
is not an audited FinBench run. It copies the example snapshot 100 times, to 11.8 million edges, sends both servers the same queries one at
a time, and compares every answer.

```sh
./keystone bench finbench --snapshot $KEYSTONE_TEST_DATA/finbench-example/snapshot --dir /tmp/finbench \
    --queries 200 --warmups 4 --server-cores 24-30
```

In one run on the same machine, **Keystone took 1.54 ms of CPU for a read, and Neo4j 2.37**: a ratio of 0.65. The figures of the first three
simple reads were not kept. The other fifteen gave equal answers, and Keystone's median was the lower in each: 0.6 to 3.6 ms, against 0.9 to
6.1.
