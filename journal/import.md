# Import

## The problem

The benchmark starts from 18 million edges, and the target is 3 trillion. Writing them through
transactions would log each edge six times and then rewrite it in merges. So the importer builds
finished segments, and the cluster only attaches them. It also has to run beside live traffic, load
all or nothing, fit in bounded memory, and read files as people really save them.

## The shape

Rows are spilled to local disk by partition, and each partition is then handled alone.

| Pass | Reads | Does |
|---|---|---|
| Parse | the files | Spills vertices by their own partition, and edges by their start's |
| Link | vertices, outgoing halves | Finds duplicate keys and missing starts, numbers the edges, spills incoming halves |
| Write | all three | Finds missing ends, sorts, and streams a segment to the blob store |

Finding missing ends was first a pass of its own, so that nothing was uploaded until all was known to
be right. That cost every good import 0.3 s of 4.9, to spare a bad one some uploads that it deletes
anyway. It is still a pass with `--skip-dangling-edges`, since both of an edge's partitions must know
before either is written.

**Edge ids** are given after sorting by start, so each outgoing list has consecutive ids and the
segment stores a few bits for each. Numbering rows as they are read would save the link pass (about
1 s of 7), but on an unsorted file both halves would carry a 25-bit id: 3 bytes more on 27. That is
arithmetic; only the chosen design was built.

**A general external sort** was the other candidate, and was not built. A partition's rows only have
to be grouped, and a counting sort in memory does that. Where a partition would not fit, it is split
by more bits of the same hash; where one supernode would not, its list goes into several segments,
which the store merges like any others. A test loads a skewed graph with 512 KB of memory.

## Types

Guessing a column's type from its first rows mangles data: a zip code `01234` on line 40,000 loses
its zero. Reading every file twice doubles the parsing. Instead the first chunk gives a guess, the
real pass counts what every cell looks like, and only if the counts disagree is the pass repeated.
The result never depends on where in the file a value lies.

A stray `N/A` among numbers could have turned the column into text, with a notice. It is an error
instead, since `amount > 100` would then quietly match nothing. Timestamps stay text until a flag
says otherwise, because `01/02/2024` cannot be read without a guess.

## The keys 7 and '7'

Ids for a stored label were read as the kind of one sampled vertex, so with both keys stored an edge
could silently get the wrong end. Scanning the label for its kinds would cost as much as the label is
large, and choosing whichever twin exists would mean moving a row to another partition after it was
spilled. Instead each guessed id's twin is looked up too, behind the fence, and finding one is an
error that says how to declare the type. That doubles the look-ups of an import into a stored label,
and costs one into an empty label nothing.

## Speed

The target was three times as fast as the faster peer, PostgreSQL. It is missed: **4.4 s against 9.3 s,
or 2.1 times**. All figures are measured, at size 1, on one 8-core virtual machine that also runs the
cluster. Runs of one build differ by about 0.3 s, and most rows are one or two runs.

| Step | Time | The importer's CPU |
|---|---|---|
| At first | 12.9 s | 85 s |
| The JVM's own thresholds for its optimising compiler | 5.7 s | 31 s |
| Smaller inlining, no speculative traps, an import in the start-up cache's rehearsal | 5.7 s (5.0 to 6.3) | 25 to 30 s |
| Records with a fixed head, arrays that are reused, one file for each worker | 4.9 s | 25 s |
| Ends checked during the write; thresholds lower still | 4.4 s | 23 s |

**Most of the time was one setting.** An earlier profile looked flat, and we blamed cache misses in
reading records. But a pass that only hashes keys took 600 ns a record. Every Keystone JVM compiles
late, so that a cluster starts quickly, and until then code counts its calls and branches in memory
that all threads share. Eight threads in one loop fought over those cache lines. The proof was that
the simple compiler alone, which counts nothing, gave 6.0 s.

**Then a lock.** All files were cut into chunks under one lock, and a quarter of the cores stood idle.
One large file is still cut by one thread at a time.

**We aimed at the wrong number for a while.** PostgreSQL had taken 17.3 s on another machine, which
made 5.8 s the goal. On this one it takes half as long.

What is left is flat. Of the importer's CPU, before the last step: encoding segments 20%, writing and
reading spills 15%, sorting 10%, parsing 9%, compiling 8%, indexing records 5%, cutting files 4%. The
cluster adds 5 s, over half of it in the blob service. Starting, attaching and ending take 0.7 s on
one thread. Three times would need about 40% less CPU in all.

| Also tried | Result |
|---|---|
| Only the optimising compiler | 7.7 s against 5.7: the interpreter runs until it is done |
| Replaying the start-up cache's profiles; more compiler threads; no branch counts | No gain |
| A young generation of 768 MB instead of 256 MB | About 0.4 s less. Not taken, since it leaves a small heap no old generation |
| A young generation of 64 MB | 12.8 s against 5.4 |
| Spill runs of about 3 MB instead of hundreds | The link pass fell from 1.2 s to 0.8 s in one run, and the whole not measurably. Kept, since it also takes less memory |
| Uploading through the AWS SDK | 1.8 s of a 3.5 s import of 3.5 MB went on 1,024 tiny PUTs from a cold JVM. See [blob-client.md](blob-client.md) |

Not tried: keeping small spills in memory, and giving the segment writer whole columns instead of cells.
How several machines share an import is in [shared-import.md](shared-import.md).

## What fuzzing found

- FastCSV 4.1.0 joined two rows when a quoted field held a lone carriage return. A test that writes
  awkward text and reads it back caught it; 4.4.0 is right.
- One changed byte in a Parquet page made its reader ask for zero bytes for ever. The importer now
  fails such a read. Another gave a column no name, and a stack trace instead of a message.
- Sixty-nine re-savings of one small file showed one silent misreading: with a space after every
  comma, the spaces became part of the text. The header line now says whether fields are padded.
- A second round, of 139 re-savings, showed two more. With the columns in another order, the first was
  taken as the key though another was named `id`. And `1 234,5` stayed text, where `1.234,5` was
  refused. Both are fixed, and the import now prints the columns that it chose.

## Types across imports

Inference looked only at one import's files, so `sortCode` was text on a day with `040004` and an integer on a day without. A column now follows what the
cluster holds. Keeping each property's type in the catalog would have saved the scan that asks, but Cypher writes any type, so the catalog would be wrong
or every write would have to check it. The question is asked again behind the fence, since two imports can both find a label empty.

For decimals there were three options. Making any column with a trailing zero text would turn every column of money into text. Finding real collisions, such as `1.10` with
`1.1`, needs memory for every value. What was built keeps two bit masks: the numbers of decimals that the column has, and those that its zero-padded cells could be shortened
to. If they meet, two different cells could be one number, and the import asks. `10.50` with `7.25` passes, and so does `1.0` with `2.5`. It also asks about `100` with
`50.0`, which is the price. A column of references that all have two decimals still reads as money.

The zone in `datetime{timezone:...}` was dropped because options were checked only in headers that had an id column. Every option is now either used or refused, and a
`--type` that repeats the heading's type keeps its zone.

Export still writes `=1+1` as it is. A leading quote would come back as data, and moving such text to an `encoded` column would hide every phone number and negative amount held
as text from other readers of the files. `query --format csv` is the output for people.

## Long rows

The memory budget was divided among the threads on the assumption that a row is small. So 100 rows of 3 MB ran a heap of 512 MB out on 26 threads. Capping the threads by the
longest row allowed would have slowed every import. Instead a chunk waits for room by its length, and the steps that hold a bucket run on as many threads as the largest bucket allows.
That heap then loaded 30 rows of 15 MB, and an export of 900 MB with a hub of long edges and 2,000 sparse columns. Export and backup had passed on the same data unchanged.

## Measurements of release 0.1.0

The benchmark's graph, on a virtual machine with 8 AMD EPYC cores that also runs the whole cluster of
three storage nodes. `keystone bench generate --size 1 --out D` writes the files and prints the flags.

Times include the JVM's start and exit. There are 1,024 partitions.

| | CSV | Time | Stored |
|---|---|---|---|
| Import of 1.6 million vertices and 18 million edges | 0.8 GB | 4.4 s (4.3 to 5.2) | 472 MiB |
| The same files into PostgreSQL, with its indexes | | 9.3 s (8.9 to 9.9) | 2.5 GiB |
| Import of 8 million vertices and 90 million edges | 3.8 GB | 31 s | 2.3 GiB |
| Import of two plain files: 1 million text keys, and 6 million skewed edges in no order | 0.5 GB | 6.1 s, and 4.7 s in a second run with a heap of 512 MB | 616 MiB |
| Export of the first graph | | 7.9 s | |

The first two rows are medians of five alternating runs of `keystone bench fraud --system keystone,postgres`, on new
seeds. The others are single runs.

Four 2-core machines loaded 54 million edges (2.3 GB) together in 29 s, with 22 to 35 s of CPU each. One of them alone took
31 s, with 54 s of CPU. Nearly half of the 29 s went on passing rows through a single `keystone blob`, at about 500 MB/s. So
parts help when one machine lacks the disk for the spill, or when the blob store is faster than that.
