# Batches that only read were refused as writes

**Found by** the tester of history (a model).

**How it showed.** A `CALL { } IN TRANSACTIONS` without a write failed in read access mode, and under `asOf`.

**Cause.** The checker took every batch for a write.

**Fix.** Such a statement is a read, unless it has an administrative call, which acts at once there. Under `asOf` its batches and later clauses
share the statement's snapshot. A second tester found that such batches still counted as committed, so that no failure was retryable. They no longer do.

**Another bug.** Batches and projections make the name of the creation stamp, and an attempt then took today's catalog. At a checkpoint from
before that name, `gds.graph.project` so failed after 20 s if the schema had changed since. An attempt now keeps a checkpoint's catalog.

**Tests.** Two in `CheckpointTest`.
