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

## Can it fail?

Besides the doctored records in the tests, it ran for 30 s with seed 1 against servers with one rule of `sim/broken-rules/rules.txt` broken.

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

It found no wrong answer in 256,135 requests at `79dacab1`, 299,245 at `a76eed5f` and 90,067 at `af200284`. It did not meet the stuck line either.

- Of 8,584 racing `MERGE`s in explicit and managed transactions at `79dacab1`, 19 failed with the retryable `Outdated`. The changelog had said that none would.
- Under TLS, two requests that were in flight when their proxy was killed got the driver's socket error under the code `ProtocolError`, and not
  `ServiceUnavailable`. We did not find out why, and three other runs with TLS had none.
