# Two regressions from planning batches in stages

**Found by** independent testing of the fixes (a model), within an hour of their landing.

**A time changed from stage to stage.** `WITH timestamp() AS run`, then batches that stamped rows with `run`, then batches that deleted every
row with another stamp: all were deleted. A constant is computed on first use, and [each stage](a6-plans-follow-the-catalog.md) got a copy of
the constants in which it was still unset. For the same reason an earlier clause's `1 / $zero` failed inside each batch, and `ON ERROR`
skipped them all. The fix for [unread items](found-unread-guard-is-skipped.md) closed both: in a statement that writes, such an item is
computed where it stands. The tests of stages had used no constant whose value depends on when it is computed.

**One long key of a map ended a load.** [`ON ERROR`](b2-on-error-skips-only-bad-rows.md) had stopped skipping limits other than those on a
value, and the length of a name had been left out of these. It is now the row's fault, as is a vertex with too many edges to delete in a
batch. The limit on the values that one read compares with stays a failure of the statement, since it depends on the size of the batches.

**Cost.** None.

**Tests.** `BatchClocksTest.aTimeIsTheSameInEveryLaterStage`, and the last two cases of `FailedBatchesTest`.
