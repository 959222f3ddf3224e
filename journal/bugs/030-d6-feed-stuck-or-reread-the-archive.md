# A consumer of the feed stuck at a large write, or read the archive many times

**Found by** the testers of connectors and of applications (models).

| | 0.3.0 | Now |
|---|---|---|
| A consumer with a quota of 32 MiB, behind another team's write of 36,000 edges | `LimitExceeded` for good | Gets its events |
| One query for 8,001 events, after an outage of 20 s | 5,325 MB in 33 s | 258 MB in 2.2 s |
| The slowest of about ten queries, at 180 flushes a second and a slow bucket | 16 s, with A6 fixed | 9.5 s. The others took 2 to 5 s |

Each is one run, on shared cores. The last includes the wait for the archive, which was not timed apart.

**Cause.** A file's records were in any order, between its commits. So a reader fetched whole files, was charged for them, and fetched them again for
each 8 MiB of events, and for each query. After an outage, every file spans the whole epoch. At most 16 were fetched at once.

**Fix.** Rule D7. Records are sorted, in blocks behind an index, and a reader fetches the earliest blocks that fit its window, up to 128 at once. The
window follows the team's quota. One row can be larger than any window, so the proxy holds that on its own account while it is judged.

The index is a feed record of version 0, which 0.3.0 passes over as outside the file's versions. So there is one writer and no new format, and the
fix works before `admin finalize`. A file without an index is read as one block, a section at a time.

**What lost.** Cutting a stall into many epochs needs the catalog at each cut, and does nothing for one large transaction. A plain merge holds a
block of every file, and a stall can leave a spill for each of 16,384 partitions.

**Cost.** A node sorts each file's records on its loop. It counts their memory towards the file's size, so files of small records are smaller.

**Limits.** If more than about 500 files overlap, or fewer under a small quota, blocks are read again, in proportion to that number. Files of 0.3.0
are still read again for each window. A row whose two states exceed half of the proxy's `--query-memory` is refused.

**Tests.** `ChangeFeedTest.aSmallQuotaGetsPastAnothersLargeWriteAndLargeRow` failed before. `EpochMergeTest` bounds bytes, memory and round trips,
and catches the broken variant D7.
