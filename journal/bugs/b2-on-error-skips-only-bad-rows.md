# ON ERROR skipped good batches

**Found by** independent testing (models) of transactions, Cypher and suspected losses.

**How it showed.** `CALL { } IN TRANSACTIONS ON ERROR CONTINUE` dropped batches and reported success while its team was over its quota, its
proxy was stopping, an import held its label, a constraint was dropped, or its user's rights were narrowed. Yet an overflow in `sum()`,
which is a row's fault, ended the statement.

**Cause.** `InTransactionsStep` sorted failures by their Java class. It swallowed every `KeystoneException` but an unknown outcome, and an
`ArithmeticException` became one only at the top of the statement.

**Fix.** `KeystoneException.isFaultOfData` lists what a batch's rows can cause, so a code that is added later ends the statement unless
somebody decides otherwise. `LimitExceeded` has both kinds under one code: a string, list or row that is too large is the data's fault
(`ValueTooLarge`), but memory, the size of a commit and a quota of names are not, and would fail every later batch too. An overflow is
converted where a batch's work ends. A dropped constraint no longer fails a batch at all, since it is
[planned again](a6-plans-follow-the-catalog.md).

A statement's later batches are also work under way. They wait for their team's quota and are not refused, and a proxy that is stopping
lets them run until 5 s before its end, which leaves time to report the count (`LaterBatchesTest`).

**Cost.** A statement that used to run to its end through an outage now stops, and says how many batches committed.

**Tests.** `FailedBatchesTest`. Nine of its ten codes, and the overflow, failed before the fix.
