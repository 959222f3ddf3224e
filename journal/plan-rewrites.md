# Rewrites that need no statistics

A model ran LDBC's queries on release 0.3.1 and on Neo4j. The interactive reads took 1.9 times Neo4j's CPU, and one timed out. It reduced the slowest to small cases, each with a
*control* that asks nearly the same and avoids the cause. This entry has the causes that can be fixed without knowing the data.

The cases use 1,000 clients with 12,000 links among them, and 60,000 slips of two keyed labels, each with a memo of 330 characters. Times are medians in ms, for one client on a local cluster of three nodes and 16
partitions, on eight cores. *Off* is the same build with the rewrite disabled, in turns with *on* for 4.5 s. Neo4j and LDBC's queries were not run again. No rewrite applies to the main job: `EXPLAIN` of its
13 statements is the same before and after.

## Properties after the top rows

One fetch serves all uses of a vertex, so the fetch for `ORDER BY s.at` also brought `s.memo`, for every row.

| Option | Why not, or why |
|---|---|
| Always fetch the rest after the limit | One more round for each small query, which most are. Not built |
| **Let the first fetch decide for each batch** (`LateRead`) | Chosen. With up to 256 vertices, or twice the limit, it brings the rest along, and the second fetch has nothing to do |

| The newest 20 of | Off | On | Control |
|---|---|---|---|
| The slips of all clients within two links | 26.6 | 18.0 | 17.7 |
| One client's 60 slips | 0.7 | 0.7 | |

The 256 is an estimate, and was not tuned. Subqueries are left out, since a limit for each outer row may drop nothing. So are scans, and the properties of edges. `CYPHER disable=late_properties` turns it off.

## A second label

With one identifying label, a test of a second one was already a test of a property, its mark. With several, as in `Post:Message` and `Comment:Message`, it loaded whole rows, beside the fetch of properties.
Now each carrier's mark is a column of that fetch (`MarkedLabels`), up to 16 of them. If there is no fetch yet, vertices that cannot have a mark are dropped by their ids first, so it reads no vertex that the old test did not.
It brings whole rows if the vertex is returned, as the old test did.

A filter and a second label took 55.9 before, beside a control of 13.8. They now take 13.4, beside 9.9. Those are runs of two builds, not in turns. On three busy cores it was 109.5 beside 27.3, and then 33.4 beside 27.8.
`CYPHER disable=traced_properties` turns it off.

## Keys under an OR

`(x.id = $a AND y.id = $b) OR (x.id = $b AND y.id = $a)` scanned a label. A union of one plan for each side would need its duplicates removed, and multiplies with each OR. So `ImpliedLists` only *adds*
`x.id IN [$a, $b]` and the same for `y`, which the planner already knows what to do with. It went from 25.2 to 1.0, and the control takes 1.5.

The lists work out their values for every row, and decide which rows reach the OR. So nothing else in the OR may be able to fail. A value is a literal, a parameter or a variable. At first it could be `row.k` or `startNode(r).id` too, which [made some statements spin](bugs/040-plan-rewrites-checked.md). `properties-in-implied-lists.patch` has that part.
`a.id = 1 OR b.id = 2` implies no list, and still scans. `CYPHER disable=implied_lists` turns it off.

## A repeated link from both ends

`(user)-[:PAID*1..3]-(shop)` went on from all 600,000 edges of a large shop beside the user. Path selectors already read from both ends, and list the paths of each length in memory, so `TwoEndedPaths` reuses that.

| Option | Why not, or why |
|---|---|
| Always from both ends | The target is often the hub. A search of three small hops would first read thousands of its edges. Not built |
| Go on from where the first search stopped | It goes deep first, so no level is whole. Not built |
| **From one end until a level passes 8,192 paths, then again from both** | Chosen. A narrow search reads just what it did. The few paths that it finds are held until it is sure to finish |

| Between two keys | Off | On | |
|---|---|---|---|
| `*1..3` past the large shop | 710 | 12.4 | Three written hops take 5.3 |
| Clients, `*1..2` | 0.6 | 0.6 | Stays with one end |
| Clients, `*1..3` | 1.9 | **2.6** | Just past the bound, so the first search is wasted |
| Clients, `*1..4` | 18.0 | 4.7 | |
| 300 clients to one, `*1..2` | 17.1 | **21.9** | Their searches shared their reads from one end |

So a band just past the bound loses up to 40%. A higher bound would only move it. If the two-ended search holds too much, or a test fails on an edge that it reads, each row goes back to one end.
`CYPHER disable=meeting_searches` turns it off.

## Many new labels and types

[Dynamic names](dynamic-labels.md) were thought to slow down with their number. Only *new* ones did. Each took a round to the directory, and outdated the other names' plans. A batch's are now made together.

| 10,000 rows, single runs of two builds | Before | After |
|---|---|---|
| 10 new types | 101 | 91 |
| 500 new types | 1,727 | 131 |
| 500 new labels | 1,270 | 136 |
| 500 types that exist | 64 | 123, beside 79 for 10 |

The last row's runs differ in warmth and in the size of the catalog, and nothing was changed for it. From the first list of labels on, names are still made one list at a time, as in `SET n:$(x)`, which was not measured.
`CYPHER disable=batched_writes` turns it off.

## Tried and left

**Returning whole vertices.** A million with six properties took 7 to 8 s, and two of their properties 1.6 s. The JavaScript client used 5.5 to 6.4 s of CPU for that, the proxy 3.7 to 4.8, and the nodes about 1. The guess was that rows
were fetched twice, and they are not. The proxy's profile is flat: 30% writing the reply, 13% looking rows up in a map, 10% hashing ids of a label past the first 1,024, and 8% building maps. Nothing was changed. The two CPU times
add up to little more than the whole, which suggests that client and proxy mostly take turns, a thousand rows at a time. Working ahead of the client is what to try next.

**Wider groups of searches.** Distinct ends of `*0..` from 30,000 starts are found 256 starts at a time. [Widening the groups while they stay small](wider-groups-of-searches.patch) cut a test's rounds from 18 to under 6, but the
time stayed: 94.8 before and 99.5 after, on three busy cores, beside a control of 61. The cost there is the objects of each search. It may pay where a round is slow, which was not measured.

**Not tried:** ordering links by counts, joining branches by hash, taking a repeated link first, and choosing between two indexes. They need statistics.

## Tests

`PlanRewritesTest`, `TwoEndedPathsTest` and `DynamicNamesTest` compare with the rewrite disabled, and count rounds and reads. `RandomRewrites` mixes the first four with writes, against Neo4j and `CYPHER disable=all`.
`LimitedUserTest` has their forms too, but its graph is too small to postpone a fetch or to start from both ends.
So the differential test, part of that one, and the planner's unit tests, were run once more with those bounds at zero, for one seed. No answer differed.
