# Counts, small labels and ranges of keys

## The problem

Records lie in the order of their hash, all labels mixed. So a count, a label of 1,000 vertices among a million, and a page by key all went through
every record. Neo4j was up to 1,500 times quicker. [The table](#measured) has each statement.

## What needed a new format

| Kind | Needs | Why |
|---|---|---|
| Counts of edges | Rows by label and tag in the footer | A cold segment could otherwise be counted only by reading it |
| Counts of vertices, small labels | Every key in the key pages, tombstones too | Flushes and lists of under 64 keys had been left out, which are just the small labels |
| Ranges of string keys | Strings in order | They were sorted only within a page of 4 KB. Now they are in runs of 4 MB, and an old page reads as a run of its own |
| Ranges of integer keys, a bare `LIMIT`, starts, hot vertices, long chains | Nothing | Integers were in order already |

## Counting vertices

An edge's tombstone hides exactly one row, so edges add up. A vertex's row may be new, or replace an older one, and nothing stored says which.
Only the last option was built.

| Option | Judgement |
|---|---|
| Totals in the manifest, changed by each flush | The first count is quick too. But a flush must then look up cold keys, old data needs a survey, and one mistake stays wrong for ever |
| A net count in each footer | A merge in steps cannot divide it among ranges of the hash, unless each row has a bit |
| Merge all layers' keys for each count | No state, but still a scan |
| **Look a segment's keys up in those below it once, and keep the sum in memory** | The bottom segment, which is the largest, needs only its footer. A flush keeps the tallies below it. After a merge, or on another replica, the first count pays for the upper layers' keys |

The memory table has a tally too, up to its first entry that some reader could not see. Without it, a count just after a load would walk all of the load.
Progress is kept on the node and not in the cursor, so a cursor only says that nothing has been given yet, and holds on any replica.

A type that expires is still scanned, since merges drop rows from under their tombstones. So is a second label, which is a property.

## Keys as candidates

A reader in key order would have needed its own cursor and its own stable order. So keys only propose candidates, as an index does, and those are looked up in
the order of their hash. For `ORDER BY` the key, a node carries the best keys from one partition to the next, so the nth partition gives about 1/n of a page.

Behind a hop or a test at the proxy, no limit says how many keys a page needs. The scan then asks for 64, 512 and 4,096 in turn, and stops once the sort has enough rows.
A bound that differs from row to row is sent as the weakest of the batch.

## A limit that no read sees

A bare `LIMIT` on one scan had been mended with [the stable order](bugs/pages-missed-rows.md). Behind a hop it was not, since a hop may drop rows, and each
node sent 16,384 vertices. Now a stable scan's replies start at 16 rows and grow eightfold, and the proxy reads ahead only as far as the executor has
already taken. Starting at 128 rows was too much for a selective scan, which read its whole label to find them.

## Mistakes

- `StoreModelTest` found counts that were one too low, in 5 of 600 histories. A vertex that is created and deleted before a flush leaves a tombstone
  that hides nothing, and the footer's sum subtracted it.
- A new vertex whose key is yet to be set has a stand-in, which storage took for the greatest or least key. We found that by reading. Such a statement now scans.
- Our first guess at that was a tally kept by a read that had left out a pending import. That could happen too, and is prevented, but it was not the cause.

## Hot vertices, commits and long chains

Nothing was changed for these. Measured again, all were within the target of three times Neo4j's time, or 5 ms. The disk was shared, so syncs varied widely.

| | Keystone | Neo4j |
|---|---|---|
| Updates of one vertex a second, 1 client | 500, 540 | 354, 376 |
| The same, 16 clients | 631, 622 | 347, 207 |
| New edges a second, 1 client | 158, 116 | 61, 81 |
| The same, 16 clients | 4,823, 3,966 | 1,134, 905 |
| A hop after 10,000 unflushed edges were added and deleted, ms | 0.66, from 0.18 | 1.05 |
| An index on a million vertices, s | 2.3 | 2.5 |

Updates of one vertex still commit one at a time. More would need a transaction to read another's pending write, which is a change of the protocol.

