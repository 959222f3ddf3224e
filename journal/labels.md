# Several labels on a vertex

## The problem

A vertex's id is its label and key. The id picks the partition, and every edge half stores the id of its far end, which is why `(b:Account)`
costs a hop nothing. Fraud models want `:Client:Mule`, and mark a suspect with `SET n:Mule`. The TCK had 51 scenarios refused for it: 29 that change a
label and 22 with several. The condition was that a hop to a label which is never a second one costs what it did.

## Options

None of the rejected ones was built. They fail on counts that need no measurement.

| Option | Why not |
|---|---|
| The set of labels in the id, or in each edge half | `SET n:Mule` on a vertex with 50 million edges rewrites 50 million halves, and in the id it moves the vertex |
| One hidden list property | The planner cannot tell which hops must read it, so every label test is a fetch. Storage nodes have no test for "the list holds", and an index could not lead with it |
| One hidden flag for each label, and a list in the catalog of who carries it | Works, but needs a new catalog format and command, and the flag and the list can disagree |
| **One hidden flag for each pair of identifying label and second label** | Chosen |

A property's name gets its token before any row uses it, and tokens are in the catalog at every version. So with a name for each pair, the list of
names *is* the list of who may carry what, and it cannot be wrong. No stored format changed, and storage nodes know nothing of labels: flags are
filtered, indexed, flushed and backed up as any property is.

## What followed from it

- **Removing the identifying label.** The first plan was to refuse it always. The TCK does `CREATE (:L)` and then `REMOVE n:L`, so that
  would have left scenarios failing. The pair (L, L) now means "has lost L", which makes a label `(id's label = L) XOR flag`. A label pays for
  this only once some vertex has lost it. A label with a constraint is never marked, so the fraud traversals' plans are the ones that they were.
- **A second label gets no label token.** If it had one, the planner would have to allow for vertices that it identifies, and `(m:Mule)` would
  be two labels, with no far label for the hop and no pushed filter. An index on `Mule` does make a token, which is a known cost.
- **A statement can be the first to use a pair.** `MATCH (n) SET n:New WITH ... MATCH (m:New)` makes the name while it runs. Planning again
  at that point is impossible once batches have committed, so the planner notes each `SET` and treats its pairs as possible from there on, and from the
  start of an enclosing `MERGE`, `FOREACH` or `CALL`.
- **Indexes.** An index on `Mule(x)` gets a part `Client(flag, x)` for each carrier. A row without an index's first property has no entry, so the part
  holds only the mules. An automatic index for every pair was rejected: one `SET` by any writer would start a backfill over the whole carrier.
- **Rights** go by the identifying label. Hiding second labels would mean trimming results, which rights never do, and refusing whoever could see one
  would let one `SET c:Mule` break every other team's `RETURN c`.

## A mistake

The first `labels()` read the row of every vertex, one round each, even in a graph with no second label. A test that counts rows read caught it
(4 for 2). It now reads only where the catalog allows a flag.

## Checked

All 51 scenarios pass, for 3,847 of 3,897. The differential test changes labels between its rounds, so all its other queries meet such vertices too.

## What a hop costs

| A hop to | Extra reads |
|---|---|
| A label that has never been a second label or been removed, such as one with a key | None, since each edge stores its far end's identifying label |
| `(m:Client:Mule)`, or `(m:Mule)` if only one label has ever carried `Mule`, and `Mule` has no index and identifies no vertex | One filtered fetch, shared with the vertex's other properties |
| Any other `(m:Mule)` | One fetch of the whole rows of the candidates |
