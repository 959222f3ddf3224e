# A GQL status gave only its class

**Found by** independent testing of the clients (a model).

**How it showed.** A division by zero had the status 22000, where Neo4j gives 22012, and every syntax error had 42000 for 42001.

**How wide it was.** 129 statements, nearly all of which fail, were sent to Neo4j 2026.08 and to release 22c4b910. The statuses agreed only
where Neo4j too gives the bare 22000. Errors of the schema had 50N42, which is not even their class.

**Cause.** The status was derived from the error's code, and neither follows from the other. `ArithmeticError` is 22012 or 22003. `SyntaxError`
is 42001, but 22003 for a literal that is too large, 22G03 for a wrong type and 22007 for a date that cannot be parsed.

| Option | Why, or why not |
|---|---|
| More `ErrorCode`s that share a Neo4j code | Code that tests for one code would have to test for several, and metrics are labelled by code |
| Guess the status from the message | It breaks when a message is reworded |
| **The exception carries a status, and each code has a default** | Chosen. About 30 places name a more exact one. A failure that only restates its cause, as after committed batches, keeps the cause's |

**Left as it is.** Neo4j also sends a chain of causes, with statuses of its own, which Keystone does not. Where the two refuse a statement at
different stages, as with a parameter of the wrong type, the code differs and so may the status. A date with a month of 13, as text, is 22007
here and 22000 there.

**Test.** `GqlStatusTest` asks both servers, so it has no expected values of its own.
