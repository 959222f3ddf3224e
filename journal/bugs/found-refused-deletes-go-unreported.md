# A bucket that would not delete went unreported

**Found by** [a survey of the background work](d2-inventory.md) (a model).

**How it showed.** In a simulated cluster whose bucket refused deletes, as credentials without that right or an object lock would, nodes
reported no trouble and logged nothing. The garbage stayed, and with it data that should have been erased.

**Cause.** A failed delete went back into the queue without a word. A failed listing was logged only at the level `debug`.

**Fix.** A refused delete counts as a job that is set aside, in `status` and `/health`, until that object has gone. Any failure to delete or
list is logged, once a minute.

**Cost.** A message is kept for each object that is refused.

**Tests.** `RefusedDeletesTest`.
