# A constraint that was still being built was said to be rolled back

**Found by** the tester of statements.

**How it showed.** A `CREATE CONSTRAINT` that timed out said "is still being built ... and was rolled back" in one message. The constraint stayed.

**Cause.** The message quoted the timeout's, which ends in a word on what was undone. So did the message that counts committed batches. Only
`LastingEffects` left that word out.

**Fix.** `KeystoneException.reason()` gives a message without it, and all three use that. It costs nothing.

**Test.** `EndedStatementTest` times a build out at each of its first waits, with and without an idempotency key, and a later batch.

## The fix cut users' own messages

**Found by** the tester of the day's fixes, before any release. After a committed batch, a guard's "Locked, retry with order 4711" became "Locked".

**Cause.** `reason()` looked for its words in every message, also in those that quote the user's text or values.

**Fix.** It leaves faults of data whole, since none of them says what was undone. `FailureReasonTest` shows it.
