# `expireBefore` dropped a datetime's fraction of a second

**Found by** independent testing of the core (a model). It was in release 0.2.0 too, by reading.

**How it showed.** After `expireBefore` with 12:00:00.900, edges of 12:00:00.100 and 12:00:00.800 stayed, and so `admin erase` kept them too. No edge expired
early, and `retentions()` showed the cutoff that held.

**Cause.** `Expiry` stored the cutoff for datetimes in seconds.

**What was considered.**

| Way | Why not |
|---|---|
| Round up | Later edges of that second would be lost |
| Refuse a fraction | `datetime() - duration(...)` nearly always has one |
| Store the nanoseconds, and judge that second's edges one by one | Reads would be exact. But a manifest notes a segment's times in seconds (`TimeSpread`), and a purge ends when no segment may hold an expired edge. With a live edge in the cutoff's second it would never end, or else would be reported as done too soon |
| Also note each segment's earliest nanosecond | Built. It takes new versions of the catalog's and the manifest's formats, and changes when erasure is reported |

**Fix.** A cutoff has billionths, for floats as well as datetimes. A read still judges a column of datetimes by its seconds, and unpacks only
the values in the second that the cutoff divides. A cutoff must have passed, so `expireBefore(..., datetime())` may now wait a second longer.

**Test.** `FractionalCutoffTest`.
