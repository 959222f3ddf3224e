# Background work had a fixed size, and repeated what could not succeed

**Found by** the audit of the journal and docs, and independent testing of transactions, of histories, of suspected losses and under stress
(all models).

**How it showed.** With long keys or small nodes, a staged delete or a constraint's build never ended, and held up later ones. A vertex with
90,000 such edges could not be deleted at all. Two staged deletes at once starved each other, or counted too few edges.

**Cause.** Batches of 16,384 edges, 8,192 entries or 4,096 keys were tried again unchanged when refused for size. A delete was staged by its
number of edges alone. Every batch of every delete rewrote one record, and a delete whose count stood still was taken for abandoned, also
when it only waited its turn.

**Fix.**

- All three use `BatchSize`, which halves after a conflict or a refusal, down to one, and grows by an eighth. Halving after every lack of
  room was tried first. It drove batches down to one edge while waiting for a flush, which a smaller batch does not hasten.
- An auto-commit `DETACH DELETE` that is refused for size is replayed with its largest vertex in stages, if that has an eighth of the edges.
  A threshold in bytes was rejected: it would have made deletes non-atomic that succeed today, and no number suits every node.
- A delete's [closure](a5-staged-delete-closes-its-vertex.md) names its worker, so batches write no shared record, and only a delete without
  a worker is taken over. The list's format did not have to change. Such deletes run on fibers of their own, and a failing build no longer
  ends the round.

**Cost.** Up to 14 refused tries before the first batch fits. Not measured.

**Tests.** `BatchSizeTest`, and `ClosedVertexTest`, all of whose deletes are too large for the nodes at 600 edges.
