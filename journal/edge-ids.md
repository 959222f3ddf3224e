# Finding an edge by its id

**This is a design. Nothing in it is built, and nothing was run for it.** A figure is either *measured*, earlier and where the link says, or an
*estimate*, by arithmetic from those. What it says of the code comes from reading it.

## The problem

A model tried release 0.3.1 with Spring Data Neo4j 8.2, on a very busy machine. With 5 million edges, `findById` of an entity with one edge took 16 s, and
loading, changing and saving one took 19 to 24 s. Neo4j, with 3 million edges, took 60 and 90 ms. `MATCH ()-[r]->() WHERE elementId(r) = $id` shows it alone.

The library first walks an entity's edges for their ids. It then loads them with `OPTIONAL MATCH ()-[r]-() WHERE elementId(r) IN $ids`, which has no type, label or
direction. When it saves, it deletes those of a vertex's edges whose ids are *not* in a list that it holds. (The first is from the source of an earlier
version, and the second from the bytecode of 8.2. No statement was captured.) `SpringDataTest` has a handful of edges, so a scan passes it.

The aim is a lookup that asks one partition. Ids that users have stored must keep working, and the main job must not pay.

## Today's ids

| Where | A vertex | An edge |
|---|---|---|
| Stored | Its label and key, whose hash picks the partition | One number, in both halves |
| `id()`, and Bolt's integer fields | [The label and key, or a keyed hash](vertex-ids.md) | That number |
| `elementId()`, the string fields of Bolt 5 and HTTP, and the change feed | `v:1:7` or `s:1:text`. If the key is hidden, `o:` and that text, encrypted | `e:52`, for every user |

A relationship in Bolt has its own id and both its ends', as integers and from Bolt 5 as strings too. One in a path has only its own.

An edge's number comes from [a block of 65,536](ids-and-fences.md) that a proxy's loop has leased, or from an import's range. It says nothing of the place. Storage
is ordered by vertex, so the number can be found only by looking at every list. The plan is worse than that. `StartPlanner` has lookups by id only for vertices, and
`ScanPlanner` scans edges only of one named type. So every vertex is expanded, and the proxy builds a string for each edge and compares it.

Three things are already there:

- An edge's type and start never change. `mergeNodes` gives the edges that it moves [new ids](bugs/030-a3-merge-nodes-lost-data.md).
- Storage nodes can filter by `Filter.EDGE_ID`, and a long list skips its groups by it. `ClaimRows` finds edges that way, given their starts.
- `EdgesByEntry` turns a scan of edges into an expansion of known starts.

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

## The choice

B, with two smaller parts for the edges that exist already. No edge's id ever changes, equality stays that of strings, and no write or segment changes.

**The form.** The catalog gets one number, `firstLocatedEdge`. An edge below it keeps `e:52` for good. Any other is `e:52:3:<start>`, with its type's token and its start
as `ElementIds.opaque` encodes it. `id(r)` stays. Each edge has one spelling, and the statement's own test stays in the plan, so any other spelling matches nothing.

**The lookup** decodes the ids, and expands their starts with a filter on the numbers, in one round. That should cost what a hop costs: 0.4 to 0.9 µs on the node for a
short list (measured, warm). A supernode's list is read for one group of 131,072 edges in each segment whose range has the id, since a group is in order of time. That
is an estimated 2 MB and a few milliseconds if warm. Adding the far end to the id would narrow it to a chunk, but would double every id for a rare case.

**Short ids and `id(r)`** still scan, but on the storage nodes, with the filter pushed down and one scan for each type. A footer's bounds then rule out whole segments, and
[an import](import.md) gives each partition its own range of ids. For 5 million edges the estimate is milliseconds if they were imported, and 0.1 to 2 s of CPU if they were written
live, by the lengths of the lists. This still grows with the graph. If users need more, C can be added as an index that they create.

**Within one transaction**, a short id that `elementId()` has produced is remembered with its type and start. So Spring's second statement needs no scan on an upgraded cluster either. This
is F where it is predictable. An entry cannot go stale. It takes an estimated 50 bytes, and all are dropped before the transaction would pass its memory limit. An auto-commit
statement keeps none. It rests on the library's statements sharing a transaction, which step 1 must confirm.

### What it costs

| | Estimate |
|---|---|
| Writes, and traversals that return no edge and call no `elementId(r)` | Nothing |
| A returned edge's id | 35 to 50 characters in place of about 10, and more for a long string key |
| Encrypting | 0.3 to 1 µs for each start, with one cipher kept for the statement. `opaque` now makes a new one for each call, which must end. Outgoing edges of one vertex share the result |
| A change of behaviour | `elementId(r)` fails while a new start has no key yet, as returning `r` does today. A client that parses the number out of the string must call `id(r)` |

## Limited users and hidden keys

The start is encrypted for *every* user. Spelling it out where the key shows would be cheaper, but an edge's id would then differ between users, and change with privileges,
which it does not today. The length tells a key's length in steps of 8 bytes, as the start's own hidden id does.

An id grants nothing. The lookup goes through the user's view, and must test the start as well as the edge and its end, since the start no longer comes from a filtered scan. A hidden
edge, a deleted one and a malformed id all give no row and no error. The secret is the catalog's `idSecret`, which can then never be replaced.

## Upgrades, imports and restores

| Event | The rule |
|---|---|
| A new cluster | The number is 1 |
| An upgrade | It needs a new format level. The entry that raises the level sets the number to the directory's next id. Until then all ids are short, so both builds agree, and a roll-back is safe |
| Blocks leased before that | They give short ids, which is right but slow. A loop drops its blocks when it hears of the number |
| A transaction that spans it | Its snapshot lacks the number, but it may draw an id above it. So ids go by the proxy's newest catalog, and a block is not used before the proxy has seen the entry that leased it |
| The feed, and checkpoints | Older edges are all below the number, so a cursor gives the events that it always gave |
| An import | Its lease is above the number, and nothing else changes. An export and import gives new ids, as today |
| A restore | It adopts the number with the secret and the tokens. An id names no partition, so a restore into more partitions keeps it |
| A restore of a graph that has no number | **The new cluster's 1 must not stay**, or every restored edge would change its id. It becomes the id from which the restore resumes |
| A rebuild | The number must survive one that goes back to before the upgrade. This code was not read |

Letting keys change, if that is built, must either keep a vertex's identity or give its edges new ids.

## Steps and tests

Each step can land alone. Only the last two need the new level.

| Step | Tests |
|---|---|
| 1. Give `SpringDataTest` a cyclic entity, and edges with properties under both kinds of id. Record its statements and transactions | Rows read by each operation do not grow with unrelated edges. This fails at first |
| 2. Start a `MATCH` from a link with `id(r)` or `elementId(r)` under `=` or `IN`, of any types and either direction, by the pushed scan. A batch of rows shares one. Check that footers bound the ids | `DifferentialTest` and `CYPHER disable=all` agree on undirected links, self-loops, repeated and null ids, floats, `UNWIND`, `OPTIONAL MATCH`, own writes and expired edges. On imported edges, only one partition's blocks are read |
| 3. Expand known starts in place of that scan, sharing `EdgesByEntry`'s code, and remember short ids in the transaction | Step 1 passes. Answers are the same after the memory is dropped, and after a replay |
| 4. Give an edge's element id one owner, for `Functions`, `ResultWriter` and the feed's `Subjects`, which each call `ElementIds.ofEdge` now | Bolt, HTTP, paths, the function, and the feed's events and selectors agree on one edge |
| 5. Add the number to the catalog, the upgrade and restores | Ids from each stored cluster are equal before and after an upgrade, a roll-back, each kind of restore and a rebuild. The simulator requires one string for each edge, through upgrades and faults. Broken rules: a restore keeps 1, and a transaction goes by its snapshot's catalog |
| 6. Write and decode the long form | One request for a lookup among 24 simulated nodes. `LimitedUserTest` with ids of hidden edges and ends, and with parts of two ids joined. Truncated ids. `verify`'s copy of the feed across an upgrade |

Then measure `churn`, and a statement that returns a million edges, before and after step 6, and Spring's two calls beside Neo4j. If returning edges slows by more than noise, the
cipher is the first suspect.
