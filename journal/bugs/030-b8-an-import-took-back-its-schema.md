# A failed import took back a schema that a client relied on

**Found by** the developer of [the first fix](030-b8-a-commit-undid-a-rivals-schema.md) (a model), who left it as a known issue.

**How it showed,** on real processes:

- A client ran `CREATE CONSTRAINT ... IF NOT EXISTS` and the same for an index during an `import --from`. Both succeeded. The import failed, and dropped both.
- A killed import left its constraint, which went on refusing writes.
- Of two imports that started together with the same constraint, one failed because the name was taken. This was new.

**Cause.** The import published its schema before it knew that it would succeed. From then on anyone may rely on it, by as little as `SHOW INDEXES`.

**Fix.** Clients see none of it until the rows have passed every check. Constraints are tentative meanwhile (U8), so they end with the import's
session. Edges are ordered by a preview of the time properties. One command behind the fence publishes whatever the cluster then lacks, and
nothing is ever taken back. `SchemaUndo` and its counts of rows are deleted. No format changes, so it does not wait for `admin finalize`.

| Option that lost | Why |
|---|---|
| Have `IF NOT EXISTS` leave a mark | A new format, and a kill would still leave the schema |
| Never undo | Every failed import would leave its constraints |
| Publish after the rows | A kill between the two would leave the rows unguarded |

**Cost.** During the import, a write that breaks one of its constraints waits for 20 s and fails as retryable, where it was refused at once. A client
that creates a constraint on those labels makes the import [read its files again](030-e3-imports-failed-on-a-changing-schema.md). A second import with a like
constraint waits before it reads. The schema still stays if the import dies between that command and its commit, as its keys do.

**Tests.** `RivalImportTest` now runs whole imports. Its known-issue case showed the first symptom on the old code. The new cases were not run there: a script
on real processes showed all three symptoms before the change and none after, and also loaded an export in two parts.
