# Python's driver never heard that a write had failed

**Found by** independent testing of the clients (a model).

**How it showed.** `with driver.session() as s: s.run("CREATE ...")` raised nothing for a duplicate key, a missing parameter, a failed
constraint or a half-done `IN TRANSACTIONS`. In a loop, the next `run()` raised the error, and its own statement was never sent. Neo4j raises
from the failing call.

**Cause.** The proxy answered `RUN` with success as soon as the statement was planned, and ran it when `PULL` came. That driver's `run()`
waits only for the answer to `RUN`, and closing a session swallows the errors of a result that was never read.

**Fix.** `RUN` is answered at the statement's first row, or at its end. An auto-commit write holds its rows until it has committed, so that
answer is now its outcome, with or without a `RETURN`. One rule for all statements also covers `CALL db.awaitIndexes()`, and a read that lacks
a parameter. Since a commit may now come before `PULL` is taken, a `PULL` that has arrived is answered even if a `RESET` stands behind it.

**Cost.** A client that waits for the answer to `RUN` before it sends `PULL`, as reactive drivers do, waits until the first row. A statement
in batches that returns rows can still fail after its first row, as it can on Neo4j. Speed was not measured.

**Tests.** `BoltSessionTest.runIsAnsweredWithTheOutcomeOfAStatementThatHasNoRow`, which failed before the fix. Four cases there and in
`MovingConnectionTest` had expected a success for `RUN` before a failure, and now expect the failure.
