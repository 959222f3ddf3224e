# Sorting gave away hidden keys, and checkpoints hidden vertices

**Found by** the check of sign-on and rights before 0.3.0, by a model. Both were written down then, and not fixed.

## The order of vertices

`ORDER BY n` went by the key, so a user who could create vertices narrowed a hidden key down by halves. All sorting shared one static order,
which knew no user. `Values.order` now takes an order of vertices, and `Environment.vertexOrder` gives the user's: by `id()`, a digest with
the cluster's secret, where the key is hidden. Sorts, `min`, `max`, APOC's lists and ties of full-text hits use it. So does `<`, which the
report had missed. It costs two digests for each comparison of such vertices.

A scan came in the order of the keys' hashes, which have no secret. `SortedScan` now sorts it in the proxy by `Visibility.placeInScan`, which
the five other places that imitate a scan's order use too. Shuffling whole partitions was not enough, since it tells which vertices share one.
It is costly for such a user: a `LIMIT` reads the whole label, and a read that outgrows its window scans again for each further half window.
In one run, `LIMIT 5` of 200,000 vertices took 1.1 s, against 0.15 s before.

## Checkpoints

A vertex that a second label hides today was readable at any checkpoint from before it got the label. Such a transaction now works its
rights out with today's names, and where marks can decide, `ReadFilter` also fetches the vertices' marks at the present version. A vertex or
a property shows only if it does at both. It costs those users a fetch for each chunk of rows, and nobody else anything.

A vertex that got its label and was then deleted has no row today. So [its last labels are recorded](030-c6-last-labels.md) (K13). Hiding all deleted
vertices would have given wrong answers.

## Merges

`mergeNodes` refused a vertex that had hidden properties or edges, before it checked any right to write. For properties it now goes by the
rights alone, so it refuses more. Hidden edges stay on a vertex that stays. For one that goes, the right to delete it is checked first, and then
the merge tells what `DETACH DELETE` does. That much remains: the other choices are to delete what the user may not, or to refuse every limited
user every delete.

**Tests.** `HiddenKeyOrderTest`, `HiddenDataTest`, and the generated checkpoints and feeds of `LimitedUserTest`.
