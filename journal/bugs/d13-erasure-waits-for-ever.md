# Erasure waited on conditions that never cleared

**Found by** independent testing of storage (a model).

**How it showed.** `admin erase` never returned while one edge in a hundred was written with a time before the cutoff, and from then on each
such flush had its whole partition rewritten. It also never returned on a node whose disk cache had once failed to make a file.

**Cause.** A partition counted as purged only if no segment held an expired edge, and each flush added one. The cache chained every deletion of
a file into one future, so the first failure failed all later scrubs.

**Fix.** A flush leaves out the edges that have expired at its own version, as a merge does (E3). An import that was attached after the
erasure's version does not count against it. A scrub remembers nothing: it lists the cache's folder and deletes every file that is not in use,
and drops a file that it cannot overwrite. It still fails while such a file remains.

**What was tried.** The plan was to exempt a segment that holds only later changes, going by the version of the one below it. That is unsound:
a flush puts an import below changes that are older than the import, and a small segment is folded into the next flush. It would have reported a
false erasure. Keeping the late edges out of the bucket needs no such proof.

**Cost.** One test of its time for each flushed edge of a type that expires; not measured.

**Tests.** `LateEdgesTest`, which also catches the broken rule E3b, and `ScrubAfterFaultTest`.
