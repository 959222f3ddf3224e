# JDBC's exceptions did not say what was wrong

**Found by** independent testing of the clients (a model).

**How it showed.** For `RETURN misspelt`, `SQLException.getMessage()` was "error: syntax error or access rule violation". The variable and its
position were only in the exception's cause, which SQL tools do not show.

**Cause.** From Bolt 5.7 a failure has both a message and the description of its GQL status. JDBC's driver shows the description, and the proxy
sent only the status's class there.

**Fix.** The description ends with the message.

**Cost.** A failure is about twice as many bytes.

**Test.** `JdbcErrorTest`, which failed before the fix.

The same testing found that `cypher-shell`'s `:sysinfo` fails. That shell was never promised, and the manual now says so.
