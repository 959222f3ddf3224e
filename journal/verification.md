# Checking histories from outside

All figures here were measured, unless noted on 20 cores shared with builds and benchmarks (load average 55 to 185).

## The problem

The checker sees only Bolt replies, with no versions in them. It has to judge an hour of traffic in little memory, with thousands of
unknown outcomes, and the promises that matter are about edges, which register and list checkers do not model.

## The choice

Only the last of these was built. The others were rejected by reasoning.

| Option | Why, or why not |
|---|---|
| Search for a valid order of the transactions | Exponential in the unknown outcomes, of which the hour had 36,086 |
| Make every write append to a list on its vertices, and infer the order from the lists | Every write becomes an exclusive read-modify-write. The shared guards of edges and blind writes would never be used, and a ghost edge needs exactly those |
| Ask the server for commit versions | Trusts what is being checked |
| **A receipt edge in every write** | A new edge conflicts with nothing but a delete, so each write keeps its own conflict class. A read then names its snapshot, and there is one right answer for it |

Groups of 64 writes make a snapshot one `long`, so staleness and forks are mask tests. The price is that forks are seen only within a
group. Short-lived groups alone would never put a delete over flushed data, so half of the traffic goes to groups that last.

## The checks, the workload and the faults

The checker was written from the documents alone.

| Promise | Check | It fails when |
|---|---|---|
| An acknowledged write survives crashes, moves and tier changes, and every later read sees it | `DURABLE` | A read lacks a write that was acknowledged, through any proxy, before the read was sent |
| | `AT_REST` | Data that takes no more writes reads differently later, after flushes, merges and moves |
| An edge appears in both directions or in neither | `BOTH_HALVES` | One snapshot's outgoing and incoming edges, or their properties, differ |
| | `NO_GHOST` | An edge outlives a vertex that was deleted, at the same time or later |
| A traversal shows no deleted edge, and drops or doubles none | `EXACT_EDGES` | The edges are not exactly those that the snapshot's writes leave |
| | `TRAVERSAL` | A degree, or a count of two- or three-hop paths, is wrong |
| | `VALUES` | A number or boolean that is read by itself is stale, from another version than its neighbours, or another vertex's |
| A long read keeps its version | `LONG_READ` | A read-only transaction reads differently after 2 to 70 s |
| An export or a backup is one version, with every write acknowledged before it began | `COPY` | One that finished cannot be loaded into a new cluster, or read there. What is read there must pass every check, as a read sent when the command began. A restored backup must also refuse a used idempotency key, and its indexes must agree with a scan |
| An import is all or nothing | `IMPORT` | A read holds part of one, lacks one that had finished, or holds one that said "Nothing was loaded"; or an imported edge outlives a vertex that was deleted meanwhile |
| Edges expire at one cutoff | `EXPIRY` | The two directions, a scan and the degrees differ; or an edge goes before any cutoff has passed it, or shows after one that was acknowledged |
| An index gives what a scan would, even while it is built | `INDEX` | An equality or range lookup, of vertices or edges, differs from a scan in the same transaction |
| A partial result is never marked complete | `WHOLE` | A label scan or a supernode's list is short or has repeats, or a write fails to match what is surely there. Any other short result fails the checks above |
| Overload and cold data cause only delay or a retryable error | `ERRORS` | An error is neither `Neo.TransientError.*`, "outcome unknown" nor a broken connection |
| Rolling restarts and moves cause no error | `SEAMLESS` | With `--planned`, a request fails, unless it is a write that lost a conflict or a repeat that was already applied |
| A transient error means that nothing was applied | `REFUSED` | A read, earlier or later, holds a write that was refused, rolled back or never asked to commit |
| Strong snapshot isolation | `ATOMIC` | A read holds part of a transaction, or blind writes apply out of order |
| | `MONOTONIC` | A read lacks a write that an earlier read held |
| | `ONE_ORDER` | Two reads each hold a write that the other lacks (a long fork), or one holds a write without an earlier one |
| | `NO_LOST_UPDATE` | Two committed writes changed or deleted the same version of a vertex or edge, or two claims saw the same count |
| | `OWN_WRITES` | A transaction's second read is not its first plus its own write |
| The proxy's replays are invisible | `ONCE` | A write applies twice, or differently from what its reply said |
| An idempotency key applies once | `IDEMPOTENT` | A write that is known to have applied does so again through another proxy. "Already applied" counts as an acknowledgement |
| Keys are unique, and `MERGE` is atomic | `UNIQUE_MERGE` | Two merges created the same vertex or edge |
| A unique constraint admits no duplicate, and its lookups give what a scan would | `UNIQUE` | Two rivals get one value while it is in force, a free value is refused, a lookup differs from a scan or lacks an acknowledged write, or an entry is missing or stray |
| A fault costs only time | `PROGRESS` | Two minutes after healing, some client has not had five writes acknowledged, some partition lacks a copy, or a directory member has not reached the version from before the round; or a process outlives SIGTERM by 30 s |
| | `AVAILABLE` | With no fault in force for 10 s, a request fails, other than by a conflict, or goes unanswered for 5 s. Scans and commands may take longer |
| | `NO_CRASH` | A process ends that was not killed |
| | `COVERAGE` | Nothing was committed, flushed or merged, or the final read of all data did not finish |

A write whose outcome is unknown may appear at any later time, or never. Once it has been seen it must stay.

### The workload

The graph is a growing number of *groups*, each of four permanent vertices and two that are merged and deleted over and over. A group
takes 64 writes: appends to lists, blind writes, and the creation, merging, change and deletion of edges and vertices. Half of the
traffic goes to two groups, where it collides, and half to 150, which last long enough to be flushed between writes. One hub has an edge
to every group. A third of the writes are in explicit transactions, and the driver retries nothing.

Each write also creates a *receipt*, an edge that holds the write's number and what it read. A read returns whole groups, receipts
included, so it names the writes in its snapshot, and the checker computes the one right answer for them. Most reads are of one group, and
some are of twelve, old and new, which touches most partitions.

Beside the groups are 64 *banks* of 16 vertices with integer keys, which hold only an integer, a float, a boolean and a property that comes and
goes. A write turns a whole bank by one, and each value follows from the key and the turn. Reads fetch one property of 128 of them, by key or
after a hop, which is what [the cache of single properties](../docs/storage.md#memory) serves. Each proxy also has one long read open at all times.

Two more clients on each proxy make *claims*. A claim counts a book's tickets, writes to the book's desk or to the desk's edge, and adds a ticket. It counts
in one of five ways, writes in one of six, most of which change nothing, and takes one statement or three.

Others race, three at a time, to issue a *badge* number by `CREATE`, `SET` or `MERGE`, and take old ones away. A unique constraint on that second
label is built and dropped every few seconds. Duplicates arise while it is away, so some builds fail.

With `--copies`, exports and incremental backups take turns throughout the faults. Each is loaded into a second cluster, where every bank,
every group that takes writes and 50 others are read. A fault may make the command fail, but each kind must succeed at least once.

With `--imports`, one import after another loads a ring of 200 vertices, each with an edge to a vertex that a client made beforehand. In half of
them a client deletes that vertex at about the time of the commit, and a quarter are killed then. Each proxy counts the newest ring and an
older one up to 25 times a second.

Clients use `bolt://`, each with one proxy. With `--planned` they use `neo4j://`, with a driver that begins at each proxy, and long reads
last 15 s at most, since a stopping proxy waits 20 s for them.

The check is one pass. A finished group shrinks to a digest, unless it has a write whose outcome is still unknown. The record is gzipped JSON lines: `zgrep '"id":1234,'` finds the request
and reply that a violation names, with their times.
An hour's record takes about 100 MB, and the checker under 100 MB of live heap.

### The faults

A round overlaps one to three faults, holds them for up to 20 s, heals them all, and demands progress. Every fourth round, and the last,
is followed by 18 s with no fault, which do not count towards `--seconds`. Storage nodes have 8 MiB of memory, so they flush and merge all the
time. Keep `--rate` within what the machine can serve, since a refusal for overload fails `AVAILABLE`.

| `--faults` | |
|---|---|
| `kill`, `kill_leader`, `kill_role`, `kill_all` | SIGKILL for any process, the directory's leader, all of one role, or everything |
| `stop`, `roll` | SIGTERM for any process, or for each of one role in turn, with a restart after each |
| `restart` | As `roll`, but never the blob service. `--planned` deals only this and the last row |
| `blob_trouble` | The blob service fails half of its requests, and takes up to seconds over the rest. It is restarted when the round ends |
| `pause`, `pause_leader`, `stutter` | SIGSTOP until the round ends, or four times for about as long as it takes to be suspected |
| `late`, `lossy`, `slow_disk`, `stall`, `cut` | [Slow faults](../docs/benchmarks.md#faults), most often on a storage node or the directory's leader, until the round ends |
| `empty_disk`, `old_disk` | A storage node or directory member returns with no folder, or with a copy from an earlier round. At most one of each in a round |
| `move`, `drain`, `churn`, `grow` | Moves by hand, a drain, a tenth of the partitions moving, a new storage node |

With `--attach` it causes no faults, and outlasts any absence of the proxies. Heal the cluster by the end of `--seconds`: it then
demands progress and reads everything back. Its labels and types end in a suffix of their own, and stay in the database. For
`--imports`, give each flag that `keystone import` needs, as in `--import-flag=--directory=dir1:7600`.
It sees only what clients do, so it cannot tell whether every copy and directory member has caught up.

## Can it fail?

Besides the doctored records in the tests, it ran for 30 s with seed 1 against servers with one rule of `sim/broken-rules/rules` broken.

| Rule broken | Checks that failed | The first |
|---|---|---|
| R4 the proxy ignores pending transactions | 11 | `ATOMIC`, at request 83 |
| X2 pending writes do not conflict | 7 | `UNIQUE_MERGE`, at request 220 |
| X1 a new edge does not guard its ends | 3 | `EXACT_EDGES`, at request 573 |
| F2b the cut drops commits above the flush | 13 | `DURABLE`, at request 3,772 |
| W2a "prepared" before it is replicated | 6 | `DURABLE`, at request 3,930 |
| P2 a primary drops a slow backup by itself | **none** | |

We did not look into the miss. A likely reason is that a paused process is also silent to the directory, which removes it anyway; the rule
matters when only the link to the primary is cut, and signals cannot do that. The simulator catches it.

An importer whose fence closed nothing failed `IMPORT` once in 44 imports (seed 303, 150 s): 200 edges outlived their deleted end. The rival's
delete has to land between the importer's check and its commit, so a short run can miss this.

## What it found

No wrong answer and no lost write, in any run. Recovery from a round, counting JVM starts and the repair of all copies, took a median of 8.5 s
in the first hour-long run, and 20 s at worst.

- **A rolling restart of the proxies was not free of errors**, although its acceptance test passed. That test had one driver, which began at the
  proxy that restarts first, and paused between steps. The manual's own loop under `--attach --planned`, on three 2-core machines, failed 593, 3,121 and
  422 requests in 540 s each. There were [two causes](graceful-shutdown.md#a-proxy). After the fix, the same seeds and loads met 90 restarts with no such error.
- **The default heaps of `up` came to twice an 8 GB machine.** In one of those three repeats, every request hung for two minutes until the kernel killed a
  storage node. A heap grows to its limit under any steady load, however small the graph. With heaps fitted to the machine, the same run passed, and used 6.6 GB.
- **An export could get small reads refused** when data was cold: 3 of 431,423 requests under `--planned --copies`, each just before an export ended, and none of
  477,241 without `--copies`. Allowing overload errors there would have hidden it. Once exports' reads yielded to queries, the same seed had none in 427,747.

- Two clusters that were started in the same second picked the same port, and one did not start.
- A node given an old disk logs 404s as it warms its cache from a manifest whose objects are gone. No answer was affected.

## Mistakes in the checker

- It first counted a refused connection as an unknown outcome. That is safe but lax, and a group with such a write can never be forgotten:
  live heap grew from 50 MB after half an hour to 88 MB after the hour. Such a write now counts as not applied. In comparable 15-minute
  runs, unknown writes fell from 8,986 to 105.
- Interrupting a run during a heal left the cluster running, because `up` came after the shutdown's `down`. They now share a lock.

## A run that failed

Of ten 600 s runs at `c0d2bb2`, two to a machine, seed 100 failed `PROGRESS`. A cluster that was growing had picked a port that belonged
to its neighbour's killed process, so one of the two could never start. We had seen the same race between two first starts an hour
earlier, and wrongly judged it too rare to fix. `up` now claims each port for as long as the cluster's folder exists. The same ten seeds,
paired the same way, passed at `d6de043`. The run on separate machines passed both at an earlier commit and at that one.

## A member that stopped taking entries

Seed 506 at `0303f84`, with 600 clients on four cores, failed `PROGRESS` in its seventh round. A directory member had been killed and readmitted two
minutes earlier. The leader sent it one snapshot, the copy failed with "Fail to find reader", and no other came. The member answered heartbeats and called itself
ready for over two minutes at the version of its admission. When another member was killed, the two that were left were a quorum that could commit nothing,
and the third needed a commit to be admitted.

JRaft 1.4.1 has a path that would do this. A rejected probe that returns after a snapshot has begun releases the snapshot's reader and discards the
reply to come, but leaves the replicator in its snapshot state, in which it ignores every later request to send one. We read that in its bytecode, and
did not see it in the process. The simulator cannot find it, since it replaces Raft by a model.

The checker had listed "whether a member has caught up" among the things that it did not check, and it took a second kill to show this. Each round now
demands it.

The cure does not depend on that reading. A follower that hears 100 heartbeats naming entries that it never gets forces an election, and the next leader
starts new replicators. The same seeds then passed at `7f92a7b`; the other eight runs at `0303f84` had passed too. A seed does not fix the timing, so the better
evidence is that seed 504 met "Fail to find reader" again, and had a new leader 4 s later.

It fires far more often than that: after 27 of 92 readmissions, each time about 6 s later, for an election of 0.2 to 1.4 s in the cases that we read. No request
failed for it under `--planned`. The other 26 had no failed copy. Our guess is that the leader had sent a snapshot to the member while it was down, and was waiting out
its 20 s timeout. We did not prove it.

## Are the changed tests as strict?

Each fault test that its author changed between `63dbf45` and `3c1cf0e` was reviewed independently of that change.

| Test | The change | Verdict |
|---|---|---|
| `ChaosTest`'s ledger | A write whose writer has no answer yet is compared once it has | Stricter: such a write's absence was never checked |
| Broken rules T2, R2b, W5 | Follow the code | As strict. The simulator catches all three, and 23 of all 32 in 200 seeds at `2d579fb` |
| `SessionTest` | Waits 50 ms for a report that is promised within 30 | Weaker; now 32 ms |
| `TiersTest` | The bound on a flood of cold reads left out their footers | Weaker; the footers are bounded again |
| `RollingRestartTest` | Names the database | Less than before, by a limit of the driver that the manual states. It also missed two defects, which `ProxyRoutesTest` now has |
| `RandomReads` | A new kind of read takes a fifth of the draws | As strict, since each step has four reads and not three |
| `MemoryGraph` | Counts overlapping reads as one round | As strict: every older test also passes under the old count |
| `DirectoryServerTest`'s starved follower | Its first version passed without the cure, and was replaced | Stricter: it hangs without the cure |
| `BacklogTest` | 300 ms and not 250 | Follows a deliberate change of that limit |
| `DifferentialTest`, `MutualTlsTest`, the simulator's graceful stop | A cap on excuses; more strangers and ports; one more fault and phase | Stricter |
| `ImporterTest`, `UpkeepTest`, `AdmissionTest`, `DriversTest`, `LongReadTest`, `PacingTest`, `ReadRouterTest` | New names, helpers or cases; one case left with its feature | As strict |

## The runs for release 0.1.0

These all passed
at `7f92a7b`, each with `--seconds 720` on a 4-core virtual machine of its own. The first six make 72 minutes of mixed faults, with 460 kills, stops,
pauses and other actions.

| Flags | Rounds | Requests | Acknowledged writes | Copies checked | Imports loaded |
|---|---|---|---|---|---|
| `--seed 501 --imports` | 32 | 440,914 | 205,968 | | 116 of 182 |
| `--seed 502 --copies --imports` | 28 | 329,464 | 151,033 | 20 | 80 of 117 |
| `--seed 503 --cold --imports` | 34 | 315,593 | 146,532 | | 100 of 143 |
| `--seed 504 --cold --copies` | 29 | 278,823 | 135,640 | 18 | |
| `--seed 505 --partitions 1024 --clients 64 --rate 3000` | 26 | 468,061 | 234,596 | | |
| `--seed 506 --cold --partitions 256 --clients 600 --rate 6000` | 24 | 1,109,177 | 523,648 | | |
| `--seed 507 --planned --copies --imports` | 14 | 230,720 | 108,375 | 14 | 45 of 72 |
| `--seed 508 --clients 300 --rate 4000 --faults kill_leader,pause_leader,stutter,kill,old_disk,empty_disk` | 22 | 528,921 | 281,049 | | |

[The manual's rolling restart](../docs/runbook.md#restarts), repeated for 54 restarts on two cores under `--attach --planned --seed 509 --rate 500`, gave no error but
conflicts in 230,329 requests.

### On separate machines

`verify --attach --imports --seed 510 --seconds 740` passed every check at `7f92a7b`, with 363,271 requests, 171,624 acknowledged writes and 155 imports.
Eight small virtual machines, with TLS between the servers, held four storage nodes with `--memory 8m`, three of them beside a directory member, two
proxies, the blob service and the client.

| Fault | Applied to |
|---|---|
| Twelve network cuts of 8 to 25 s | Each member's machine; one direction of one machine, out and in; one direction of one pair; two halves; a proxy from the directory; the blob service; a proxy's answers; the importer |
| Loss, duplication, reordering and delay; a disk held to 15 operations a second | The storage machines; one of them |
| Pauses of 8 s | Each member's machine; a proxy |
| Clock jumps of an hour or a day, both ways, with a power loss meanwhile | Storage nodes, directory members, proxies, the blob service |
| Power loss, which drops unsynced writes | One machine, four times; every server; all that hold data, during a cut |
| A machine destroyed, and replaced by an empty one | A storage node with a directory member |

A request to a proxy whose machine loses power gets neither an answer nor a reset, so those clients waited for their own 40 s limit.

## The runs after 0.1.0

Two clusters at a time shared 8 cores with other work. Every run that finished passed every check, including the two in which reads hung.
"Slow" stands for `--faults late,lossy,slow_disk,stall,cut,kill_leader,pause_leader,stutter,kill`.

| Commit | Flags | Seconds | Rounds | Requests | Reads that waited 20 s | Longest recovery, s |
|---|---|---|---|---|---|---|
| `79dacab1` | `--seed 9101 --imports` | 420 | 14 | 116,481 | 0 | 24 |
| | `--seed 9102 --cold --imports --copies` | 360 | 11 | 95,630 | 0 | 61 |
| | `--seed 9103 --planned --imports` | 240 | 5 | 98,469 | 0 | 48 |
| | `--seed 9104 --clients 64 --rate 2000`, slow | 240 | 12 | 115,254 | 0 | 22 |
| `a76eed5f` | `--seed 9105 --imports --clients 64 --rate 2000` | 420 | 8 | 182,762 | **616** | **111** |
| | `--seed 9106 --clients 100 --rate 3000 --storage 6`, slow and `old_disk,empty_disk,churn` | 420 | 9 | 249,077 | **743** | **96** |
| `af200284` | The same | 420 | 15 | 270,739 | 0 | 54 |
| | `--seed 9202 --cold --copies --imports` | 140 | 3 | 35,498 | 0 | 16 |

The last two runs had 138,996 and 14,466 acknowledged writes.

### An outage that passed

At `a76eed5f`, reads began to hang on one proxy after two to four minutes, and went on doing so with no fault in force. By the end of seed 9106 the cluster served
about a twentieth of its rate. The cause was [a line that stuck](flow-control.md#a-line-that-stuck). A scripted loop reproduced it: 0 of 600 messages left in a minute before the
cure, and all 600 after. No stuck line was inspected in a live process, and seed 9201 ran for over four minutes at `94a8f516` with the bug and no hang, so one clean run
proves less than that script does.

`verify` passed both runs, because the errors were retryable and each client got its five writes within the two minutes. Only the times of recovery gave it
away.

`AVAILABLE` closes that gap. From 10 s after healing, the record gets a mark each second. A request that is open across six marks fails the check, and so does
any error but a conflict. Requests from before the spell are timed too, since a client that hangs sends nothing new. Marks keep the checker free of clocks, and
a checker that stands still accuses nobody. Only every fourth round and the last wait for a whole spell: after each, no fault would ever meet a cluster that
is still settling.

| Server | Run | `PROGRESS` | `AVAILABLE` |
|---|---|---|---|
| Unchanged | `--seed 9106 --seconds 90 --clients 64 --rate 2000 --imports` | Passed | Passed, for 17,982 requests |
| The proxy forgets one request for a version in 4,000, whose queries then wait 20 s | `--seed 1 --seconds 30 --clients 64 --faults kill_leader,late` | Passed, as did every other check | **Failed**, 13 times |
| With the stuck line put back | Seed 9106 as above, for 300 s | Passed | Passed, for 78,589 requests |

In the last run no read hung, so it says only that the bug needs luck. [The simulator](broken-rules.md#several-events-in-a-turn) now finds it.

### A second recorder

A script that was not kept drove three proxies through the JavaScript driver, with its retries turned off, in auto-commit, `executeQuery` and explicit transactions. It killed,
paused, slowed and cut processes, and moved partitions. Its checker caught doctored replies about flags, lists, lives, races and expiry.

| Part | What it did | What had to hold |
|---|---|---|
| Flags | Changed one of three indexed properties of 50,000 accounts, mostly for the first time, since a filter only grows. Read it at once through another proxy, after a hop. Imported outliers meanwhile | The value is that of a write which may be the latest |
| Lists | Appended to one or two lists by key, and read three in one to three hops | Every reply is a prefix of the final list, with no stale, torn or forked snapshot |
| Lives | Took one key through 30 random creations, merges, deletes, labels and unique values, each through another proxy | Each reply has one right value |
| Races | Four clients merged or created one key, edge or unique value. Others wrote while a constraint was declared | There is one winner, and all agree on it |
| Expiry | A retention of 15 s | Both directions and degrees agree, and nothing goes early or comes back |
| Rights | Under TLS, changed a user's rights and tried them at once through another proxy, beside a team that was over its quota | The new rights apply, and only that team is refused for the quota |

It found no wrong answer in 256,135 requests at `79dacab1`, 299,245 at `a76eed5f` and 90,067, in 22 rounds of faults, at `af200284`. It did not meet the stuck line either.

- Of 8,584 racing `MERGE`s in explicit and managed transactions at `79dacab1`, 19 failed with the retryable `Outdated`. The changelog had said that none would.
- Under TLS, two requests that were in flight when their proxy was killed got the driver's socket error under the code `ProtocolError`, and not
  `ServiceUnavailable`. We did not find out why, and three other runs with TLS had none.

### With logs that undo, rounds and unique constraints

Someone who wrote none of the code listed the promises again, and recorded clients through the JavaScript driver, with a checker that caught all 12 kinds of doctored reply. Clusters had 4 to 6 nodes, 3 to 8 partitions, 16 to
256 MB of memory and two or three blob endpoints, and one proxy used relays. Faults were kills, of everything too, pauses, cuts, slowdowns, old and empty disks, rapid failovers and moves.

| Commits | The recorder | `verify` |
|---|---|---|
| b3af9262, d10d809e, d9bd40e2 | 631,794 requests, 208 faults; one failure, below | 403,594 requests, 21 rounds; passed |
| 8cd9fca0 | 414,875 requests, 112 faults; no violation | 250,936 requests, 13 rounds; passed |

No answer was wrong and no write was lost. The failure was of the check that a healed cluster refuses nothing. A team that sent transactions of 18,000 changes back to back had seven refused for its share, 13 to 16 s after every process
had been restarted, while another team's statements were late. That is the documented rule. The check was not changed, and that workload was not run again. Another run refused five requests of an ordinary team for its share, 8 s after the start.

Not checked: power loss, wrong clocks, latency, the fairness of shares, retention by the clock, erasure, rights, TLS, staged deletes and large data.

### Beside the fixes of release 0.2.0's bugs

The promise checker, written by a model that wrote none of the code, ran eight scenarios at f517e3bf with seed 648489: 156,368 requests and
166 faults, two scenarios at a time on 8 cores that other work also used. It found no lost write and no wrong answer. Three scenarios failed.

| Scenario | Result |
|---|---|
| `cuts`, `power`, `unique`, `backup`, `clocks` | Held |
| `failover` | **Failed:** one commit of 8,303 requests took 5.06 s after a heal, with the cores 100% busy. Not run again |
| `batches` | **Failed** 8 of 1,483 checks. The checker does not know [the new message](bugs/a8-unknown-work-lands-later.md) for a batch in doubt. In the four cases that it kept, the batches applied were exactly those that the message counts. The checker was not changed |
| `fresh` | **Failed:** 6 of 1,352 requests were refused, [which is fixed](bugs/found-key-beside-first-use.md). It then held at a67397b6, with the same seed |

The simulator passed seeds 1 to 1,500 at a67397b6.

Each group of fixes was given to a tester that had not written it. Nearly every tester found a regression or a gap, and two of the regressions
lost data: a [time that changed between batches](bugs/found-variable-changes-across-batches.md), and a proxy's clock that
[vouched for a jump](bugs/a7-one-proxys-clock.md). The second was itself the cure for an earlier regression.

### Beside the fixes of what those had left

Another model that wrote none of the code ran the promise checker at a6e6d399, on five cores. It replaced the check of a batch in doubt: "the
first N" now allows N or N + 1 batches, and "Transactions committed: N" exactly N. It also added a scenario, `operators`. No write was lost, and
no answer was wrong.

| Scenario and seed | Result |
|---|---|
| `batches` 69628, `failover` 271846, `supernode` 434239, `cuts` 923347, `expiry` 27454, `fresh` 637748, `clocks` 182014, `damage` 18854, `three-nodes` 316297, `cold` 204072, `directory` 200569, `operators` 891748, and `index` 126292 without faults | Held |
| `power` 462685, `unique` 93410 | **Failed:** 108 and 18 slow answers after a heal, and 6 refusals in the first. Other clusters shared the cores. Not run again |
| `index` 940986 | **Failed:** 5 refusals, on shared cores. The same seed held alone. [One cause of that error](bugs/found-healed-cluster-refuses.md) has since been fixed |
| `operators` 489236 | **Failed** by a mistake in the scenario, which left churn on |

The simulator passed seeds 101 to 1,000 at 13297c10.

The new fixes again went to testers who had not written them, and every tester found a regression. Two of the regressions wrote wrongly: an
[optional selector's path](bugs/found-optional-selector-invents-a-path.md), and a [skipped guard](bugs/found-unread-item-undid-a-good-write.md).
One let nodes [use an old copy of the bucket](bugs/found-throttled-bucket-fails-jobs.md), and was itself the cure for a smaller regression.

### Before the last fixes

Another such model ran the promise checker at 5bb6d89e, with fresh seeds and shortened runs. Eighteen scenarios held. `failover` and `wide` **failed** the check
that a healed cluster serves promptly, and were not run again. After [the fixes for busy cores](bugs/found-healed-cluster-refuses.md), `txn`, `clocks` and `teams` still **failed** it on four cores.

Yet another ran part of it at d2055aa2, with seed 948103 and 75 s of faults, and added three scenarios.

| Scenario | Result |
|---|---|
| `expiry`, `import`, `backup`, `erase`, `misc`, `unique`, `rolling`, `supernode`, `directory-loss` | Held |
| `batches`, `clocks` | **Failed** the check that misreads the message for a batch in doubt. It was replaced, and a later reviewer (a model) judged the new one as strict |
| `clocks`, `damage`, `access` | **Failed:** answers took over 5 s, on four shared cores. Each held alone on eight |
| `strangers` (wrong buckets, folders and clusters) and `hubs` (racing staged deletes), both new | Held |
| `overtaken` (slow writes beside flushes, and a team over its quota), new | **Failed** with seed 20811: three statements of a team with a quota of 60 ms had no answer after 60 s |

Its author then raised that quota and shortened the statements, and the scenario held. The reviewer judged that workload **less strict**, and ran the first again.
The statements ended, 46 to 106 s after the load, which is the delay that the manual allows. By reading, a team is also charged for its refusals and for
the polling of its queue, so on saturated cores a tiny quota goes mostly on waiting. No other team was affected, and nothing was changed.

### The final check

All of these ran on 81112b00. Only tests and documents changed afterwards. No write was lost, and no answer was wrong.

A model that wrote none of the code ran every scenario of the promise checker once, with the fresh seed 110753, each on five or six cores: 289,979 requests and
250 faults. Faults went on for 60 s, a third of the usual time or less, so most runs had three to six rounds of them. `strangers` met only an old and an empty bucket.

| Runs | Result | The same seed on eight cores |
|---|---|---|
| 38 of 43 | Held | |
| `overtaken`, `sick-mix`, `fresh`, `teams` | **Failed:** seven writes took 5.1 to 5.7 s. Each came within 25 s of a start of every process, with the cores 98 to 100% busy. That is [a known issue](bugs/found-healed-cluster-refuses.md#answers-after-over-5-s-open) | Held |
| `rot` | **Could not finish:** the checker opened a cache file that the node had just removed | Held, once it skipped such files |

As a control, `teams` failed alike at d2055aa2, and `sick-mix` held there once, so a regression is not ruled out for it. Of 127 listed promises, 88 held, one was broken, and 38 have no check in this checker.
Those are mostly about Cypher's answers, imports, rights and upgrades.

| Also run | Result |
|---|---|
| `verify --seconds 180 --cold --copies --imports` | Passed: 67,956 requests, 4 rounds of faults |
| `verify --planned` | Passed: 42,540 requests |
| `verify` with TLS between processes | Passed on eight cores: 46,396 requests. It had [failed twice on two shared ones](bugs/found-verify-needs-plain-http.md) |
| The simulator, seeds 1 to 10,000 | All passed |
| The 162 scripts that had shown the bugs of release 0.2.0 | All passed, two of them at a second try: one had been copied without a file that it loads, and one opened an object that had just been deleted |

Three of those scripts could no longer run, since they relied on the bug or on an old message. They were replaced, and a model that wrote neither them nor the fixes judged them as
strict. Each still fails on 271d43c0. One other needs four cores to itself, and was given them. At d2055aa2 it could not reach its rate on shared cores, and another met a snapshot that had just been deleted.
Both passed when run alone.

The broken variants were not run as a whole on this code.

## Upgrades with the newest features

A run with `--upgrade-to` left out serializable transactions and the follower, since both need format level 3. They now start as soon as `admin finalize` has succeeded, so they meet
data and history that the earlier release wrote. The round that finalizes still has its faults and its calm spell, so even the shortest run checks them.

That alone would have checked only the next upgrade: the last release was upgraded by its own `verify`, which knows neither feature. `--upgrade-from` lets today's `verify` start on the earlier build.

| Run from 0.3.1 to beb79eaf, `--planned --feed --copies --rate 150` | Result |
|---|---|
| Seed 7001, beside a simulator and four other clusters on five cores | Stopped by hand in its first round, as it was too slow. All its violations came after that stop |
| Seed 7002, the same with the JVM's first compiler only | Passed all 30 checks, with 926 serializable commits and a restore from the follower's copy |

The second printed "the format level was 2, and is 0", because no leader had answered that `status` in time. Both tests of upgrades assert on that line, so `verify` now waits for a status that has a level.
[The final check](final-check-0.4.0.md) has the later runs.
