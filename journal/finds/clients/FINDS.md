# Clients and connectors, on 0.4.0

Both finds take no fault, on unchanged processes at the heap that `up` gives. Causes are read from the code, and no heap was dumped.
They are of BUGS.md's kind 3, at places that C3 and C4 do not name. No loss of data and no wrong answer was found. 0.3.1 was not tried.

## 1. Two dozen full-text searches end the proxy (`full-text-samples-end-the-proxy.js`)
- CRASH. AVL3, BR5, LIM1, DP8. Plain use with large values. No client is slow, and no search has a hit.
- Seen: 70 edges have an indexed `subject` of one word, and an attachment of 4 MB that is not indexed. 24 clients search at once for an absent word, with `limit: 1`.
  The proxy ends with `OutOfMemoryError`. 2 of 2. With indexed texts of 4 MB on vertices (`VERTICES=1`), 1 of 1.
- Control: the same searches one after another are all answered (edges, 1 run. The vertices' control was not run).
- Cause: query fulltext/Corpus.java:102. Every search gathers 65 documents for each label or type in `found`. Nothing charges them until
  `FullTextSearch.search` adds them, after all its reads. An edge's document has the whole row (`Projection.EVERYTHING`), so here 260 MB a search.
- Fix: charge a document as it is kept, or keep only its counts of words. Read only the indexed properties of sampled edges.
- By reading: the sample is charged later, so 64 edges of 12 MB should make every search of that index fail with `LimitExceeded`. One statement runs 8 searches side by side.
  Charging the batches between steps, the fix for C4, does not reach this list.

## 2. Slow readers of the feed end the proxy (`slow-feed-readers-end-the-proxy.js`)
- CRASH. AVL3, BR5, DP8, and CDC16 ("up to 12 MiB", and "a larger row *briefly* uses the proxy's own memory").
- Seen: a vertex of 8 MB gets four small updates. Consumers run `CALL db.cdc.query($cursor) YIELD id RETURN id` with a fetch size of 1, take a row, and wait.
  None is refused. The 76th ends the proxy with `OutOfMemoryError`. 2 of 2.
- Control: 150 consumers that each read to the end in turn.
- Cause: proxy feed/FeedMemory.java:42 gives a large record's memory back as soon as the merge hands it over. The decoded events, each with both states,
  then wait for the client with no charge: in query procedure/ProcedureStep.java:92 (`some`, and the batch, which also has the columns that nobody yields),
  and perhaps in the stream's look-ahead (feed/FeedEvents.java:70). `keystone.changes` holds one more, in FeedProcedures.ofShard.
- Fix: charge an event from its decoding until the next step is done with it, and drop the columns that are not yielded.

## What held
| Check | Count |
|---|---|
| Generated reads and own writes of a limited user (roles of denials, and of narrow grants), with range, text, point and full-text indexes, against a twin cluster without the hidden data, keys, or any index but full-text | 6,850 statements, none differed. Only 200 had a hub of 9,000 edges, and 3 of those timed out in both |
| Random sequences of keys, indexes, drops, label changes and checkpoints against such a twin, with a copy of the vertices from the feed | 2,308 comparisons, none differed |
| About 85 extreme values in range, composite, text, point and unique indexes and as a hub's times, against scans, before and after a flush | 2,146, none differed |
| 11 paused streams of up to 60,000 rows, across dropped and new indexes, a killed node, a new time property, a release and a staged delete | 66 of 66 exact |
| Competing consumers that store their cursor in the graph | 596 events, each counted once by both kinds |
| The feed turned on under an open write (6 forms). Staged deletes in `iterate` and batches, and their metadata in the feed | Right |
| Live heap against charged memory, for paused readers of 28 statements | No gap over 3 MB a reader. About 8 of them seem to have ended before the pause, so they show nothing |

## Leads
- One `SET` on 100 rows of 8 MB held the feed for 24 s, and on shared cores for over 40 s, with `DatabaseUnavailable`. No node ended.
- HTTP: the fields `statements` or `query` in a transaction's request are ignored, so it commits with 202 and without that statement. Not compared with Neo4j.
- HTTP: a pipelined request closes the connection with no reply to the first (on purpose, but drivers.md does not say so). A half-closed client gets none either.
  A map's key of over 50,000 characters is refused as invalid JSON.
- By reading: the interactive shell runs what follows `:exit` in one paste (ShellCommand.converse).
- By reading: `SHOW TRANSACTIONS` shows metadata of over 2,000 bytes as empty from other proxies, and whole from its own.
- Not tried: kills of a proxy or the leader in mid-request, network cuts, expiry under a paused stream, hidden keys, WebSockets, TLS, Python's and Java's drivers.
