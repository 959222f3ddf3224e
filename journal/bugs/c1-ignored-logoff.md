# An ignored `LOGOFF` kept the previous user

**Found by** independent testing of the clients (a model).

**How it showed.** A pooled connection of Python's driver 5.28 changed its user from an administrator to a limited reader, and went on with
the administrator's rights. `verify_connectivity()` sends `LOGOFF`, `LOGON` and `RESET` in one packet.

**Cause.** A `RESET` that has arrived makes the session ignore everything before it. It ignored the `LOGOFF` and the `LOGON`, and the `RESET`
then led to `READY` with the old identity. A `LOGOFF` after a failure, or inside a transaction, kept the identity too.

**Fix.** `LOGOFF` is handled before any rule that ignores requests. It always ends the transaction and forgets the user, and from there only a
`LOGON` leads on. Out of turn it also closes the connection, since answering it with success inside a transaction would turn the client's
next statements into auto-commit ones. A `LOGON` without a `LOGOFF` closes the connection likewise. Reading the code showed one more way to
lose the message: it could be refused for lack of memory as it was decoded. Messages without fields are no longer charged.

**Cost.** None.

**Tests.** `ChangeOfUserTest` tries each state. All of its 15 cases failed before the fix. The refusal for lack of memory has no test.
