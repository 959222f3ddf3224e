# Warnings that were cut from the manual without a fix

**Found by** the audit of the journal and docs (a model), in commits 9649ef58 and 14ca70e7.

| The warning | Now | Test |
|---|---|---|
| The blob service's signature does not cover the body | [Fixed](f-signature-leaves-out-the-body.md) | `ChangedBodyTest` |
| Parquet's buffers are estimated by the mean row | [Fixed](d2-limits-checked-after-the-work.md) | `ParquetMemoryTest` |
| Import learns a stored type from a few values, and may miss a mixture | [Fixed](b9-import-guesses-from-too-little.md) | `GuessesTest` |
| Sorted unflushed values lie outside the memory budget | [Fixed](d2-limits-checked-after-the-work.md) | `IndexMemoryTest` |
| A lookup that matched over a million cold rows was sometimes refused | [Fixed](d11-one-cold-read-overloads-itself.md). Five such lookups of 1.1 million rows, on nodes of 64 MiB, all answered | `ColdRoundsTest` |

Two loosened tests were put back with them. `DiskCacheTest` is in [its bug's entry](d10-corrupt-copies-stay.md). `MoveTest` had been made to
hold flushes back, since a young process's warm-up flush could fall into a replica's short outage, and force an image on it. Without that
line it failed for 3 seeds of 60. Such a flush now waits until the partition is whole again, which `ShortOutageTest` shows.
