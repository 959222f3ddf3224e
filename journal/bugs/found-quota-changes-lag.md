# A lifted quota went on holding a team back

**Found by** reading the code (a model), and then shown on real processes.

**How it showed.** Quotas were lifted through one proxy, while a team used another that had no other work. A write that was waiting to pay went on
1.3 s later, against a promise of 200 ms. And 250 ms after a quota of memory was lifted, four statements of four were refused under it, as not retryable.

**Cause.** The teams' settings came from the catalog of the last snapshot, and were taken up only when a transaction began or did work. One that
waits does neither, and a new one took them up before it had its own snapshot.

**Fix.** They come from the latest tick. A transaction takes them up whenever it sees a new catalog, as it does its rights. While one waits to pay,
its thread asks for a tick every 100 ms, and reviews the shares too. The write then went on after 120 ms, and none was refused.

**Cost.** Ten ticks a second on a thread where a team waits. Not measured.

**Tests.** `QuotaChangeTest`. All of its cases failed before the fix.
