# `expireBefore` drops a datetime's fraction of a second

**Found by** independent testing of the core (a model). **Open**, and in release 0.2.0 too, by reading.

**How it shows.** After `expireBefore` with 12:00:00.900, edges of 12:00:00.100 and 12:00:00.800 stay, and so `admin erase` keeps them too. No edge expires
early, and `retentions()` shows the cutoff that holds.

**Cause.** `Expiry` stores the cutoff for datetimes in seconds.

**What was considered.** None of these was built.

| Way | Why not |
|---|---|
| Round up | Later edges of that second would be lost |
| Refuse a fraction | `datetime() - duration(...)` nearly always has one |
| Store the nanoseconds, and judge that second's edges one by one | Reads would be exact. But a manifest notes a segment's times in seconds (`TimeSpread`), and a purge ends when no segment may hold an expired edge. With a live edge in the cutoff's second it would never end, or else would be reported as done too soon |
| Also note each segment's earliest nanosecond | This should work, and is what is left to try. It takes new versions of the catalog's and the manifest's formats, and changes when erasure is reported |

**Test.** `FractionalCutoffTest.anEdgeEarlierInTheCutoffsSecondExpires`, which is expected to fail.
