# A second import behind a slow bucket failed on a read

**Found by** a run of the earlier testers' scripts on 0.3.0 (models), with a bucket of 1 MB/s.

**How it showed.** The import waited its turn, and then ended with "Waited 20 s for storage nodes to answer a read". At 1 MB/s it passed twice, on
0.3.0 too, and was nearly written off as gone. At 400 kB/s it failed at the first try.

**Cause.** It must read what the first import has just stored, to learn the properties' types. Its three kinds of read each had their own
patience: one or two waits of 20 s, as for a statement. Which of them gave up was not established.

**Fix.** All three share one way to wait: up to ten more attempts, for each partition in a scan, while the directory answers.

**Cost.** If storage nodes or the bucket are really gone, an import takes over three minutes to fail, and its labels may be closed meanwhile.

**Test.** `SlowImportReadsTest` withholds the nodes' answers for 50 s, and failed before. On real processes at 400 kB/s, the second import now succeeded after 240 s.

**Seen on the way.** At 400 kB/s, the *first* import [failed to upload](030-found-commands-confused-slow-and-silent.md).
