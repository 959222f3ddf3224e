# One statement froze or ended a proxy

**Found by** the tester of stress, a model, on real processes. Reading the code and the new tests found the rows marked *new*.

A fiber gives up its thread, and notices its timeout, only at a checkpoint. Each of these did unbounded work between two, mostly in a library.

| Input | Cause | Fix |
|---|---|---|
| `/a++++…/` | An open repeat counted as n copies, and Lucene builds n + 1 | Counted so |
| *New:* `/(a{2})*&(a{3})*&…/` | An intersection counted as a sum, and is a product | Counted so |
| Many patterns with large classes | Each had tables of states times classes, built more than once and never charged | Patterns skip Lucene's query classes. A table is built only if it is in proportion to the transitions, on storage nodes too. Transitions are limited and charged |
| A long phrase, or many clauses, over a long text | No checkpoint within a document | Analysis, positions and sums all have them |
| `mergeNodes` with `combine` | The list was rebuilt for each value | One set for each property |
| *New:* a long text of sigmas as the unit of `date.truncate`. It ran for over 7 minutes | Java's `toLowerCase` is quadratic in some letters | Keywords are compared by `Strings.lowerAscii`, in the parser and procedures too |
| *New:* `toFloatList` of long texts | No checkpoint for each item | It has one |
| Feed selectors, edit distances, `apoc.map.clean`, and the lists of GDS and `apoc.meta` | No checkpoint or charge | They have them, and a projection has at most 1,024 names |

**A trap.** Lucene's analyzers reuse one stream for each thread, and fibers share a thread. So a search that pauses within a text has an
analyzer of its own.

**Cost.** Not measured. Each search makes an analyzer, a sparse pattern takes a binary search for each character, and a pattern with many
different characters is refused as too complex sooner.

**Tests.** `LargeArgumentsTest` calls every function with large values, and measures the thread's own time and allocation between
checkpoints. It hung in `truncate` and failed at `toFloatList` before their fixes. `LargeCallsTest` calls every procedure on a real proxy.
The ten searches of `LargeArgumentsTest` all timed out on the old code, where earlier ones still ran beside later ones. The merges were seen to fail only by the
tester's script. At first the searches passed in milliseconds, because the schema in memory
made a range index of a full-text one, and any refusal counted. They now accept only an answer, a timeout or a limit.

Storage nodes [were mended later](030-d1-a-long-text-held-a-node.md).
