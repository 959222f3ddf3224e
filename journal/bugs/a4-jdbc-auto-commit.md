# JDBC's auto-commit statements ran as explicit transactions

**Found by** independent testing of the clients (a model).

**How it showed.** Of 200 withdrawals that returned a balance through Spring's `JdbcTemplate`, 52 were applied. Through the same driver,
`CALL { } IN TRANSACTIONS` and deleting a supernode were refused for not being auto-commit statements.

**Cause.** That driver sends an auto-commit statement as `BEGIN {tx_type: "IMPLICIT"}`, `RUN` and `PULL`, and sends `COMMIT` only when the
result is closed. The proxy ignored `tx_type`, so the rows left before the commit, which could then lose a conflict inside `close()`. Spring
ignores errors there.

**Fix.** `TransactionBlock` now holds what a client takes for one transaction. In an implicit block each `RUN` is a transaction of its own,
with `BEGIN`'s options and idempotency key, and commits before its first row. `COMMIT` only returns the bookmark, and cannot fail for a
conflict. A result that is left unread keeps its transaction open, so a later failure of its `PULL` says that the statement was committed.

Two ways of misleading the client came up while writing it. A failure that is waiting to be reported, such as a timeout between two `PULL`s,
could have been given in answer to the next `RUN`, which would then pass for committed. It now says that the statement was not run. And a
`PULL` could be refused for lack of memory, as retryable, after the commit. It is no longer charged.

**Cost.** An auto-commit write through JDBC holds its rows in memory until it has committed, as it does through the other drivers. A
`ROLLBACK` in an implicit block undoes nothing. Speed was not measured.

**Tests.** `ImplicitTransactionTest`, which failed before the fix, and `JdbcTest` with the real driver, `executeBatch` and an unread result.
