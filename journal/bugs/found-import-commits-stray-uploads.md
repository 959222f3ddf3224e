# An import committed segments that had gone to another bucket

**Found by** a search for the same mistake as in [the swap just after a flush](found-copy-swapped-in-just-after-a-flush.md), and at the same time by independent testing of that fix (models).

**How it showed.** The endpoint failed over to a copy that was 6 s old while an import uploaded. The import reported 40,000 vertices loaded, with 5 segments in one
bucket and 11 in the other, and the label could be read from neither.

**Cause.** A command read the marker once, before its first upload. [The fix for A3](a3-flush-proves-its-bucket.md) proved only the uploads of nodes' jobs, and a flush takes
imported segments into its manifest unseen.

**Fix.** Before an import or a restore attaches its segments, each process reads the marker again, has its uploads sealed, and reads the last byte of each object and then the
seal (`UploadsProof`). If any of that fails, nothing is loaded.

**Cost.** One small read for each object, 64 at a time. An import now also fails if the bucket is out of reach, or is being handed over, just as it ends. Not measured.

**Test.** `StrayUploadsTest`. With the proof taken out it fails, since the import reports success. A restore shares the code, and has no such test of its own.
