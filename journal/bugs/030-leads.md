# Leads of the testers of 0.3.0 that have no entry of their own

A developer, a model, went through them. Other leads are in the entries of the bugs that they belong to.

| Lead | How it was tried | Result |
|---|---|---|
| A Parquet export gives `Gen` and `gen` folders that are one where letter case is ignored | Both folders were seen on real processes. No such file system was at hand, so a link stands in for one | The tables would have been mixed. The second now gains a number there, and `ExportFolderTest` failed before. Numbering it everywhere would have moved folders that programs read |
| `mergeRels` combines times into a list, which never expires | Real processes | A retention refuses it. Without one, such an edge is kept, as the manual says |
| `SET n += e.a, n += e.b` with two rows on one vertex | Real processes, and Neo4j 2026.08 | The same value in the one case tried |
| `mergeNodes` combines 1 and 1.0 | Real processes | Texts, as in APOC, and an integer above 2^53 keeps its digits |
| `apoc.merge.node` shows the last row's value in each row | Real processes | It still does, as the `MERGE` for which the manual calls it shorthand |
| A second label with a key, and a date as a key, from connectors | Real processes | Both are refused with the cause, by the documented rule of keys |
| Points, durations and texts share a column of a Parquet export | By reading | They are all text there. The manual now says so |
| A lookup that asks no partition skips the check of early reads | By reading | `ReadRouter.startScan` checks them |
| `S3Upload.unlessWhole` takes any object of that name and size for its own | By reading | It still does. No wrong object was shown |

Not tried: stores that refuse parts of unequal size, credentials from a profile with single sign-on, whose module the release lacks,
`--null-text` on Parquet's text, and a filter with a limit on a cold supernode's neighbours.
