# A count was too high after a restore

The independent check restored a backup and at once counted 60,826 and 76 vertices, where there were 60,000 and 30.

A count [adds up segments' footers](../counts-and-keys.md), and took each segment attached above the snapshot to hold only new vertices.
That is true of an import. A restore attaches a whole stack in one version, whose upper segments replace and delete rows of the lower ones.
The error ended at each partition's first flush, and two small reproductions with real processes missed it.

Looking the keys up, as for flushed segments, was not built: no tally is kept for an attached segment, so a long count would start again
with each reply. Such a partition is scanned until it is flushed. `StoreModelTest` had imports but no restores. With restores, 18 of 20
histories failed, all on counts, and none fails now.
