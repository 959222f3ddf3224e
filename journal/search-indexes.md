# Text, full-text and point indexes

**Problem.** Entity resolution needs `CONTAINS`, fuzzy names and distances without a scan. Each answer has to be exact at the reader's
version, which Neo4j's full-text index is not. A new kind of index would have touched 19 files.

## One definition

`IndexKind` says what a kind takes. The parser, the directory, `SHOW INDEXES` and export ask it. All three new kinds are a `TermScheme`,
which breaks a value into terms: trigrams, an analyzer's words, or a place on a Z-order curve. The store knows only terms. It has one
inverted file beside each segment, and one inverted index of each memory table, which readers build when they need it.

A search is a hint on an ordinary scan (`MAY_MATCH`). Storage may leave out rows that lack the terms, and the proxy tests the rest. So
versions, a transaction's own writes, expiry, rights and unfinished builds all work as they do for any scan.

| Option | Why not |
|---|---|
| A Lucene index for each segment | Its reads block, and ours may not. Not built |
| Terms as entries of the range index's files | Each entry would repeat the vertex's key, and an `AND` would intersect keys instead of bitmaps. Not built |
| Storage nodes test a full-text query exactly | A filter over several properties and the key would have changed every reader, and the filter of rights. Not built |
| Sending the query's text to the nodes | Each would parse it, and compile its automata for every chunk. They get the transitions instead |
| No index of unflushed writes | A million names that were just written stay in memory for minutes, and each search would analyze them all |

## Scores

BM25 needs the number of documents and each word's frequency. Taken from the files, those would count deleted rows and hidden ones, and
differ between replicas. So a query reads the first 64 documents in the stable order, and takes the index's size from the next one's hash.
Frequencies come from the hits and that sample. On small data this gives Neo4j's scores to five digits, which `DifferentialTest` checks.

The first version put the candidates into a Lucene index in memory. That was exact at once, but the writer and the rewriting of fuzzy words
were most of the proxy's time. It now uses Lucene's analyzers, automata and BM25 directly, and a `MemoryIndex` only to find a phrase.
[The patch](ranking-by-lucene-index.patch) brings the first version back.

| The proxy's CPU for a fuzzy word with 1,799 hits, after a restart | 1st | 2nd | 8th | 40th |
|---|---|---|---|---|
| With a Lucene index, ms | 916 | 181 | 196 | 37 |
| Scored directly, ms | 386 | 70 | 30 | 16 |

## Measured

`bench/peers/features.js URI resolve`: a million customers, 1,024 partitions, three storage nodes, beside Neo4j 2026.08. **The machine had
32 cores and a load of 90 to 160 throughout,** so these are the best times of a run, in ms, and they varied up to threefold between runs.

| Case | First version | Last | Neo4j | What changed |
|---|---|---|---|---|
| A word, 32 hits | 5.7 | 7.4 | 3.9 | |
| `lavenwick~`, 1,799 hits (Neo4j stops at 710) | 38 | 40 | 17 | |
| A phrase | 11 | 16 | 3.5 | |
| The best 10 of a common word | 43 | 31 | 2.3 | Scoring directly |
| 100 names, each two fuzzy words | 2,694 | 907 | 130 | See below |
| `CONTAINS` | 10 | 12 | 3.9 | |
| `ENDS WITH`, 1,000 hits | 18 | 22 | 9.4 | |
| A radius | 8.1 | 13 | 2.8 | |
| 1,000 radii, one for each row | 2,735 | 143 | 34 | One region for the batch, and pairing by terms |
| An edge by its unique value | 1.0 | 0.9 | 1.8 | |
| Building FULLTEXT, TEXT, POINT, s | | 6.0, 4.1, 2.9 | 18, 17, 8 | |

The 100 names were the worst gap after the radii. One node's CPU for five runs, by profile:

| Step | Total, ms | In the dictionaries' pages |
|---|---|---|
| First version | 5,648 | 3,910 |
| The rarer word first, automata resumed at the shared prefix, eight rows side by side (not measured apart) | 2,468 | 1,496 |
| Pages stored by column | 2,102 | 1,000 |

The last step was expected to save two thirds of the pages' time, and saved one third.

**What is left.** Each partition has a dictionary of its own. At a thousand names each they hardly share words, so a fuzzy word passes over
about ten times as many terms as one dictionary would have. Every search also visits all 1,024 partitions. A vocabulary for each node
would remove the first cost, but not the second. A common word with a `limit` needs scoring on the nodes. Neither was built. So the target
of at most twice Neo4j's time is missed for most searches, and that of 50 ms is met only by a warm server's best runs on that machine.

**A surprise.** Start-up loaded 320 of Lucene's classes and ours for it in the proxy, because servers initialise every class of their
modules. `Preloading` now leaves the two packages out, and no class of Lucene's is loaded.

## Measured again, at `c5dd9436`

One run of the same cases, on a shared machine, soon after the load. Neo4j was not run again, so its column is the best time from above.

| Case | Best, ms | Median | Neo4j's best |
|---|---|---|---|
| A word | 5.8 | 9.2 | 3.9 |
| `lavenwick~` | 34 | 42 | 17 |
| A phrase | 7.5 | 8.8 | 3.5 |
| The best 10 of a common word | 20 | 31 | 2.3 |
| 100 names, each two fuzzy words | 902 | 913 | 130 |
| `CONTAINS` | 9.1 | 10 | 3.9 |
| `ENDS WITH` | 18 | 21 | 9.4 |
| A radius | 11 | 12 | 2.8 |
| 1,000 radii | 101 | 120 | 34 |

Nothing was changed for this run, and an earlier one had a median of 53 ms for the fuzzy word. So 50 ms is within the noise.

For the 100 names, one node gave 1,043 samples and the proxy 218. Of the node's, 714 were in dictionaries: 483 passing over terms, and 139
checking the checksums of resident pages. For a radius it was 267 of 384. Leaving out the checksums would save at most 13%, and would let
damaged memory give a wrong answer. Even dictionaries that cost nothing would leave about a third of the time, which is still over twice
Neo4j's. That takes a vocabulary for each node which also says which partitions to visit. It was not built.
