# The core at 0.4.0: faults under load, and limits that meet

No lost write and no wrong answer was seen, and no process ended unasked. Both finds refuse valid work on a healthy cluster. Causes are read from the code, and agree with
the controls. No patched build was tried, nor 0.3.1.

## 1. A unique constraint on any edge type makes a supernode with wide edges undeletable
`edge-constraint-makes-a-supernode-undeletable.js`

- PROMISE. SUP2, and queries.md: a vertex with over 100,000 edges, or too large for a transaction, is deleted in stages. Plain use. The error is not retryable.
- Seen: a vertex has 110,000 edges, each with a list of 384 small integers. Another type, which has no edges, has a unique constraint. `DETACH DELETE` fails in a second
  with `LimitExceeded` (768 MiB). 6 of 6 tries, in 2 of 2 runs.
- Control: without that constraint the delete takes 4 s.
- Cause: query/write/DeleteStep.java:155 reads every edge's whole row if `anyEdgesHaveEntries`. Line 104 keeps and charges those rows, and fails before line 110 asks
  `needsStages`. `StagedDeletes.blame` (:46) knows a `largest` vertex only from that call, so it does not turn to stages either. By reading, fewer and wider edges do the same.
- Fix for the kind: decide on stages from counts, before any row is kept, and note the largest vertex as chunks arrive. Read only the constraints' own properties, of their own types.

## 2. A nearly full row cannot be rewritten while other vertices of its partition are written
`rewrite-of-a-nearly-full-row-starves.js`

- PROMISE, minor. ST8 (a large write does not starve), LIM1, AVL1.
- Seen: `SET d.body = $body` replaces 16.75 MB by as many, while eight clients set 5 kB on other vertices. It fails after 20 s with `NoThreadsAvailable`, "no room for more
  unflushed writes". The others' writes all succeed, and so does this one, in under a second, once they stop. It is a race: 2 of 4 tries, in 2 of 2 runs of this script.
  Two earlier versions had one proxy. It showed in the one with 1 kB to spare in the row, and not in the one with 27 kB.
- Control: with 12 MB, 3 of 3 took about a second.
- Cause: store/job/RowSizes.java:119 trusts a measurement only if the bytes written since to the **whole partition** fit in this row's spare room. Otherwise it measures
  again, and answers `OVERLOADED`, which the proxy reports as a lack of room.
- Fix: count only what has been written since to the measured vertices.

## What held

Ten runs of two to five minutes had 124 faults and 96,000 requests, each on two cores with the JVM's first compiler only. The first had no network cuts.
`workloads/` has three new workloads for `promise-check`, and a patch that adds their scenarios. They were not tried with `--sabotage`.

| Workload | Checked |
|---|---|
| `world`: an exact model for each client, with long lists, expiry, key changes, 20 kinds of index and constraint coming and going, idempotency keys and a shared counter. One run had keys with equal hashes and bucket outages, and one rows of up to 2.5 MB | 17,000 answers, at new and old snapshots and with own writes |
| `brawl`: 14 rivals on a dozen vertices, with all of those, renewals of expiring edges, and deletes of hubs | Both halves, degrees, counts, lookups against scans, uniqueness, entries |
| `fat`: 90 clients share commits, with values of up to 200 kB, on nodes with 24 MB, and repeat their keys concurrently | 4,752 updates, each once, and each its own transaction in the feed, in order |
| The earlier checker's workloads in new mixes, and combined updates through pauses and cuts of 22 to 33 s | All their checks of answers |
| With no fault: 24,000 keys of 20 kB, 1,780 edges of 250 kB at one vertex, 3,000 unique and indexed values of 200 kB | Counts, lookups, a release, a delete, `admin erase` |

## Leads

- AVL1's 5 s was missed by 87 requests in three runs. The ten that were looked at had full cores. It may be the known issue, and was not traced.
- A key has no limit of length, and does not count towards the row's 16 MiB: one of 25 MB was stored and read back. Its release, export and import were not tried.
- With 482 keys of 1 MB that share a prefix, `ORDER BY a.id LIMIT 3` gave `DatabaseUnavailable` after 20 s, though a scan took 9 s. Seen once.
- After a key's release, updates of three busy vertices fell from about 380 to 110 a second. By reading, they no longer share commits, since the lookup reads an entry.
- Four clients that rewrite one value of 9 MB keep each other, and a counter in that row, waiting for 6 to 8 s. Nothing failed.
- Not tried: supernodes of millions of edges, staged deletes aimed at by faults, and five members.
