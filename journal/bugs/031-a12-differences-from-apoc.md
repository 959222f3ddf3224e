# The differences from Neo4j that nobody had read

[A tester](030-checks-of-the-fixes.md) of APOC and GDS saw three of 706 writes differ from Neo4j's, and did not read 18 more differences. Its
statements were not kept, so **those very cases could not be reproduced**. New ones were generated for APOC, and ran on real processes of Keystone
and of Neo4j 5.26.0 with APOC. A model read the differences by kind, and every write that both took with different results.

**Writes.** 700 calls of `merge.node`, `merge.relationship`, `create.addLabels` and `refactor.mergeNodes`, many with odd arguments, on one to three
rows. Their answers and the graphs that they left differed in 137.

| Calls | Difference | Verdict |
|---|---|---|
| 7 | `properties: 'COMBINE'` combines. APOC takes it for an unknown rule, and discards the values | Keystone does what was meant |
| 4 | An unknown rule is refused. APOC discards the values | The same |
| 1 | Combining `'x'`, 1 and 1 gives `['x', '1']`. APOC makes texts after each vertex, and so keeps `'1'` twice | APOC's slip. Rare enough to have been the tester's kind, but that is a guess |
| 75 | APOC fails, on a null among its arguments or a backtick in a label. Keystone skips the null, and takes the label | Harmless |
| 50 | Keystone refuses a null for labels, a type, the properties to merge on, or the options. APOC takes it for none | A clear error, and nothing is written. Taking it would merge on no label or property by accident |

**Functions.** 920 calls of every function of `apoc`, of which 94 differed.

| Calls | Difference | Verdict |
|---|---|---|
| 44 | The order of a set | Documented |
| 37 | APOC fails on nulls, mixed lists, keys that are no texts or an empty text | Harmless |
| 10 | The hashes refuse nested lists and maps, of which APOC hashes Java's rendering | A clear error |
| 2 | `doubleMetaphone(' a,b ')` is `AP`, and `nullAP` in APOC | APOC's slip |
| 1 | APOC's empty pattern also matches between the halves of an emoji | Keystone makes no half characters |

None is a wrong answer of Keystone's, so no code changed. The manual now names each kind, and three blocks of
`known-answers.txt` hold Keystone to them.

**Not checked.** GDS, which was not compared at all, and `apoc.meta`. The merges returned counts, and not their vertices row by row.
`DifferentialTest` already compares `mergeRels`.
