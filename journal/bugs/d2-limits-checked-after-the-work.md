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

**What was tried.** The plan for manifests was to store "indexed through id N". A read could not have trusted that: a missing file may also be
that of a dropped index which another partition still offers, or an inline one that a restore leaves out. A list of labels is true whatever the
catalog does, and a new index on an unused label now rewrites no manifest at all. Filtering by large operands in the proxy was not built. It
would turn an index lookup into a scan of the label, and the limit still admits 2.7 million numbers.

Independent testing (a model) then showed that lists just under the limit still stall a cluster. With eight of 2.6 million numbers at once on
three shared cores, seven failed and another client's lookup waited 27 s. Decoding such a list makes a node late, and the read was then sent to
the others too. A read with 100,000 items or more is now repeated only after 10 s (`ReadRouterTest`), which is also what a paused node costs it.
In one run of the same trial, one statement failed and the lookup waited 12 s.

**What is left.**

- A node decodes and hashes a read's list on its loop without yielding, so several very long lists at once still delay others by seconds.
- Hundreds of indexes on one label that a segment does have still give it a file each, and manifests are not counted in `--memory`.
- A Parquet column in `DELTA_BYTE_ARRAY`, or one of plain values whose sizes are very uneven, can still decode to more than its estimate.
- A node does not count what a stored or written list of millions of short items takes once decoded. The row's limit of 16 MiB bounds each.
- No test covers a node's refusal of a connection with unsent replies.

**Cost.** A read whose operands take over 64 MiB is refused, though one of up to 64 MiB as sent could work on large nodes. More Parquet files
are refused. A node with little heap beside `--memory` refuses cold reads sooner: at 48 MiB with the least. Speed was not measured.
