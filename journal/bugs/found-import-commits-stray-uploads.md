# An import committed segments that had gone to another bucket

**Found by** reading, in a search for the same mistake as in [the swap just after a flush](found-copy-swapped-in-just-after-a-flush.md) (a model).

**How it showed.** In a test, one of an import's uploads was acknowledged and not kept, as when the endpoint has an empty bucket or a copy for a moment. The import
reported success, and its partition could not be read.

**Cause.** A command read the marker once, before its first upload. [The fix for A3](a3-flush-proves-its-bucket.md) proved only the uploads of nodes' jobs, and a flush takes
imported segments into its manifest unseen.

**Fix.** Before an import or a restore attaches its segments, each process reads the marker again, has its uploads sealed, and reads the last byte of each object and then the
seal (`UploadsProof`). If any of that fails, nothing is loaded.

**Cost.** One small read for each object, 64 at a time. An import now also fails if the bucket is out of reach, or is being handed over, just as it ends. Not measured.

**Test.** `StrayUploadsTest`. A restore shares the code, and has no such test of its own.
