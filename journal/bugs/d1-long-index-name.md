# A long index name killed the directory for good

**Found by** independent testing under stress (a model).

**How it showed.** With 300 labels that carry a second label, `CREATE INDEX` on that second label with a name of a million characters made
each member halt as soon as it led, again after every restart.

**Cause.** An index on a second label has a part for each carrier, and each part was encoded with its own copy of the name. The directory
adds the parts after the proxy has checked the catalog's size, so a command of 1 MB made a catalog of 300 MB, which no message can hold. A
later new carrier adds parts too, with no check at all.

**Fix.**

- The proxy refuses an index or constraint whose name and properties take over 16 KiB. The directory allows 1,024 indexes and parts, so
  whatever it repeats is now bounded, however many proxies act at once. The limit is not in the state machine, where it would change how
  old logs replay.
- Version 3 of the catalog lists each name once. A limit alone would have left a cluster that already has such an index unable to start, or
  one new carrier away from that.

**Cost.** Names between 16 KiB and 1 MiB are now refused. The directory's log, snapshot and catalog have a new version.

**Tests.** `CatalogLimitsTest` and `IndexPartsTest`. Both failed before the fix.
