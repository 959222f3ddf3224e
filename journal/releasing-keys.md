# Releasing a key

## The problem

An empty label's first `IS UNIQUE` becomes its key, which is the vertex's id. So a model that is ordinary in Neo4j was frozen by its first
migration: an e-mail address could not change or be left out, a date could not be unique, a class and its subclass could not each have a
unique property, and neither the label nor the constraint could go. Seven of 22 cases that were written after real applications failed on this.

The fraud traversals rest on that same key. A start is one read, and a hop returns `b.id` without reading `b`. Existing clusters have such labels, and users have stored their ids.

## Options

| | A. The key is only a hint for placement | B. No key unless it is declared as one | **C. A key until a write needs otherwise** |
|---|---|---|---|
| How | A vertex whose value has changed has it in its row, and an entry | `IS UNIQUE` always builds entries | The key is copied into the rows, entries are built, and the catalog forgets the key |
| A lookup | The id and the entry, side by side, and a third read for a changed one | Two reads in series | One, and two once released |
| `b.id` after a hop | A read of `b`, or a filter of changed vertices on every proxy | A read of `b` | Free, and a read once released |
| `MERGE`, `CREATE` | Hold the id and the entry. The id may be taken by a vertex that has since changed | Two partitions | One, and two once released |
| Ranges and pages by the value | Key pages merged with a scan for changed values | Need an index | As before, and an index once released |
| An import's ends | Computed, then checked against entries | A table in memory, or a read | Computed, and as B once released |
| The first change | Immediate, after one change of the catalog | Immediate | Waits for a build |
| Existing labels | Gain it | Do not, without C | Gain it when asked |
| Existing programs | Slower once a label has a changed vertex | Slower on every new cluster. `keystone import` after `IS UNIQUE` is bounded by memory | Unchanged, unless they declare a new key and rely on its refusals |
| What must know of it | Every use of a key: filters on storage nodes, key pages, files of terms, the planner, rights, the feed, export. About 60 files | Little | The writers, for the length of a build |

A was estimated from those uses, and not built. It leaves a third kind of label for good, and each place that forgets it gives a wrong answer.
B's costs are measured below, since a released label is exactly B's label. B does nothing for existing clusters, so it needs C anyway, and beside C it
would only move the cost from the applications that need the freedom to all of them.

C ends in a state that existed already, a label without a key and an ordinary constraint. The build existed too, and could already take a
value from the id, for constraints such as `(id, bank)`. Storage nodes know nothing of a release.

A fourth way, moving the vertex to its new key as `mergeNodes` does, changes its id and rewrites its edges, and has no place for a vertex without a value.

## What C gives up

- **One faulty write releases a key for good**, such as a `CREATE` whose parameter is null. Neo4j accepts that write, so it cannot be refused.
  So only a key that `IS UNIQUE` makes from level 3 yields to a write. At first imported and stored keys did too, until [the check](bugs/040-released-keys-checked.md).
- **The old value stays in the id.** Stored ids must keep working, and every edge holds it. `OPTIONS {key: false}` avoids that, and is B.
- **The first write waits.** At the rate below, a billion vertices take seven hours on three cores.

## What had to follow

- **A new vertex needs an id that no older one has.** A string that no user would choose was the first thought, but `id(n) = $x` then scans. So
  generated keys start at 2^41, and the writer checks that each is absent, which is a premise of a short write and no round.
- **The copies are blind writes, in transactions of their own.** With the entries' they would have been simpler, but the vertex is the thing that others are writing.
- **Ids of a hidden former key stay opaque**, so the catalog keeps former keys for good.
- **A rebuild emptied every label whose key differed from the archive's**, since a key could only change on an empty label. After a release
  that would have deleted the lost partitions' vertices. We found it by reading, and it now copies the key.
- **Consumers of the feed go by `keys`**, which an `IS UNIQUE` does not give. A released key still does.
- **Two keyed labels in one `CREATE` were refused by the planner.** An `EXPLAIN`, or a user without the right, would then have released a key. It is now refused when the vertex is made.

## Mistakes

- `SET n = {…}` removed the key without a check of that right, since it had always failed later anyway. A test of forbidden writes found the key released.
- The copy was stripped with a method that needs the property to be there. That would have broken every export.

## Measured

One run, with 500,000 vertices with string keys and 1.2 million edges, on 64 partitions and three nodes. All eight processes and the JavaScript client shared three cores.
Medians are of 400 statements from one client, in ms. The released label was timed second, on warmer servers, and the writes are bound by a shared disk's syncs, so
they show only that there is no cliff.

| | With the key | Released |
|---|---|---|
| A lookup | 0.37 | 0.51 |
| A `MERGE` that matches | 0.52 | 0.73 |
| Two hops that return the property | 0.68 | 1.11 |
| `CREATE` | 4.7 | 2.6 |
| `SET` of another property | 4.8 | 4.2 |
| An import of 200,000 edges between stored vertices, s | 5.9 | 4.2, with 1,000 vertices |

The release took 12.7 s, or 39,000 vertices a second. Six clients created, merged, read and updated meanwhile, one of them on a single vertex. None of
their 2,859 statements failed, and the slowest took 177 ms. Afterwards every vertex had its value and its entry. On an empty label a release took 62 ms with
64 partitions, and 311 ms with 1,024.

The main job's reads run no new code. A `CREATE` looks through the catalog's constraints once more, of which it has none. It was not measured again.

## Not done

- Making a key that yields refuse writes, or giving a populated label a key again.
- `SHOW INDEXES` does not show a release's progress.
- A drop builds entries that it then deletes, since it is a release followed by an ordinary drop.
- An import finds ends by a constraint on one property only, and only by integers and text.
