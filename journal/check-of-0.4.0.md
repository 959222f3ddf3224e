# An outside check of 0.4.0

A model that wrote none of the code listed this release's promises, and extended the outside checker of earlier releases to them. That checker starts real
processes, records what each client sends and is told while it harms them, and judges the record. [promise-check.patch](promise-check.patch) is the extension.
It applies to the checker, which is not in this repository.

On the final servers, 2c115e9b, 24 scenarios ran once each, with 631,806 requests and 482 faults. **None showed a lost write or a wrong answer.** 20 held wholly.
The others are in [the table](#on-the-final-servers).

## The new promises

The patch lists all 35, with their sources. Batches of statements and writes that pass a copy were not built.

| Ids | Promise | How it is checked | Not checked |
|---|---|---|---|
| CMB1-7 | Updates that share a commit behave as if one ran after another, each with its own result, error, key and place in the feed | Each update numbers and signs its row's version. All replies, receipts and events must agree on each version, each guard must be explained, and the history must have no cycle that snapshot isolation forbids | Each one's own rights; the rate |
| SER1-7 | Serializable transactions have a serial order, whatever they read by, and readers see a point in it | Sets of bits, stored in 20 ways: rows, edges, paths, absent keys, indexes, scans, labels, text, and over 2,048 keys. Each bit changes once, so a sum tells of every write whether it came before the read. Rivals also race for a set's last places | What is refused |
| REL1-8, EID1-2 | A key can be released under load. Values, ids and uniqueness stay, and an id finds its edge | One label after another is released, in six ways, beside lanes that know their own vertices exactly and reuse freed values | Imported and earlier keys; a release whose statement times out |
| RUL1 | A constraint of existence or type holds from its commit | It races a write that breaks it | |
| FOL1-8 | A follower's copy is always one whole version, as recent as the lag says | The second bucket is frozen at random moments. Each such copy must pass `restore --check`, and up to four are restored after the cluster and its bucket are gone, and compared with a graph that is known at every version | Cuts of the follower's own links; erasure; refused buckets; earlier times; a restore in place |
| SET1-2 | Only `admin settings` changes the history | Nodes return with `--history 0s` | |

Older promises whose failure would lose data, and which had no check, now have one: `admin rebuild` (HI15-17), a restore in place after every disk is lost
(HI12, HI13, HI24), backups to a bucket (BAK8, BAK9, BAK11), exports (IMP5) and late edges (EXP8). A rebuild is not checked for keeping the last second of the
partitions that it did not lose. About 260 older promises still have no check here, among them `take-bucket`, `--keep` and the import's reading of files.

## Can the checks fail?

Every new check failed under `--sabotage`, in which clients cheat or their record is falsified. A few, of exit codes and counts, are simply forced false there,
which proves only that they are reported. Of 13 such runs, two stopped at mistakes in the checker's own statements. In two more, one check of `combined` held, so
its sabotage was strengthened.

Rules were also broken in the servers:

| Broken | Result |
|---|---|
| A group does not hold the rows that it only read (W41) | `combined` found a cycle in 40 s without faults |
| A new leader forgets that it knows of no earlier writes (W52), in `lastWritten` alone | Not noticed. `rekeyedAt` starts at the same version and refuses the same commits, so nothing was broken |
| The same, in both places | `serial` found cycles, and 4 of 834 races had two winners |

## Found

**The follower's lag could be too low.** A copy lacked a write that was 139 ms older than its reported lag of 76 s allowed. `Backlog` keeps notes a 64th of the
lag apart, and dated a version between two notes by the later one. So a follower that was catching up after a day away could be said to lack nothing while it
lacked 22 minutes. Since 03b2ca6f such a version has the earlier note's time, and the error is on the safe side. `ArchiveLagTest` fails without that. A member
that applies entries late also counts from late, and the leader had just changed in that run, so that may have had a part. It is unchanged.

**A follower that is often interrupted stays far behind.** With a fault of a follower or its bucket about every 10 s, on full cores, the lag was mostly 15 to 55 s.
Between faults it was 1.0 to 1.6 s. Back from 85 s away, beyond a history of a minute, it took 30 and 41 s to reach the time of its return. This was not traced.

**Two old checks were out of date**, and were replaced. A second reader agreed that both were outdated, and that the patch loosens nothing else.

- A limited user at a checkpoint was expected to see what the labels of that time allowed. [Today's labels count too](../docs/rights.md), so 53 reads failed.
  The model now follows that rule. Where a label changed during the read, it tries each combination, and leaves the read undecided if over eight vertices are in
  doubt, as happened up to three times in a run. It also reads every checkpoint as that user once writes have stopped.
  **The second reader found this replacement less strict than the old check, and it has not been mended.** An undecided read is one that matched no combination that was tried, so it could hide a leak. A vertex that one
  transaction deletes and makes again may have either set of labels, even after writes stop, where the manual names one. So these runs do not show that a limited user's reads at a checkpoint are right.
  The model should follow that rule exactly, always check the vertices that are not in doubt, and fail on an undecided final read.
- `expiry` relied on `expireBefore` dropping late edges. It now passes `dropLateEdges`, and a new check covers the refusals. That one is as strict.

## On the final servers

Seed 4000, each on four cores of its own, which its ten to twelve servers and the clients kept 61 to 98% busy. The disk was shared with other tests. AVL1 says
that from 10 s after a heal, every request is answered within 5 s.

| Scenario | Requests | Faults | Result |
|---|---|---|---|
| `combined` | 35,091 | 25 | Held |
| `serial` | 14,946 | 18 | Held |
| `failover` | 37,028 | 15 | Held |
| `release` | 12,801 | 24 | Held |
| `power` | 27,370 | 16 | Held |
| `follower-pruned` | 11,743 | 37 | **AVL1**: 2 of 2,098, cold scans of all edges that took 5.2 and 6.1 s |
| `cuts` | 95,019 | 42 | Held |
| `ledger-crash` | 7,511 | 14 | Held |
| `three-nodes` | 33,602 | 28 | Held |
| `follower` | 10,858 | 20 | Held |
| `txn` | 43,130 | 19 | **AVL1**: 1 of 4,295, a write that took 5.9 s, sent 12 s after all processes had restarted |
| `combined-cuts` | 74,958 | 20 | Held |
| `directory-loss` | 2,143 | 1 | Held |
| `serial-cuts` | 30,077 | 28 | Held |
| `losses` | 13,595 | 7 | Held |
| `unique-hard` | 10,806 | 22 | Held |
| `index` | 18,114 | 17 | **AVL1**: 1 of 2,182, a delete that took 5.9 s, sent 13 s after all processes had restarted |
| `backup` | 12,791 | 6 | Held |
| `rolling` | 21,613 | 28 | Held |
| `stale` | 46,817 | 26 | Held |
| `release-cuts` | 20,363 | 25 | Held |
| `copies` | 17,198 | 10 | Held |
| `damage` | 20,244 | 12 | Held |
| `expiry` | 13,988 | 22 | **AVL1**: 9 of 2,370, which took 5.3 to 6.6 s, sent 10 to 13 s after all processes had restarted. It served fully after 20 s |

The cores were 98 to 100% busy during each slow answer, and the disk was not stalled. Those after a restart of all processes fit the known issue about starts on few
cores. The scans are probably slowed by their pacing, which was not confirmed.

Not run on that commit, for lack of time: `late`, `narrowed`, `ledger`, `ledger-bucket`, `ledger-flicker`, `sick`, `sick-mix`, `clocks`, `stutter`, `rot`,
`misc`, `fresh`, `large-hard`, `expiry-hard`, `pauses`, `outage`, `long-cuts`, `flicker`, `cold`, `order`, `unique`, `large`, `batches`, `teams`, `stream`,
`supernode`, `import`, `erase`, `access`, `directory`, `skew`.

## Before that, on beb79eaf

These hunted for wrong answers, mostly two clusters at a time on the same four cores of a full machine, and all but the first two with only the JVM's first compiler. So they
say nothing of availability.

| Scenario | Seed | Result |
|---|---|---|
| `combined`, `serial` | 401 | **AVL1**: 34 and 2 slow answers |
| `release` | 402 | Held |
| `follower` | 403 | **The outdated check of checkpoints**, and **AVL1** once |
| `serial-cuts` | 404 | Held |
| `follower-pruned` | 405 | Did not start, since a history of 20 s is too short. With a minute it held, but its followers were nearly always down, so its schedule was changed |
| `combined-cuts`, `release-cuts` | 406, 407 | **AVL1**: 19 and 15, in the same half minute in both clusters |
| `losses`, `copies` | 408, 409 | Held |
| `serial`, for 60 s | 411 | **AVL1** once |
| `follower-pruned` | 412 | **The lag**, and **AVL1** 7 times |
| For about 30 s: `expiry`, `erase`, `unique-hard`, `backup`, `directory-loss`, `import`, `supernode`, `misc`, `batches`, `fresh`, `late`, `index`, `large`, `skew`, `directory` | 410 | Held |
| `access`, for 25 s | 410 | **AVL1** 8 times |
| `narrowed`, for 25 s | 410 | **A cold scan with a `LIMIT` took 7.0 s, and 0.3 s without**, beside a node's kill. [An earlier check saw that too](bugs/031-check-of-scale.md) |
| `narrowed` again, beside the same on 0.3.1, to compare | 410 | Both held. Such scans took up to 4.8 and 6.1 s, but the median was 1.3 s against 0.8 s, of 13 and 20 scans. That was not traced |
