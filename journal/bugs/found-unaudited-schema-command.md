# A schema command with an unknown outcome got no audit line

**Found by** reading the code, while fixing [failures after a change](b8-failure-after-the-change.md) (a model).

**How it showed.** `CREATE INDEX` failed as unknown while the directory's answers were lost. The index was there, and the audit log did not say
who had made it. So it was for a constraint whose build outlasted its statement.

**Cause.** Schema commands wrote their line only after a success. Changes of users, teams and expiry already went through `Audit.recording`,
which also records an unknown outcome.

**Fix.** Schema commands go through it too. One that `IF EXISTS` or `IF NOT EXISTS` leaves with nothing to do still gets no line.

**Cost.** None.

**Test.** `UnauditedSchemaChangeTest`.
