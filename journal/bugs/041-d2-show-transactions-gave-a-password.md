# SHOW TRANSACTIONS gave a password, and others' literals

**Found by** the tester of rights (`finds/040-rights/show-transactions-gives-password-from-shell.js`, and `one-parameter-breaks-show-transactions.js`).

**How it showed.** An administrator set `:param password` in the shell and made a user with it. The shell sends all its parameters with every
statement, so a later report carried the password too. A user with `SHOW TRANSACTION` read it from `YIELD parameters`, and signed in.

**Cause.** The text decided whether parameters were withheld, but all that were sent were shown.

**Fix.** Only those that the parser found in the statement are shown. A statement that a procedure runs cannot be a command, so a password
cannot be used without the text saying so.

Two relatives:

- A limited user was refused others' parameters, but got the same values from `currentQuery` when they were literals. It now gets the text
  that the audit log has. The owning proxy sends that as a last field. Redacting on the asking proxy would have needed no new field, but a
  query arrives cut at 2,000 characters, and the words of an unclosed string then pass for names. A proxy of 0.4.0 sends no such field, so
  its queries show as empty to limited users during an upgrade. The tester of the fix found that redaction kept `true` and `false`, as it
  always had in logs. It no longer does.
- A parameter of 99 levels is legal, but the answer wraps it twice more, and the asking proxy then refused the whole list. Anything deeper
  than half the limit now counts as too large to show.

**Test.** `ShownTransactionsTest`. One case of `LibraryCallsTest` showed a parameter that its statement did not use, and now uses it.
