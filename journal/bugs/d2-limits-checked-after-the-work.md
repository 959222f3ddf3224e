# Limits were checked after the work, or in the wrong unit

**Found by** the audit of the journal and docs, and by independent testing of storage and under stress (all models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Five `IN` tests of one 12 MB list ended all three storage nodes in turn. Twelve of `range(1, 16000000)` ended the proxy | Operands were copied and sent whatever their size. A node decoded a read before checking its size, and two bytes on the wire can be fifty in memory | One read's operands may take 64 MiB once decoded (`Operands`), and a range is not copied. A node refuses a read by its head alone, and counts a waiting one's list items | `LargeOperandsTest` |
| `id(a) IN range(...)` froze a proxy's loop beyond its timeout | The walk had no checkpoint | Lists of ids, element ids and keys share `NamedVertices`, which counts and yields | `GrowingValuesTest` |
| Sixteen `split()` calls at once ended the proxy | A result was counted only when whole, and `split()` yields meanwhile | `Growth` counts a value as it is built: `split`, `replace`, changes of case, joins, slices, `reverse`, `tail` and the conversions of lists | `GrowingValuesTest` |
| A hundred statements of 17 KB filled the proxy's heap | The cache weighed the text, and `WITH *` expands it to 35 MB | A plan weighs at least its expanded tree, which the checker already counted | `PlanCacheTest` |
| 1,000 indexes on empty labels ended the nodes at the first flush of 8,192 partitions | Every segment's reference had an empty file for every index | A reference lists its own labels and types (`Subjects`), and has files only for those. That is its version 3 | `ManyIndexesTest` |
| A Parquet file of 12 KB ended the importer | The estimate used a dictionary's mean entry | It uses the longest | `FileFormsTest` |
| Reads of large cold rows ended nodes with the least heap | Fetched bytes stopped counting when they arrived, against a fixed 256 MiB | They count until the read is answered, against a share of the heap. No reply is made for a connection with 32 MiB unsent | `FetchedBytesTest` |

A second pass took what those fixes had left. [The inventory](d2-inventory.md) lists every such place, and what bounds it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Eight lists of 2.6 million numbers at once, on three shared cores, made another client's lookup wait 27 s, and seven failed | A node decodes and hashes a read's lists in one turn of its loop | Over 100,000 items stay in the proxy, which asks for the values and tests them (`ProxyFilteredRead`). In the same trial all eight answered, and the lookup waited at most 0.8 s | `LongListReadTest` |
| By reading: `x IN range(1, 16000000)` made a table of 128 MB | It was built on first use, uncharged and in one step | It is charged first, and yields | `MembershipTableTest` |
| In a unit test, comparing a stored list of 2 million booleans took four times its bytes, and decoding a reply's empty strings twenty | A packed list kept an offset for each item. A proxy expanded a reply before charging for it | It keeps every 32nd offset, and finds the first items without any. Long lists stay packed in the proxy too | `LongListDecodingTest` |
| Parquet files of 10 to 38 KB ended an importer with 600 MB of heap | The footer counts a shared prefix once, and its mean hides a heavy stretch of rows | Each page is weighed, and the estimate is that of the heaviest batch (`ParquetPages`) | `ParquetMemoryTest` |
| With 1,000 indexes on one label and 1,024 partitions, no flush had ended after 100 s, though the vertices had two properties | Each index took a pass and a file in each segment | An index that finds nothing has the segment note which properties that label has. The same backup took 14 s | `ManyIndexesOnOneLabelTest` |
| By reading: the files that are needed, and sorted unflushed values, lay outside `--memory` | Nothing counted them | The tiers leave room for both. Past a bound no file is built, and the backfill is reported as failed (`IndexRoom`) | The same, and `IndexMemoryTest` |
| In a unit test, a backfill was refused for memory that it never needed | It claimed for all its segments, as a merge does | It claims for the largest | `IndexMemoryTest` |
| In a unit test, another program's `.backup` file of 3 GB ended `backup` | A file was read whole to be checked | A large one must first have a frame of its length | `BackupSeriesTest` |

**What was tried.**

- The plan for manifests was to store "indexed through id N". A read could not have trusted that: a missing file may also be that of a
  dropped index which another partition still offers, or an inline one that a restore leaves out. Lists of labels and properties are true
  whatever the catalog does.
- Testing long lists in the proxy was first rejected, since it would turn a lookup into a scan. But an index never looked up more than
  10,000 values. In its place, reads with long lists were not hedged for 10 s, which brought the wait only to 12 s. That rule has gone.
- Cutting a list into slices would have kept the test on the nodes, but at one scan for each slice.
- Stored lists were suspected of ending nodes. They were already packed there. Lists of 2 to 15 million items, read by 16 clients at once
  with heaps of 900 MB, ended no process before the change or after. Such reads take seconds either way.
- The first count of a Parquet list's items was too low, which only a run of the real command showed: the library's decoder returns nothing
  once it has read its last byte, even in the middle of a run.

**What is left.** No test covers a node's refusal of a connection with unsent replies. A flush writes a segment's index files one after
another, so with 300 indexes that all have entries, 1,024 partitions had not been flushed after 100 s, though the files kept coming.

**Cost.** A read whose operands take over 64 MiB is refused. With over 100,000 items, every value of the property crosses the network, and a
`LIMIT` is not pushed down. More Parquet files are refused, and the pages of lists and of shared prefixes are unpacked twice. A node with
little heap beside `--memory` refuses cold reads sooner: at 48 MiB with the least. Speed was not otherwise measured.
