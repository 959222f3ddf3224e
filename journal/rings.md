# Rings in time order

A ring of six transfers in time order was quick when unrolled, and timed out as `(a) (()-[ts]->()){6} (a) WHERE all(...)`. The unrolled form
has three advantages, and the repeated one needed each:

| The unrolled form | The repeated form now |
|---|---|
| Drops a path at its first late edge | Conditions on neighbours were taken into the repetition only for `-[r*]->`. They now are for parenthesised patterns too, over any of their variables. `allReduce` carries its total along the path |
| Has storage nodes filter by the earlier edge's time | The step of an `allReduce` is put into its test, and any comparison of the edge's property that falls out is pushed down. The whole test still runs |
| Reads its last hop from the bound end | The repetition that reaches the upper bound has its own plan, with that end bound |

`PROFILE` on 2,000 vertices with 20 edges each (the `ring` cases of `bench/peers/features.js`) shows the same reading for all three forms:
20,492 edges in 13 reads, and 51 rings. Listing every path would take about 20^6. Their times were not compared.

Unrolling in the planner was rejected: it needs a plan for each length, and cannot serve `+`.

`ACYCLIC` is a predicate on the path's vertices, so selectors and patterns of several links need nothing new. A repeated link takes it over as
one more running total, the list of vertices visited.

An `allReduce` is still tested on whole paths if the search starts at the pattern's right end, since it folds from the left, and under a
selector, where a growing total would make the states of the search unbounded.
