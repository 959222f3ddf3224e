# Scans together delay short statements past their bound

**Found by** the measurer of 0.3.0, a model: four scans beside 12,000 traversals a second had 182 requests refused. On four cores they were
[late, and none was refused](030-h1-flushes-after-an-outage.md#relatives-that-did-not-show).

**Cause.** The manual makes two promises. Long reads sleep enough to keep short statements' waits within a bound, and each sleeps for at most ten times its work, and
not at all in the second half of its timeout. By the second, 11 scans take at least a core, and later all that they can. No pace keeps both once that is
more than is spare. This explains the model below. It need not explain the four scans, whose first 100 ms, and whose compiling, are not paced either.

**Attempt.** I removed the limit of ten times. These are 29 s of `LongReadPaceTest`'s model, where short statements take two of four cores, and nothing times out.

| Scans | Short statements' median, ms | Refused, of 29,000 | Scans' cores | A read of 400 ms takes, s |
|---|---|---|---|---|
| 16 | 8 | 0 | 1.6 | 3.3 |
| 16, with no limit | 7 | 0 | 1.2 | 4.5 |
| 24 | 40 | 0 | 2.0 | 4.3 |
| 24, with no limit | 6 | 0 | 1.1 | 7.6 |
| 32 | 36 | 10,404 | 2.7 | 3.8 |
| 32, with no limit | 5 | 0 | 0.9 | 11.4 |
| 64 | None answered | All | 4.0 | None answered |
| 64, with no limit | 6 | 0 | 1.0 | 18.2 |

**It was not kept.** It keeps one promise by dropping the other, and leaves a core idle. Real scans would also all reach the second half of their timeout, and
then run unpaced together. A fix has to let only so many long reads run at once and fail the rest as retryable, which "they still finish" rules out.

**Test.** `LongReadPaceTest.manyScansTogetherGetNoMore` failed until [long reads queued](../long-read-queue.md).
