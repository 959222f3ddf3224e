# A constraint that was still being built was said to be rolled back

**Found by** the tester of statements.

**How it showed.** A `CREATE CONSTRAINT` that timed out said "is still being built ... and was rolled back" in one message. The constraint stayed.

**Cause.** The message quoted the timeout's, which ends in a word on what was undone. So did the message that counts committed batches. Only
`LastingEffects` left that word out.

**Fix.** `KeystoneException.reason()` gives a message without it, and all three use that. It costs nothing.

**Test.** `EndedStatementTest` times a build out at each of its first waits, with and without an idempotency key, and a later batch.
