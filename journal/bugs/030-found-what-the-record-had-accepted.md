# Five faults that the journal had accepted as design

**Found by** a model that read the project's record. Each was then seen on real processes.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| `SHOW TRANSACTIONS` gave 1 of 201 while a proxy was paused | A silent proxy was left out | It fails as retryable, and names the proxy. So does the sum of costs | Neither answers while a live proxy is cut off from the leader |
| It gave 131 of 201 with no fault | An answer was cut at 256 KiB | It asks for further pages. A proxy of 0.3.0 has only the first | More messages through the leader |
| A statement gave 60,029 rows, nearly all after its token's expiry | Only a statement's start was checked | `RightsWatch` checks it with the rights | No transaction outlasts its token |
| After `admin erase`, `gds.wcc.stream` gave a deleted vertex's key, in its id | No proxy heard of an erasure | From level 2 the directory keeps its version, and a proxy with graphs asks each second | Graphs must be projected again |
| Just after a rebuild, 29 of 29 duplicates got in, and the constraint was dropped | It was built as a new one, which yields to writes | From level 2 it is `RESTORING`, and writes that take a value yield to it | Those writes wait for the whole build |

The first fix excused a proxy that the directory gave up during the wait, and so still gave 1 of 201. One that it had given up before was [left out too](030-found-a-paused-proxys-transactions-vanished.md).

A sixth, of idempotency keys after a rebuild, has [its own entry](030-found-a-rebuild-forgot-idempotency-keys.md).

**Tests.** `ActivityTest`, `HiddenDataTest` and `RebuildTest`.
