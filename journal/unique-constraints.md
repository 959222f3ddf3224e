# Unique constraints, and lookups by value

## The problem

A team that moves from Neo4j declares an email unique beside an id, on data that is already loaded, and starts its traversals from that email. Keystone allowed
further constraints only on an empty label. Each was an [index](indexes.md) with a flag, so every lookup, and every write's check, asked all partitions.

## Options

| Option | A lookup | Verdict |
|---|---|---|
| An index file for each segment, as before | Every partition | Replaced. Its cost grows with the cluster |
| Postings that may be stale: each write adds one from the value to its vertex, and a sweeper deletes those that no longer hold | Two hops | Came with the design. Not built |
| **Exact entries: one hidden vertex for each value, moved in its owner's transaction** | Two fetches | Chosen |

Postings let a write stay blind, since it need not know the old value. That suits an index, but a unique constraint has to read before it writes in any case.
Postings also need a sweeper that never ends, and reads every one of them with its owner. Until it has passed, a deleted person's email is still stored, so erasure would
have had to wait for it. An exact entry goes in the same transaction as its vertex, so erasure, backups, moves and the conflict table needed no change, and storage
nodes know nothing of constraints. The price is one read of the row when a constrained property is set, or its vertex deleted. A `CREATE` reads nothing: the entry's
absence is a premise of a short write.

The key is 128 bits of SHA-256, not the value. Values may be megabytes long, and several may make one key. With 64 bits, 40 billion values would have about 43 collisions,
and an entry would have needed a list of owners. A lookup still tests the owner as a scan would, so it does not rest on the digest.

## The build

The design attached the backfill's entries as segments, as an import does. That is sound for postings, which may be stale, but an attached segment takes no hold, so it
would bring back an entry that a writer had just moved. The build therefore uses ordinary transactions. They are slower than an index's backfill, and need no rules of their own.
Progress is saved in steps of at least 1% of the partitions, each of which pins a version.

Four races were found on paper, before any code ran:

- The build reads a vertex's value while a writer changes it. Neither finds an entry, both commit, and the old value is taken for ever. Holding each vertex would double
  the build's writes, so the writer holds the old entry instead, even if that is absent or belongs to a duplicate (U2).
- A blind `SET s.case = 2` is planned while no `Shop` has ever been a `Mule`. Another transaction makes it one, with an entry for the old value. Blind writes do not conflict with
  committed ones, so the first use of such a pair of labels raises the fence (U4).
- A restore takes the catalog before it attaches the segments. A proxy that resumed a build in between would find no vertices, and declare the constraint ready (U7).
- After a drop, writers still delete entries. Otherwise an erasure could end before the background pass had reached a deleted person's entry (U6).

A failed build's example is given only to the statement. Keeping it in the catalog, as a `FAILED` state would, puts an email into the directory's log for good.

An entry says that a value is in use even if its owner is never read. So a lookup checks the user's right to the label before it reads, and a writer's rights are checked
before a violation is reported, not only at the commit.

## Neo4j as an oracle

In the differential test, Neo4j 2026.08 did not find a vertex whose constrained property was -0.0 when asked for 0. The two are equal in Cypher, and Keystone finds it. The
generator now leaves -0.0 out, and `UniqueEntriesTest` covers it.

## Measured

These figures are from single runs on 2 million imported vertices with random emails, through the Java driver, on a machine that was busy with other
work. Every lookup's answer was checked.

| | 64 partitions on 3 nodes, in memory | 16,384 partitions on 6 nodes |
|---|---|---|
| The build | 24 s | 83 s |
| An entry, stored | 45 bytes | Not measured |
| Median lookup by key, and by email | 2.3 and 2.8 ms | 26 and 49 ms, with none resident, no disk cache and `--blob-latency 25ms,120ms` |
| Requests to nodes for a lookup or a `MERGE` by email, apart from hedges | 2 | 2 |

The machine's load average was 60 to 85 on 32 cores, so the counts mean more than the times. No peer was timed.

The proxy's count of read requests was taken before and after each of 300 statements, on 16,384 partitions of which none was resident:

| Statement | Requests: how many statements | Ranges fetched for each |
|---|---|---|
| `MATCH` by key | 1: 296, 2: 4 | 1.00 |
| `MATCH` by email | 2: 288, 3: 12 | 1.96 |
| `MERGE` by email, which matches | 2: 283, 3: 7, 4: 9, 6: 1 | 1.93 |

The count includes hedges (3 and 1 in the last two rows), and the proxy's own look at the list of staged deletes every three seconds. The statements with four are
probably `MERGE`s that were tried as short writes and run again; that was not traced. `UniqueRaceTest` shows on a simulated cluster that just two vertices are read.
Release 0.1.0's index, which asks every node, had a median of 80 ms on such a cluster with 20 million vertices.

On 64 partitions, the median `CREATE` of a vertex took 13.9 ms without the constraint and 13.7 with it, and read nothing either way. A `SET` of the email took 11.8 ms and one
read, against 11.1 and none for another property. The stored size went from 158.4 MiB to 244.9 with the constraint, and back to 158.5 after the drop and `admin erase`.

A build over 1 million vertices ran beside 24 clients that changed, swapped, created and deleted emails. Its proxy and a storage node were killed after it had passed 23%, and
the constraint was ready 28 s after it began. All 63,275 writes, sent through the other proxy, succeeded, and neither `keystone.checkConstraint` nor the audit found a wrong entry.

## Broken rules

Of the 14 broken variants, random seeds catch nine within 12 seeds, and arranged tests the other five. The test for U4's new mark at first passed with the rule broken: the rival's
write was still pending, and so conflicted for another reason. It now waits for the outcome.

## Not done

- The build is one proxy's serial transactions, at 24,000 to 83,000 entries a second here. At those rates 40 billion vertices would take 6 to 19 days. Slices are independent,
  so proxies could share them, but the catalog records only one worker and one mark of progress.
- The latency of other queries beside a build was not measured, and the build has no throttle beyond one transaction at a time.
- Entries are exact, so a traversal from an email could skip the fetch of its owner, and save a round.
