# Moves and builds filled the bucket, and stalled under load

**Found by** the runs at the peak and at full size.

**Cause.** A node gave way only to its own lookups, and hedged whatever the store's queue was. Builds wait mostly for their own pace, and lose a job at each change of primary.

**Fix.** Hedges follow the store's queue. Background work did too, but that kept standbys cold, and was undone. `SharedBucketTest` fails without that. [Sharing the bucket](../bucket-share.md) has the options, the costs and what failed.

**Left.** A node still gives way only to its own lookups. The move of 137 s was not reproduced, and builds are about as long as they were.
