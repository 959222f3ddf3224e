# A follower in a second bucket

## The problem

A trial ran `backup --to-bucket` beside payments, and lost the cluster and its bucket 20 s later. Of 4,273 acknowledged payments, 3,276 were gone. The
archive had them all within a second, but only in the bucket that was lost. The aims were to lose at most 5 s with 80 ms to the second bucket, for under
3% of the main job's CPU. [The protocol](../docs/protocol/followers.md) has the rules.

## What was chosen

The copy has the same objects under the same names, so `restore` did not change. The follower uses what backups had: `Passage`, `EndpointList`, `Notice`,
the reading of descriptions, and the restore's choice of a chain of epochs. None of the options that lost was built, so their reasons are arguments.

| Question | Chosen | What lost, and why |
|---|---|---|
| Who copies | A process of its own | Nodes that write to both buckets would tie flushes and the archive to a far store. The store's own replication keeps no order, so a header could arrive before its files, and erasure could not tell when deletes had arrived |
| What it holds in the cluster | One logged report | A pin would keep it from ever falling behind, but a dead follower would then hold erasure and the bucket's size hostage. A lasting session would get the whole image, and tick five times a second |
| How it finds new epochs | The directory's frontier, and each header's link to the one before | A day has 86,400 headers, whose names do not sort by version, so a listing takes 87 requests. It lists only when it is over 64 epochs behind, or after a rebuild |
| How it finds imports | It decodes each file of changes, which also checks it | Naming them in the header needs a new format of header and of `ShardOrder`'s reply, and spills would need it too. It is the first thing to try if the follower's CPU matters |
| Two followers | No lock: only what can never be needed again is deleted | A lease in the directory does not stop a paused process's delete. The removals of K11 hold everyone up for an hour after a kill |
| What may be deleted | What no plan after the archive's start names, and no checkpoint up to it | "What no description names" is wrong for a named checkpoint: one of its objects may be in no other checkpoint yet, and be in the next. "What the source has deleted" would copy a disaster |
| Sharing a bucket with backups | Refused, by both | A backup's pruning would take imports for garbage, since only files of changes name them. And erasure must reach the copy, but never backups |
| After `take-bucket` | A new bucket | Nothing tells a cluster that has moved from a clone that was started with production's settings. The clone's follower would prune production's copy |
| Who measures the lag | The directory | A follower's own metric ends with the follower, and knows nothing of writes that the archive lacks |
| Before `admin finalize` | Refused | It could copy, but the directory could not log it, so erasure would claim too much |

Two mistakes were caught on paper. A follower with no header was to resume from its latest description. If that was a named checkpoint, and was then dropped, the
later epochs had no base, so it now waits for a scheduled one. And a follower that reopened its stores was to reserve the bucket again. Had someone emptied
it meanwhile, the follower would have gone on adding headers with no checkpoint, and reported no lag. It now ends when its reservation has gone.

One broken variant survived at first. The twin cluster of the test was refused for its mark, so the check of the last header was never reached. The test now has both.

## Measurements

MEASUREMENTS

## Not done

- The copy of a large graph by several machines. One process copies about as fast as a backup's worker, and `Share` could divide a checkpoint in the same way.
- A standby that replays as it goes. Recovery still takes a restore, with up to six hours of changes.
- Reading the copy back, as each backup does. That would cost the whole graph in traffic between regions, four times a day.
- It has not run with more than four nodes. By arithmetic, 1,000 nodes write 63 files an epoch beside their spills, and it copies 64 at once.
