# Every batch had the first one's time

**Found by** independent testing of the clients (a model).

**How it showed.** `timestamp()` and `datetime()` in `CALL { } IN TRANSACTIONS` gave one value for 600 transactions, so a reader that polled
for newer rows missed the later ones.

**Cause.** A clock is a constant of a plan, and constants were kept for the whole statement.

**Fix.** Each transaction of a stage has its own. It inherits those of the clauses before it, and
[these are now computed](found-unread-guard-is-skipped.md) where they stand, so `WITH timestamp() AS start` keeps its value.

**Cost.** A batch computes its constants again, and hashes a constant list again. Not measured.

**Test.** `BatchClocksTest`, which failed before.
