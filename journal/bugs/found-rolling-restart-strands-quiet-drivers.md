# A rolling restart of proxies stranded quiet drivers

**Found by** independent testing of [the second fix for rolling restarts](e2-rolling-restart-of-proxies.md) (a model). It was a regression of that fix.

**How it showed.** Of 32 drivers that wrote every 4 or 10 s through a rolling restart of two proxies, 5 to 7 writes failed.

**Cause.** A driver keeps an expired table until its next request. The first proxy now stayed away for longer, so most such drivers got a table that
named only the second, which closed 7 s after the first was back.

**Fix.** A proxy notes when it hands out a table in which no other serves. If it is then stopped, it serves until 18 s after that table, or after the
signal if that is sooner. No wait covers every driver. One of 25 s was tried, and made a stop take 32 s, where `verify` allows 30.

**Cost.** Such a stop takes 25 s, and not 14.

**Tests.** `QuietDriverTest`. The tester's script had no failure in 345 writes.
