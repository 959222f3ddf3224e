# Small nodes refused a list that was within the limit

**Found by** a check of the manual against the real system (a model).

**How it showed.** With `--memory 128m`, `WHERE a.p IN $list` failed for 90,000 strings of 205 bytes, as too large for a storage node. The manual
allows 64 MiB, and the message advised splitting a transaction that only read.

**Cause.** A node takes requests of 17 to 64 MiB, by its memory. The proxy kept a list to itself only if it had over 100,000 items, whatever their size.

**Fix.** It also keeps the values of a read that take over 8 MiB, and tests them itself. The node's bound stays for writes, and for the
writes that a read must see, since it keeps a small node from running out of heap. Release 0.2.0 had it too, and the manual now states it.

**Cost.** Such values are no longer looked up in an index, even on a large node, and the stored values that they are compared with travel to the proxy. Not measured.

**Test.** `LongListReadTest.aListOfMoreBytesThanANodeTakesIsAnswered`, which failed before.
