# Managers needed a right to write

**Found by** the tester of connectors (a model).

**How it showed.** On real processes, as in 0.3.0, a user with `ALL ON DBMS` and no `WRITE` was told that it "may not write". That happened for
`keystone.expireBefore`, and under an idempotency key for `CREATE ROLE`, which worked without one.

**Cause.** Both passed the check that turns readers' writes away early. A key was taken to mean a write to the graph, and expiry counts as one.

**Fix.** A key takes the right to write or to run some command. Readers stay out, since they could use up their team's keys with a `TERMINATE`. A
command of a user with `ALL ON DBMS` skips the early check, and each of its writes to the graph is still judged.

**No bug.** The same user was refused `CREATE INDEX`. As in Neo4j, that takes a privilege `ON DATABASE`. `ALL ON DBMS` only lifts the limit to the
user's own labels, which the manual had put too briefly.

**Tests.** A case each in `KeyedCommandTest` and `AdministratorsTest`.
