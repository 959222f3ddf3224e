# The executor

## The problem

A fraud traversal meets about 165 vertices and 1,050 edges (measured by `bench fraud`), and the whole cluster has about 250 µs of CPU
for it. The budget for the executor was 30 µs. The same executor has to run all of Cypher, with no slow second engine, against storage
that is a network away, where a message costs more than the work in it.

## What was decided before measuring

These came from the design, or from reasoning. No other version of them was built.

- **Batches of columns, pushed through steps.** A fiber may block, so a step is a plain loop that calls the next one. The first sketch
  pulled batches, and was dropped on paper: a hop that fans out would have had to save its place between calls.
- **Columns are gathered lazily.** A step that picks rows makes a view. A column that nothing reads afterwards is never moved.
- **An edge is not a value** but a few columns: id, type, direction, properties. It becomes an object only if a query uses it whole.
- **Every row has an origin**, the outer row that it came from. Sorts, limits and groups work within an origin. That one rule lets
  OPTIONAL MATCH, subqueries, MERGE's match and each level of a path search run once for a whole batch, through the same steps.
- **One backward pass decides all push-down.** Each step is told which slots are live, whether duplicates are kept, counted or ignored,
  and whether only the first rows matter. No rule knows a query's shape.
- **No statistics.** The one choice that depends on the data, the side from which a cycle closes, is made at run time from degrees. A
  cached plan cannot know which start account is the busy one.

## What each optimisation is worth

`keystone bench executor --alternatives` replays recorded replies, so it times only the executor and the decoding. Each alternative is
the same query, rewritten so that the planner cannot make one optimisation, and must return the same rows. Size 1, 2,000 uniform
accounts, one run on a quiet core:

| Query | Form | µs | Reply KB | Vertices asked |
|---|---|---|---|---|
| Top payees | As planned | 4.6 | 0.58 | 8 |
| | The window tested at the proxy | 7.8 | 1.60 | 8 |
| | Edges built as objects | 9.5 | 1.23 | 8 |
| Reach | As planned | 15.5 | 4.18 | 118 |
| | Edge ids read, to check that no edge repeats | 17.0 | 4.96 | 118 |
| | Paths to one vertex not merged | 18.0 | 6.43 | 118 |
| | No bound for each vertex | 48.1 | 17.58 | 118 |
| Rings | As planned | 9.5 | 2.24 | 17 |
| | The third hop listed, then tested | 75.7 | 18.03 | 215 |

The rewritten forms also pay for their extra arithmetic, so the small gaps are upper bounds. Two things matter: the bound for each vertex,
and closing the ring from its start. Merging paths and leaving out ids had looked as important, and are worth 10 to 15% each here, since
few paths of this graph meet. They stay because merging is what keeps a dense graph from blowing up, and they save reply bytes too.

## Relationship uniqueness

Cypher forbids a MATCH to bind one edge twice, which naively means reading every edge's id. Three tests remove most of that. Different
types cannot clash. Nor can edges that the WHERE puts in a strict order, even through a chain. And at run time, a hop can meet an earlier
edge only if it starts at one of that edge's ends, which the rows already show; so the last and largest hop seldom reads ids.

## Closing a cycle

Two hops from an account reach about 200 others. Asking each for an edge back is 200 lookups; the start's incoming list is one, and
usually 15 edges, but popular accounts gain incoming edges without bound. Considered: always forward; always backward; a limited read of
the list, falling back if it is cut; counting first. Counting was chosen because it wastes a few bytes at worst, where the limited read
wastes most on exactly the hot accounts. It costs a fourth round. The break-even of 32 edges for each lookup is an estimate, not tuned.

## Tuning

In a profile of the proxy under `fraud` (size 0.3, 6,000 traversals a second, a busy machine), the executor was 20% of the samples, and
hashing vertices its largest part. Numbering plain columns in one loop, a sparser hash table over dense entries, and bulk copies of
boolean columns gave, in two alternating runs:

| µs | Before | After |
|---|---|---|
| Shared devices | 22.6, 18.9 | 14.1, 15.4 |
| Reach | 19.0, 16.3 | 14.8, 15.5 |
| Rings | 10.8, 9.0 | 8.8, 9.5 |

Only the first row is clearly outside the noise. The weighted mix now takes about 12 µs, so tuning stopped: what is left to gain is in
messages and lookups.

## Mistakes

- An undirected hop drops the incoming half of each self-loop, so under a LIMIT it asked for twice the rows. That is not enough: the store
  may return nothing but those halves. Comparing random patterns with brute force found it. Each direction is now limited by itself.
- Memory was counted for each row that held a list, so one collected list, repeated by an UNWIND, could have failed a small query. Rows
  that share an object now count it once.
- The cache of fetched vertices was emptied on the first use after it grew large, which could be just after a batch had been loaded
  into it, turning one round into thousands. It is now emptied only on a miss. Found by reading, like the next.
- `WHERE rand() < 0.1` names no variable, so it was applied once, before the scan. Such terms now wait for the whole match.

## The rounds that each step takes

| Step | Rounds for a batch |
|---|---|
| A vertex named by its key, if a relationship leads from it | 0: an edge proves that its ends exist |
| The key or the label of a vertex that a hop reached | 0: both are stored with the edge |
| One relationship of a pattern | 1 |
| Other properties of vertices, or checking that they exist | 1, shared by all the variables that need it at that point |
| A relationship that closes a cycle | 1, or 2 if it first counts degrees to choose a side |
| `OPTIONAL MATCH`, `EXISTS { }`, `COUNT { }`, `CALL { }`, pattern comprehensions | Those of their body, once for the whole batch |
| Several subqueries in one `WITH`, `RETURN`, list or map, for up to 256 rows | Those of the deepest, since up to eight run concurrently |
| A variable-length relationship | 1 for each level. Later steps get the levels together |
| A shortest path | 1 for each level, or for each two while both ends have reached only a few vertices |
| `CREATE` | 1 if it makes vertices with keys, to check that these are free; otherwise 0 |
| `MERGE` of a vertex or of one relationship | Those of matching it |
| `SET` | 0, or 1 if it reads or removes a property |
| `DELETE` of vertices | 1 |

Below a `LIMIT` without `ORDER BY`, or in an `EXISTS { }` for one row, a step reads only a few vertices at first, and eight times as many
each round. That costs up to three more rounds when nothing is found.

These writes run one row at a time:

- a `MERGE` of several relationships, or whose `ON CREATE` or `ON MATCH` changes a property that it matches on;
- a `FOREACH` or a writing `CALL { }` in which one clause may read or overwrite what another writes, or whose list may change with its
  writes.

Where only `DISTINCT`, `min`, `max` or `EXISTS` sees the rows, paths that reach the same vertex are merged before the next hop, and a
variable-length pattern visits each vertex once. Under `count` and `sum` they are merged into one row with a weight.

## Not done

- Independent subqueries share rounds only in the case that the table above gives.
- A shortest path picks the side to extend by its number of vertices, not their degrees.
- A shortest path whose predicate needs the whole path lists paths by length, which can take exponential time.
- Sums and groups are made at the proxy; only counts are made at the data.

## Measurements of release 0.1.0

`keystone bench executor` replays recorded answers on one thread, so it times the executor and the decoding of replies and nothing
else. Graph of size 1, 2,000 uniformly drawn accounts, median of 31 passes, AMD EPYC:

| Statement of the [benchmark](../docs/benchmarks.md) | µs | Garbage, KB | Reads | Vertices asked |
|---|---|---|---|---|
| Shared devices | 15.4 | 52 | 3 | 301 |
| Top payees | 4.6 | 11 | 2 | 8 |
| Reach in time order | 15.5 | 48 | 3 | 118 |
| Rings | 9.5 | 32 | 4 | 17 |
| Add a transfer | 1.2 | 3.5 | 2, in one round | 2 |
| Merge a device and its edge | 2.2 | 7.7 | 3 | 3 |
| Set a property | 0.7 | 2.3 | 1 | 1 |
