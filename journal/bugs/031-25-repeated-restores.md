# Repeated restores in place put erasure off

**How it showed.** Each restore in place keeps all earlier clusters' history for a checkpoint's life, K, which is 30 hours by default. The deadline allows for
that once. A restore every 29 hours kept deleted data for ever, without a word. [The earlier entry](030-c3-exceptions-to-the-deadline.md) has three ideas that failed.

**Cause.** Two promises contradict each other: the deadline, and "you can restore to another time for 30 hours". Something must give, and the product chose silently.

| Option | Verdict |
|---|---|
| Release each inherited cluster at its own time, which format level 3 would allow | Not enough. The second cluster's first checkpoints name the first's segments, deleted rows included, and so does whatever is restored from them |
| Cut the new stay short at the deadline | It deletes history in the midst of a disaster, which cannot be undone |
| Refuse every second restore | It breaks the documented way to try another time, even when the deadline is days away |
| Refuse only one that could pass the deadline, before it changes anything, and offer `--delay-erasure` | Chosen. Nothing is lost, and the operator decides |

What a checkpoint holds may have waited for a purge already, so it is due 2K after that checkpoint's time. The restore looks at the checkpoints of the clusters that an
earlier, finished restore has replaced, and is refused if K from now is later. Backups do not count, since erasure does not reach them. A first restore is never refused.

**Cost.** An old cluster's first checkpoint is 24 to 30 hours old, so a second restore needs the flag from somewhere in the six hours after its loss. The times are
the new cluster's settings, since the bucket does not record the earlier one's.

## Last labels

The record of a deleted vertex's last labels waits until the earliest checkpoint has it. After a restore in place that was the empty cluster's checkpoint, so the
record waited K again. Such checkpoints are now passed over, and inherited records go in the next round.

**What stays.** I expected that to close the matter, and it does not. The record waits K, then for a purge, then K in a checkpoint, which is the whole deadline. A restore in
place during that last K adds another. Giving purges a third K less would cost 38% more uploads for them by arithmetic, and no time at all is left for them once `--history` is over 4/15 of
the deadline. Neither that nor an earlier purge for these records alone, which has the same limit, was built. What is late is a keyed 64-bit digest and its labels.

**Tests.** `RepeatedRestoresTest`, whose three cases failed without the fixes. Its earlier case asked that the first history go while the second stays, which would not have erased
anything. `ErasureDeadlineTest` has the sum that stays open. Nothing here was run on real processes.
