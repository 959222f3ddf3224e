# The change feed

## The problem

A team could not get changes out of the graph. Polling by time had lost 18 of 5,509 writes, and sees no deletes. The archive already had every
prepare in the bucket, but not what a consumer needs: a blind write does not know its row's earlier values, a deleted edge's change has no
properties, and no half of an edge knows its ends' second labels. [The protocol](../docs/protocol/history.md#the-change-feed) has the rules.

## Decisions

None of the options that lost was built, so the reasons are arguments, not measurements.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who reads the earlier rows | The node that answers the archive, or that spills | The primary, as it prepares: cold reads would enter the commit path, and shared writes have no order until they commit |
| At which version | The one before each commit, and then the earlier commits of the same version are applied | The plan read each row once, at the epoch's start. That keeps every changed row in memory for the epoch, and misses a row that an import adds within it |
| Where they are kept | Whole events, as records in any order beside the commits | Earlier rows inside the commits' sections. A file holds whole versions, and one small `SET` of many large rows would have no bound. A 3,000-row write that changed 123 MB of rows was read back whole |
| How nodes know that it is on | Each share of a transaction says so | From the catalog, which a node does not have as of each commit |
| Who merges | The proxy. A node only fetches bytes | A node: decoding for hundreds of teams would fall outside their quotas and memory budgets |
| How an old cursor finds its epoch | Headers form a skip list | A listing of a day's 86,400 headers. It would also find unlogged epochs, in which an edge that had expired and been purged may differ |
| `txId` | The version times a million, plus the transaction's rank there | The version alone: several transactions share one. The transaction's id: it does not rise, and takes two numbers |
| Imports and expiry | Events that a selector must ask for | Events for everyone. A retention would send Neo4j's clients a kind that they do not know, all day |
| An end's second labels, by shard | The end's partition writes a record for the start's | A read by the writer, which ends blindness. Leaving them out, which would show an edge to a denied vertex. The price is that, with second labels, a shard's reader fetches other shards' files too |

**A query must wait for the archive.** Neo4j's client library takes `db.cdc.current()`, queries, and moves its cursor to the former if the query
was empty. So a query that ended at the frontier would lose the last second's events for good. Making `current()` the frontier instead would
give a new consumer events from before its snapshot. The wait also lets a consumer ask in a tight loop.

## What went wrong

- A restore of a graph with the feed on took the schema and then failed. Its attachments name no real vertex, their captures copied that, and
  primaries refused them as another partition's. The simulator makes no such restore. Trying the two features together by hand found it, and
  `DrillsTest` now does.
- `seq` first counted hidden events, so gaps told a limited user that a hidden property had changed.
- Two of ten broken variants were not reliably caught by seeds. Reading rows without verdicts passed 100, and a missing fence was caught at seed 1
  once and not in six seeds later. Each now has a test that arranges its race.

## Measurements

`bench churn --size 1 --nodes 4 --memory-percent 40 --rate 1000`, so 750 writes a second, on 21 cores that other work kept at a load of 75 to
150. That is far below half of the peak, which such a machine could not serve. The feed was switched in turns during one run. One JavaScript
consumer read every event, and the lag is from `txCommitTime` to its arrival.

| Cores used by all servers, in turns of 18 s after the first three | |
|---|---|
| Off | 2.11, 1.99, 1.85, 1.97 |
| On | 2.04, 2.02, 2.09 |
| On, with the consumer | 2.00, 2.05, 1.90 |

So the cost is at most about 4%, and within the noise. An earlier run left the proxy out by mistake, and had means of 1.51, 1.48 and 1.48 over five
turns each. Fixed costs are large at this rate, so the share may be higher near the peak.

| Lag in nine turns | |
|---|---|
| Median | 1.03 to 1.19 s |
| p99 | 1.57, 1.62, 1.62, 1.63, 1.71, 1.78, 1.88, 2.29 and 2.34 s |

The aim was a p99 of 2 s. A second of that is the epoch. A backlog of 363,002 events, with the large write above, was read in 15 s.

Neo4j's Kafka connector itself has not been run. Its client library's source was read for the statements that it sends and the fields that it
requires.
