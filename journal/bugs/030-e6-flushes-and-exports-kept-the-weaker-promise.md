# Flushes and exports kept the weaker of two statements

**Found by** a review of the manual (a model), which listed [where its pages disagree](../operators-promises.md). Neither was run on real processes.

| The changelog said | The product did | Fix | Test, which failed before |
|---|---|---|---|
| A partition is flushed within five minutes of a write | Not while it was moving or short of a copy, so that the absent copy could catch up from the log. That is when a write most needs the bucket | The flush no longer waits for that | `UpkeepTest` |
| Export and import name what is left out | They were silent about roles, identity providers and audit rules | One more line, if any differ from a new cluster's | `OmissionsTest` |

**Cost.** A node that returns may find more of its partitions flushed past its log, and then takes their manifests. That was not measured.

The five minutes still start again with each new primary. Idempotency keys and expired edges are still named only in the manual.
