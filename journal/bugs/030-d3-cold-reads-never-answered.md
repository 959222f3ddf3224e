# Ordinary reads of cold data never answered

The tester of sizes, a model, found four on 0.3.0. Each was a shortcut that had been priced in memory.

| Read | On 0.3.0 | Cause |
|---|---|---|
| A filter with `LIMIT 25` | Passed a timeout of 30 s, where `LIMIT 20000` took 1 s | Every reply began again with a step of one block, and ended at its third miss |
| A filtered page by key | Refused after 20 s, on every try | One step looked up to 65,536 keys, each in a block of its own, before it would scan |
| A page by string key after an upgrade | The same | An old list of strings has a run for each page, so a seek read and sorted every key |
| The 10,000 largest edges, with an index | Passed 30 s, where it took 1.8 s without | Each entry was confirmed by a walk of a supernode's group, and again at every step |

## Fix

- A bounded scan's steps grow with its replies, as an unbounded one's did.
- Both searches for a bound, by keys and by an index, now have one owner, `Shortcut`. It charges what they fetch and what they walk, and
  gives up for the rest of the scan once an allowance is spent. The cursor carries that fact and the bound, so no reply repeats the search.
- The lookups of a wide round are joined into ranges where they lie close together. So following many entries of any index, or a range of
  keys, makes no more requests than a scan. That also covers a text search with very many hits, which has no fall-back to a scan.
- Old lists of strings are not sought. Nor are new ones, when their runs together would give over 262,144 keys.

Counting trips found three relatives. An index on a filtered property made a page by key read every match, 107 trips in place of 3, so the
seek now goes first if the index names many rows. The pages of an index were fetched one a round while a cutoff was learnt. And a seek's
guess that keys would pass ended each reply at the next partition.

By reading, `BestSoFar` could learn from rows of a step that lacked bytes, and keep that if the step's partition was then refused. It now
learns only while nothing is wanted. That was not reproduced.

## What lost

Choosing between index and scan by a cold price in the planner: a page of an index may have one match or 256, so an `IN` list would have
been taken for a wide range and scanned. Giving up by bytes fetched: a hundred large records would have been enough to scan a whole graph.

The first came back in part. A tester of the fix, a model, found the top 10,000 of 1.2 million cold vertices still 2 to over 10 times slower
with an index. Joined lookups take few more trips than a scan, but each trip waits for the slowest of many more requests. The planner now
scans a cold segment where a low estimate of the entries, which counts only pages between other chosen ones, is dense.

## Cost

An ordered limit that needs more than the allowance now scans, where some of those were quicker by lookups. A wide round may read up to
32 KB that it does not need between two lookups. Neither was timed. The cursor is a few bytes longer; 0.3.0 ignores them, so it needs no level.

## Tests

`ColdTripsTest` counts the bucket's round trips for 14 scans, each with and without limits and indexes, in one partition and in 32, and for
lookups and hops. On twice its present data, 15 of its 16 cases failed without the fix:

| One partition of 120,000 vertices | Plain scan | Before | After |
|---|---|---|---|
| A filter that nothing passes, `LIMIT 100` | 8 | Over 500 | 16 |
| A rare flag, by key, `LIMIT 100` | 8 | 101, of which 95 in one reply | 12 |
| A rare flag, by an indexed property, `LIMIT 9000` | 8 | Over 500 | 13 |

`ShortcutTest` counts the pages of a supernode that are opened, and `OldKeyPagesTest` checks that old strings are scanned.
