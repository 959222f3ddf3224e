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

## Measured

The large graph has a million `Item`s with an index on `grp`, each with an edge to hub 0, 200,000 `Spot`s with a million `LINK`s and indexes on `zone` and `grp`,
100,000 `User`s with string keys, 1,000 `Tag`s and 10,000 `TIE`s. The small one has a hundredth of the items, spots, links and users. Keystone had three storage nodes and
1,024 partitions, and Neo4j was Community 2026.08.1. All three servers ran at once, just after loading, and one JavaScript client gave each statement to them in turn.

Medians are in ms, of about half a second each. **The machine had a load of 100 to 160 on 32 cores**, so all times are several times too high, and ratios under 2 are noise.
Neo4j was barely warm in the first rows. At a load of about 45, an earlier build gave 1.5 ms for the counts, 3.1 for the hub, 4.4 for a page by key, 6.0 for one by
string key, 2.7 for a range and 1.8 for the small label. Neo4j, alone at another time, gave 0.9 to 2.1 for those.

| Statement | Large: before | After | Neo4j | Small: before | After | Neo4j |
|---|---|---|---|---|---|---|
| `MATCH (n:Item {id: $lo}) RETURN n.name` | 2.2 | 2.5 | 7.9 | 5.9 | 4.9 | 34 |
| `MATCH ()-[r:LINK]->() RETURN count(r)` | 553 | 7.8 | 8.7 | 8.2 | 3.3 | 15 |
| `MATCH (n:Item) RETURN count(n)` | 170 | 9.4 | 18 | 8.0 | 2.4 | 9.2 |
| `MATCH (n) RETURN count(n)` | 98 | 8.9 | 13 | 9.2 | 2.1 | 4.5 |
| `MATCH ()-[r]->() RETURN count(r)` | 3002 | 7.4 | 11 | 24 | 2.1 | 3.2 |
| `MATCH (:Item)-[r:HIT]->() RETURN count(r)` | 785 | 3.7 | 4.9 | 14 | 1.7 | 4.1 |
| `MATCH ()-[r:LINK]->(:Spot) RETURN count(*)` | 335 | 4.7 | 9.3 | 6.0 | 2.1 | 3.0 |
| `MATCH (:Hub {id: 0})<-[:HIT]-(n:Item {grp: $g}) RETURN n.id` | 553 | 17 | 8.4 | 14 | 10.0 | 14 |
| `MATCH (:Hub {id: 0})<-[:HIT]-(n:Item {grp: $g}) RETURN n.id LIMIT 5` | 233 | 17 | 6.0 | 14 | 7.9 | 5.1 |
| `MATCH (:Hub {id: 0})<-[:HIT]-(n:Item) WHERE n.id IN [$lo, $g] RETURN n.name` | 192 | 4.8 | 6.9 | 3.6 | 3.1 | 3.0 |
| `MATCH (:Hub {id: 0})<-[:HIT]-(n:Item) WHERE $lo <= n.id < $lo + 10 RETURN n.name` | 82 | 8.7 | 6.2 | 3.7 | 6.7 | 8.4 |
| `MATCH (:Hub {id: 2})<-[:HIT]-(n:Item {grp: $g}) RETURN n.id` | 2.3 | 2.7 | 5.2 | 2.9 | 2.2 | 3.7 |
| `MATCH (:Spot {id: $a})-[:LINK]->(n:Spot {zone: 'z1'}) RETURN n.id` | 2.0 | 1.8 | 6.8 | 1.1 | 1.1 | 4.7 |
| `MATCH (n:Item) WHERE n.id > $lo RETURN n.id ORDER BY n.id LIMIT 100` | 186 | 8.8 | 10 | 19 | 11 | 14 |
| `MATCH (n:Item) WHERE $lo <= n.id < $lo + 100 RETURN n.name` | 114 | 4.8 | 6.6 | 9.1 | 3.3 | 6.5 |
| `MATCH (n:Item) WHERE n.id < $lo RETURN n ORDER BY n.id DESC LIMIT 20` | 187 | 14 | 15 | 12 | 5.2 | 8.0 |
| `MATCH (n:User) WHERE n.id > $t RETURN n.id, n.age ORDER BY n.id LIMIT 100` | 71 | 11 | 7.0 | 6.9 | 5.3 | 6.6 |
| `MATCH (n:User) WHERE n.id STARTS WITH $t RETURN n.age` | 40 | 4.1 | 3.3 | 3.0 | 2.0 | 4.0 |
| `MATCH (n:Item) RETURN max(n.id)` | 166 | 6.2 | 3.7 | 7.4 | 2.8 | 3.4 |
| `MATCH (n:Tag) RETURN count(n)` | 27 | 3.0 | 2.9 | 2.3 | 1.9 | 2.5 |
| `MATCH (n:Tag) RETURN n.score, count(*)` | 31 | 4.5 | 5.4 | 3.7 | 6.3 | 27 |
| `MATCH (n:Hub) RETURN n` | 5.2 | 4.2 | 6.1 | 2.9 | 2.2 | 5.3 |
| `MATCH (n:Item) RETURN n LIMIT 25` | 7.8 | 4.3 | 6.4 | 6.0 | 2.9 | 4.6 |
| `MATCH (n) RETURN n LIMIT 25` | 3.5 | 6.4 | 5.2 | 4.2 | 3.0 | 5.1 |
| `MATCH p = ()-[:LINK]->() RETURN p LIMIT 25` | 9.2 | 12 | 10 | 6.9 | 5.7 | 6.3 |
| `MATCH p = ()-[:TIE]->() RETURN p LIMIT 25` | 7.4 | 6.1 | 5.4 | 5.8 | 3.7 | 11 |
| `MATCH p = ()-->() RETURN p LIMIT 25` | 26 | 6.4 | 4.2 | 8.7 | 4.0 | 3.9 |
| `MATCH (:Hub {id: 0})<-[:HIT]-(n) RETURN n LIMIT 25` | 1.8 | 1.9 | 3.3 | 2.0 | 2.9 | 7.9 |
| `MATCH (n:Item {grp: $g}) RETURN n.id` | 2.4 | 2.5 | 2.8 | 4.4 | 2.5 | 3.7 |
| `MATCH (n:Item) WHERE $g <= n.grp < $g + 100 RETURN sum(n.score)` | 6.7 | 6.4 | 4.1 | 7.8 | 9.2 | 7.8 |
| `MATCH (a:Spot)-[:LINK]->(b:Spot {zone: 'z1'}) WHERE a.score IN range(0,500) RETURN a.id, b.id LIMIT 10` | 169 | 5.9 | 2.5 | 17 | 22 | 8.3 |
| `MATCH (a:Spot {score: 7})-[:LINK]->(b:Spot {zone: 'z1'}) RETURN a.id, b.id LIMIT 10` | 139 | 16 | 18 | 6.5 | 9.1 | 7.8 |
| `MATCH (a:Spot {score: 7})-[:LINK]->()-[:LINK]->(b:Spot {zone: 'z1'}) RETURN a.id, b.id LIMIT 10` | 793 | 19 | 27 | 10 | 9.8 | 11 |
| `MATCH (a:Spot {score: 7})-[:LINK]->(b:Spot {grp: 77}) RETURN a.id, b.id LIMIT 10` | 3.2 | 2.8 | 2.6 | 2.4 | 2.3 | 3.7 |
| `MATCH (a:Spot {score: 7})-[:LINK*2..4]->(b:Spot {grp: 77}) RETURN a.id, b.id LIMIT 10` | 191 | 77 | 18 | 11 | 14 | 31 |
| `MATCH (a:Spot {score: 7})-[:LINK*1..3]->(b:Spot {zone: 'z1'}) RETURN a.id, b.id LIMIT 10` | 4285 | 21 | 3.2 | 34 | 12 | 12 |
| `MATCH (a:Spot)-[:LINK]->(b) RETURN a, b LIMIT 25` | 20 | 2.7 | 3.9 | 9.0 | 3.3 | 8.1 |
| `MATCH (:Hub {id: 0})<-[:HIT]-(n:Item {grp: $g}) RETURN count(*)` | 586 | 5.3 | 3.8 | | | |
| `MATCH (n:Item) RETURN n.name ORDER BY n.id SKIP 1000 LIMIT 100` | 856 | 40 | 366 | | | |
| `MATCH (n:Item) WHERE n.id > $lo WITH n ORDER BY n.id LIMIT 100 RETURN n {.id, .name}` | 742 | 12 | 5.3 | | | |
| `MATCH (n:Item) WHERE n.id > $lo AND n.cat = 5 RETURN n.id AS id ORDER BY id LIMIT 20` | 89 | 17 | 3.8 | | | |
| `MATCH (a:Spot)-[:LINK]->(b) WHERE a.id > $a RETURN a.id, b.id ORDER BY a.id LIMIT 100` | 459 | 567 | 4.2 | | | |
| `UNWIND [$lo] AS lo MATCH (n:Item) WHERE lo <= n.id < lo + 100 RETURN n.name` | 398 | 389 | 5.9 | | | |
| `MATCH ()-[r:TIE]->() RETURN sum(r.n)` | 25 | 26 | 9.3 | | | |
| `MATCH (n:Item) RETURN count(n.id)` | 122 | 179 | 299 | | | |

The page by key behind a hop and the range from an `UNWIND` were mended after this run. Timed alone, they then took 19 and 6.7 ms, where a lookup by key took 3.8.

Still over three times Neo4j's are pages through [an index and a long link](shortlists.md#what-is-left), and a page by key with a selective test of another property.
The page behind a hop may be too. A rare type's edges still take a scan of the records around them.

The counts by footers were [too high after a restore](bugs/count-too-high-after-a-restore.md) at first.
