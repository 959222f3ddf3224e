# Finding an edge by its id

Design B below is built. The other designs were only estimated.

## The problem

A model tried release 0.3.1 with Spring Data Neo4j 8.2, on a very busy machine. With 5 million edges, `findById` of an entity with one edge took 16 s, and
loading, changing and saving one took 19 to 24 s. Neo4j, with 3 million edges, took 60 and 90 ms. `MATCH ()-[r]->() WHERE elementId(r) = $id` shows it alone.

The library first walks an entity's edges for their ids. It then loads them with `OPTIONAL MATCH ()-[r]-() WHERE elementId(r) IN $ids`, which has no type, label or
direction. When it saves, it deletes those of a vertex's edges whose ids are *not* in a list that it holds. `SpringDataTest` had a handful of edges, so a scan passed it.

The aim is a lookup that asks one partition. Ids that users have stored must keep working, and the main job must not pay.

An edge's id was `e:52`: a number from [a leased block](ids-and-fences.md), which says nothing of the place. Storage is ordered by vertex, so it can be found only by
looking at every list. The plan was worse than that. It expanded every vertex, and the proxy built a string for each edge and compared it.

## The designs

All costs in this table are estimates. An edge takes 27.4 bytes today, and [5.2 µs of flushes and merges](segment-format.md), both measured.

| | A lookup asks | The main job | Storage | Old ids | `id(r)` |
|---|---|---|---|---|---|
| A. Every `elementId` names the start | One partition | Only where edges are returned | None | **They change** | A scan |
| **B. Only new edges' do** | One partition | The same | One number in the catalog | Unchanged, and a scan | A scan |
| C. An index by id for each segment | Every partition | 3 to 6 µs more for each edge | 4 to 10 bytes an edge | Unchanged, and indexed | Indexed |
| D. The number names the partition, with C inside it | One partition | As C | 3 to 10 bytes an edge | Unchanged, and as C | Indexed |
| E. A hidden vertex for each edge | Two partitions, in turn | A third participant in each write | About 45 bytes an edge | Unchanged, after a build | A lookup |
| F. Proxies remember the ids that they gave out | One, or all | Memory in proxies | None | Unchanged, and a scan | By luck |

**A** is the obvious one, and can lose data. The planner could accept `e:52` in `=` and `IN`, but an id is a string, and goes everywhere. With stored ids,
`WITH r, elementId(r) AS i WHERE NOT i IN $keep DELETE r` would delete every edge. A copy that follows the feed would hold an edge under one id, and be told of its
delete under another. No rewriting of plans reaches a comparison that the client makes.

**C** changes no id, and is the only one that serves old edges and `id(r)` with what exists. But everyone pays for it. An [index's build](indexes.md) measured 0.4 to
0.7 µs an entry, and flushes and merges write an edge about nine times. The least size is about 16 bits for the id among 16,384 partitions and 18 for the block. The
greatest is a guess at today's index files. A live edge may be in any partition, so a lookup needs every filter in memory: 9 TB for 3 trillion edges at 24 bits each.
[Locators](locators.md) would spare the messages, but would list every new edge through the directory.

**D** puts 14 bits of the start's hash into the number. That tells a limited user 14 bits about a hidden key. It also divides the [line from which a restore resumes](backup.md#ids-after-a-restore)
into 1,024 ids a second for each partition, which one busy vertex outruns. And it still needs an index within 5.9 GB.

**E** is how [unique constraints](unique-constraints.md) work, whose entries measured 45 bytes. It more than doubles the graph, and expiry would have to delete entries one by one.

**F** would pass a test that looks up the edge which it has just made. After a restart, or through another proxy, it scans.

## What was built

No edge's id ever changes, equality stays that of strings, and no write or segment changes. Rule W31.

**The form** (`EdgeIds`). The catalog has one number, `firstLocatedEdge`. An edge below it keeps `e:52` for good. Any other is `e:52:3:<start>`, with its type's token and its
start sealed with the catalog's secret. `id(r)` stays. The start is sealed for *every* user, or an edge's id would differ between users and change with privileges. Its length tells
a key's length in steps of 8 bytes, as the start's own hidden id does.

**The lookup** (`EdgeSeekStep`, `EdgeLookup`) takes a batch's ids, and expands their starts with a filter on the numbers, in one round. The statement's own test stays in the plan, so
another spelling matches nothing. The read goes through the user's view like any hop, so an id grants nothing.

**Short ids and `id(r)`** still scan, but on the storage nodes, with the filter pushed down. That grows with the graph. If users need more, C can be added as an index.

**Within one transaction**, a short id that has been spelt is remembered with its place (`SeenEdges`), in at most a 64th of the transaction's memory. So Spring's second statement
needs no scan on an upgraded cluster either.

### Where it left the design

| The design | What was built, and why |
|---|---|
| The entry that raises the level sets the number. A new cluster has 1, and a restore of a graph without one must correct that | The first *lease* at level 3 sets it, to that block's first id. A restore needs a cluster that has leased nothing, and copies the backup's number or its absence. One rule replaces three |
| Start from the edge whenever its id is tested | Only if nothing else narrows the start, or the id is a long one. A short id would turn a scan of one label into a scan of all edges. [The check](bugs/040-edge-ids-checked.md) says how a row chooses |
| An auto-commit statement remembers no short ids | It does, since that needs no special case |

A wrong guess: that a variable follows every edge that `mergeNodes` moves. It follows only the first vertex's. The others' stay deleted, under their old ids.

## Measured

A local cluster of three nodes and 64 partitions on eight cores, with one client over Bolt. The earlier build wrote 500,000 edges, each from a vertex of its own. This build
then opened that cluster and wrote 500,000 more, so its scans cover twice the edges. One run, with medians of five calls, or of 21 for this build's `elementId`.

| | Before | After, a short id | After, a long id |
|---|---|---|---|
| `WHERE elementId(r) = $id` | 845 ms | 169 ms, from 38 to 387 | 4.7 ms, from 3.5 to 8.5 |
| `WHERE id(r) = $id` | 594 ms | 49 ms | 46 ms |
| `elementId(r)` of 500,000 edges | 193 ms | 353 ms | 626 ms |

The short id's calls came first after the restart and the load, which probably explains their spread: they make the same reads as `id(r)`. Spelling costs 0.9 µs more for a long id, with
a new start each time, and 0.3 µs more for a short one, which is remembered. Neither was profiled. A statement that spells no edge's id does none of this, so `churn` was not measured.
Nor were a supernode's edges, or Spring's calls beside Neo4j's.

## Upgrades, imports and restores

| Event | What happens |
|---|---|
| A rolling upgrade | Until `admin finalize` all ids are short, so both builds agree, and a roll-back is safe. The catalog's new format is written only once it has the number |
| Blocks leased before that | A loop gives them up when it hears of the level |
| A transaction that spans the first lease | Its snapshot lacks the number, but it draws an id above it. So ids go by the proxy's newest catalog |
| The feed, and checkpoints | Older edges are all below the number, so a cursor gives the events that it always gave |
| An import | Its lease is like any other. An export and import gives new ids, as before |
| A restore | It adopts the number with the secret and the tokens. An id names no partition, so a restore into more partitions keeps it |
| A rebuild | The catalog does not go back, so the number stays |
| Bolt 4.4, Bolt 5 and HTTP | Integer ids are unchanged. All strings come from `Execution.elementIdOf` |

`elementId(r)` now fails while a new start has no key yet, as returning `r` always did. A client that parses the number out of the string must call `id(r)`.
Letting a vertex's identity change must give its outgoing edges new numbers.

## Tests

`EdgeIdsTest` compares seeks with `CYPHER disable=all` on both forms, and tries other spellings. `EdgeByIdTest` counts requests in a simulated cluster, across an upgrade and for limited
users. The simulator's check of the feed spells every id by the last catalog. `DifferentialTest` has `RandomEdgeIds`. Its first run showed that
Neo4j gives a row for each *occurrence* of an id in an `IN` list. Keystone gives one, as a filter does, so those lists are left to `EdgeIdsTest`. `SpringDataTest` explains each statement that the library sends for
a cyclic entity with edges' properties, and finds no scan. `BackupTest` looks an id up after a restore.
