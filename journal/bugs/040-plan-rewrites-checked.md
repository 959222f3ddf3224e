# A check of the plan rewrites

Someone who did not write [the rewrites](../plan-rewrites.md) ran about 90 statements on three storage nodes, each also with `CYPHER disable=all`. For seven of them the answer was worked out
by hand as well. The graph was large enough to postpone fetches (1,400 vertices after a hop) and to search from both ends (22,200 paths, confirmed by `PROFILE`). A third of the reads ran again after a
transaction's own writes and deletes, pulled seven rows at a time, and as a user with hidden keys, labels and properties. Twelve ran as a user who may do little but traverse, and five under `asOf`.
About fifty ran after two labels' keys were released, most of them with some old keys changed, reused or removed.

## Found and fixed before any release

| What | Cause | Fix |
|---|---|---|
| `MATCH (x:Nobody) WHERE (x.id = $a.k AND x.v > 1) OR x.id = 3`, with `$a` a number, spun until its timeout. The proxy's sessions expired meanwhile | The implied list failed. `RestOfMatch` then plans the MATCH without the failed term, but the OR implied it again, and so on | Only literals, parameters and variables make a list |
| `UNWIND [7, {k: 1}] AS v MATCH (x) WHERE (x.name = 'nobody' AND x.id = v.k) OR x.id = 3` failed, where it had given rows | The list worked out `v.k` for every row | The same |
| `UNWIND [['B', 'A'], ['A']] AS l CREATE (:$(l))` let `A` identify the first vertex, where `B` had | A later row's name was made before an earlier row's list | Names are made together only up to the first list |

The price of the first fix is that `row.k` and `startNode(r).id` under an OR scan, as they did before. To seek them, a list that fails would have to fall back on the plain plan, row by row, as `EdgeIdChoice` does.
Leaving the implied lists out of `RestOfMatch` would only have ended the loop.

## Left as it is

- `(x.name AND x.id = 99) OR x.id = 98` no longer fails for a name that is a string, if neither key exists. The rows that would fail are not read, as in any lookup by key.
- A statement that fails has made the names of its whole batch. Quotas were not tried.
- An unbounded link along a chain of 1,500, after one level of 9,000 leaves, is right but slower from both ends: 2,107 against 543 ms directed, 5,537 against 436 undirected, and 359 against 279 for `*1400..1500`.
  These are single cold runs beside a build, with the new plan first. The last pair suggests that the cost is in listing each length apart.
- Not tried: searches that run short of memory, cursors of pages, and moves or faults during a late fetch.

## `SpringDataTest`

Its driver passes over the part of a plan that is for short edge ids. That leaves it as strict as it was. It only ever read `EXPLAIN`, and a seek of a short id scanned without saying so there.
Only a part of a union that starts with that one filter is passed over, and the test still demands a seek and a long id. `EdgeIdsTest` checks, on the reads themselves, that a long id takes no scan.
