# SHOW INDEXES left keys out

**Found by** independent testing of the clients (a model).

**How it showed.** JDBC's `getIndexInfo` omitted a label's key. Neo4j lists an index for every unique constraint.

**Cause.** A key is where a vertex is stored, and has no index. `SHOW CONSTRAINTS` listed it.

**Fix.** A key is listed as an index that is online and owned by its constraint, as other unique constraints already were. `db.awaitIndex` takes its name, and `DROP INDEX` says
to use `DROP CONSTRAINT`.

We first left this open, for fear of programs that drop each index that they are shown. But whether a constraint becomes a key depends on whether its label happened to be empty, so such a
program already failed on some databases, and fails on Neo4j.

**Cost.** A program that reads the list must skip rows with an `owningConstraint`. Two of our own tests compared the whole list with what they had made, and now do so.

**Tests.** `KeyIndexTest`, and `MigrationsApplyTest` for a library that drops what it is shown.
