# A new cluster called its own bucket an old copy, and never flushed

**Found by** independent testing of the operators' tools (a model), in one of about twelve foundings with several endpoints, and then at will.

**How it showed.** With no fault, every node said that the empty bucket was an old copy, until `take-bucket` was run. An upgrade from release
0.1.0 takes the same steps.

**Cause.** A steward that finds the first marker has the directory record it, by renewing the claim. With several endpoints, a reading could
find that on one of them and end on another after the directory had done so. The steward then renewed the claim that it knew by then. The
markers were two renewals behind, with no stamp, and nobody mends those.

**Fix.** Finding the first marker renews only serial 0. The other renewal needs a reading that began after the steward had seen the serial.

**Cost.** None.

**Tests.** `FirstMarkerTest`. Its first form passed without the fix, because the same steward went on to write the marker in time.
