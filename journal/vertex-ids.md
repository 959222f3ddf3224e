# Vertex ids that survive JavaScript

In release 0.1.0, `id(n)` was 63 bits of the vertex's hash. JavaScript's driver turns such a number into `Infinity` with `disableLosslessIntegers`, and
`toNumber()` rounds it: a round trip found 3 vertices of 200. So ids must be below 2^53. And `id(n) = $x` must never silently match a second vertex.

A vertex's identity is its label and a 64-bit or string key, and nothing else is stored. No function of those fits 53 bits without collisions. All figures
below are calculated, not measured.

| Option | For | Against |
|---|---|---|
| 53 bits of the hash | One line | At 40 billion vertices, 89,000 pairs collide. `count(DISTINCT id(n))` is likely wrong from 110 million on |
| A stored number, leased like an edge's | Unique | Returning an edge names both ends' ids, so each would need a fetch, or the number in both halves of 3 trillion edges. Data of 0.1.0 has none, so every row would have to be rewritten |
| Refusing a vertex whose hash is taken | Unique | Refuses 89,000 good vertices, and data of 0.1.0 may hold such pairs already |
| **The label and key where they fit, and otherwise a hash** | Unique, and a lookup by key, for the usual integer keys and all generated ones. Nothing stored changes | String keys still collide: 111 pairs among a billion, 178,000 among 40 billion |

We took the last. The key gets 42 bits, since generated keys share one counter with edge ids, and the target is 3 trillion of those. The label gets 10.

## What keeps a collision from being silent

- `id(n) = $x` and `id(n) IN $xs` start a pattern. A hashed id is found by a scan that runs to its end before any row goes on, so `LIMIT 1` cannot hide the
  second vertex. That scan is what the release did for every id.
- A statement remembers each hashed id that it computes, with a second hash of the vertex, and fails if it meets one id for two vertices. We first thought of
  checking only in `=` and `IN`, but `WITH id(n) AS i`, `DISTINCT`, grouping and `id(a) < id(b)` would all get round that. The price is 32 bytes for each id, so a
  statement that streams tens of millions of hashed ids may now pass its memory limit. It can return `elementId(n)`.

One case remains. If a pattern is started from elsewhere, as in `MATCH (a {id: 1})-->(n) WHERE id(n) = $x`, and reaches only the twin of the vertex that the
client meant, it matches that twin. Seeing it would take a scan of the whole graph for each such statement. By chance it happens once in 2^52 comparisons.

## Edges

Edge ids are counted from 1, so 3 trillion of them need 42 bits. A restored cluster starts from a line that rises by 2^24 a second from 2026, which passes 2^53
in January 2043. The line cannot simply be lowered, since clusters that 0.1.0 restores rely on it, so it stays; it must be bent before then.

Ids of vertices change with this release. Keeping the old ones for stored data would have kept the fault.
