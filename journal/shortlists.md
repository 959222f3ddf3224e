# Choosing a start as the query runs

## The problem

The planner has no statistics, and each of its fixed rules had a bad case.

| Rule | Bad case | Time |
|---|---|---|
| A key beats an index | `(:Hub {id: 0})<-[:HIT]-(n:Item {grp: $g})` read a million edges for 10 rows | 243 ms |
| Before a `LIMIT`, take the index and sort into [the plain order](bugs/pages-missed-rows.md#an-index-that-moves-the-start) | An index that finds a seventh of its label | 42 to 1,579 ms |
| Ignore the index if the paths may be too many to list | `*2..` to a rare vertex | Not timed |

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| Statistics | The degree of one vertex and the frequency of one parameter decide, and averages know neither |
| Count the degree first | A round more for every traversal |
| Two whole plans, and start again with the other | Not possible once a row or a write has left, and each subquery doubles the plans |
| Two pipelines for one `MATCH` | Later clauses add properties to the reads that bind their variables, and would have to add them to both |
| **Keep one route, and narrow its reads by a shortlist** | Rows and their order cannot change, since every test stays where it was |

A shortlist is a subquery for one node's distinct vertices, planned from the rest of the pattern. It may find too many, so edges may repeat in it and long paths may be
shorter, which makes it a breadth-first search. It runs as a trial, which is given up when `Work` has counted its budget of rows.

- **A hop** tries one once a read has given 2,048 edges, with half of what it has read as the budget. On success it asks again for only the edges to those vertices, which
  a long list finds by their hashes. Smaller hops pay nothing.
- **The scan at the start of a page** takes turns with one. Both go by hash, so the shortlist takes over after the last vertex given.

## What went wrong on the way

Times are from a busy machine, so only large differences count.

| First design | What showed | Now |
|---|---|---|
| The scan had no filters, so that all of its work could be counted at the proxy | 30 ms for a start that one vertex in 1,000 passes | Nodes filter, and a reply that ends with next to nothing counts as 2,048 rows. That also ends a trial whose index turns into a scan |
| Turns and slices grew by a fixed factor | 214 ms for `*2..4`, against 75 before. One slice of starts did more than several turns | A turn is as long as all before it, and slices grow only while they fit |
| Only one long list set a trial off | By reasoning: 500 cities of 900 people each would all be read, where the index had been used before | Any read of that size does |
| A hop's shortlist ran for each row of the batch | A test: 8,192 rows times 4 vertices used up the budget | Once for each run of equal arguments |

## What is left

- A page must keep the order that it has without the index, and Neo4j's need not. If both ends are wide, we scan until the page is full, or find every start that
  has a match, where Neo4j stops at the first ten from either side.
- A link that repeats is not narrowed, only the start before it. So `(hub)<-[*1..2]-(n {grp: $g})` still reads the hub's list.
- Where the plain route starts with a scan of edges, the index is still taken and all matches are sorted.

[The table](counts-and-keys.md#measured) has the times. `IndexedPagesTest` compares random pages with and without indexes, and 6,000 agreed.
