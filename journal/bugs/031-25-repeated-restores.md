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

That was expected to close the matter, and did not. The record waits K, then for a purge, then K in a checkpoint, which is the whole deadline. A restore in
place during that last K adds another. A tester, a model, took it from there.

| Option | Verdict |
|---|---|
| Give purges a third K less, everywhere or only for these records | 38% more uploads for them by arithmetic, and no time at all is left once `--history` is over 4/15 of the deadline, as `2d` of `7d` is |
| Allow less history, or a shorter stay after a restore | Running clusters would lose history that they were promised |
| Refuse a first restore too | It stops a recovery from disaster, for the sake of a digest |
| Seal the records with keys that rotate | Sound, but rotation is needless: only another cluster can keep them too long |
| **Seal them with one secret that the bucket never holds** | Chosen. A restored cluster has no use for the records, since checkpoints do not come back, and it has no way to read them |

The catalog's secret would not do, since every description holds it. The new one is in the directory's image, from level 3. A record's id also held 32 bits of
the vertex's unkeyed hash, so that it lay in the same partition however many there were. It now shares only the partition, whose number is fixed for as long as a cluster
needs its records. The same secret protects the records in backups.

**Cost.** Eight bytes in each change of the image. A record takes a second digest, an AES key wrap and up to 15 more bytes, and a limited user's read of a checkpoint looks in two places. None of that was timed.

**What is left.** Opaque rows can outlast the deadline. They show that something in a partition was deleted at some version. Records from before `admin finalize` are plain, and have
gone within one deadline of it, or a checkpoint's life more after a restore in place. The replaced cluster's members hold the secret, so the manual says to wipe its disks.

**Tests.** `RepeatedRestoresTest`, whose first three cases failed without the fixes. Its earlier case asked that the first history go while the second stays, which would not have erased
anything. The fourth deletes one vertex in two clusters with one catalog, and finds nothing in common between the records. It replaces a sum in `ErasureDeadlineTest` that no
settings could meet. K13d is the old behaviour, and K13e forgets the plain records. `LastLabelsTest` asserted the 32 shared bits, and now asserts the partition, with seven of them.

`ErasureTest`, on real processes, required the vertex's id to be in some file before the erasure, which is no longer so. It now requires the id to be in no file even then, and
the record's sealed bytes to be there before the erasure and gone after it.
