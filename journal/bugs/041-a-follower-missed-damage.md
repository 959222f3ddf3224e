# A follower missed damage to earlier times, and left headers unmended

**Found by** the fixer of A6, by reading.

**How it showed.** A damaged object that only an earlier time needed was never read back. A damaged header or description stayed until the next checkpoint.

**Cause.** The audit began from the latest point, and knew only the objects that this names.

**Fix** (K21). Each round reads every listed checkpoint's description, looks for its objects, and fills any gap between headers. The daily reading goes through all checkpoints'
objects, and then through every header, file of changes and import. `CopyMending` replaces an object of any kind, once it has checked the cluster's own.

**Cost.** The daily reading covers the whole span of history, and no longer a quarter of it. Each object also takes one listing. It still uses at most a twentieth of one lane.

**What stays.** Damage that comes just after an object was read is found at the next reading, a day later or more. No period removes that. A damaged plan of the follower's own
has no original. It is reported as trouble, and not mended.

**Tests.** `CopySafetyTest`, and the broken variants K21c and K21d.
