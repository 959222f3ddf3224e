# Sorting gave away hidden keys, and checkpoints hidden vertices

**Found by** the check of sign-on and rights before 0.3.0, by a model. Both were written down then, and not fixed.

## The order of vertices

`ORDER BY n` went by the key, so a user who could create vertices narrowed a hidden key down by halves. All sorting shared one static order,
which knew no user. `Values.order` now takes an order of vertices, and `Environment.vertexOrder` gives the user's: by `id()`, a digest with
the cluster's secret, where the key is hidden. Sorts, `min`, `max`, APOC's lists and ties of full-text hits use it. So does `<`, which the
report had missed. It costs two digests for each comparison of such vertices.

**Still open.** A scan comes in the order of the keys' hashes, which have no secret. Sorting every scan in the proxy would close that, but
then a `LIMIT` would read a whole label, and any other scan hold one in memory, for every user who lacks `READ` on a key. That was not built.

## Checkpoints

A vertex that a second label hides today was readable at any checkpoint from before it got the label. Such a transaction now works its
rights out with today's names, and where marks can decide, `ReadFilter` also fetches the vertices' marks at the present version. A vertex or
a property shows only if it does at both. It costs those users a fetch for each chunk of rows, and nobody else anything.

**Still open.** A vertex that got its label and was then deleted has no row today, so it shows at the earlier checkpoints.

**Tests.** `HiddenKeyOrderTest`, and `HiddenDataTest.todaysLabelsHideAtACheckpoint`.
