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
| How it finds imports | It decodes each file of changes, which also checks it | Naming them in the header needs a new format of header and of `ShardOrder`'s reply, and spills would need it too. |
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

Three runs of `churn` at size 1, with 4 nodes on 7 cores, on a 32-core machine whose load from other work was 40 to 60. The second bucket was the local service
with `--latency 80ms,80ms`, and shared two cores with the follower. The lag is the metric, read twice a second for 52 s, in whose second half a named checkpoint made the follower
copy about 700 objects. The follower was then killed, and the copy restored into a new cluster. A separate client had noted when each of its writes was acknowledged.

| Traversals a second | Lag, usually | At worst | The oldest write lost | The follower's CPU, as a share of the servers' | While it also copied the checkpoint |
|---|---|---|---|---|---|
| 14,000 asked, 10,900 served | 1.2 to 2.6 s | 7.9 s | 1.5 s before the kill | 0.09 cores, 2.0% | 5.0% |
| 10,000 | 0.9 to 2.4 s | 2.4 s | 2.1 s | 0.12 cores, 2.4% | 5.3% |
| 10,000, with a profiler | 1.1 to 2.3 s | 2.3 s | 1.4 s | 0.13 cores, 2.4% | 5.3% |

- An epoch is a second long, and its header reached the copy about a second after it ended.
- The 7.9 s were the archive's own. With the cluster overloaded, and nodes benched for slow disks, one epoch began 6.2 s after the one before. Its
  predecessor's header was in the first bucket by then, but reached the copy only 6 s later, so it seems to have waited to be logged.
- The checkpoint took about 4 s of CPU, which by default is spent once in six hours.
- The follower was a minute old. Of its samples, 43% were the compiler's, and 3% were the decoding of changes, which had been expected to be the cost.
- None of the runs held the benchmark's p99 on that machine. No run without a follower was made beside them, so its effect on the servers' own CPU and latency is not
  measured. It asks the directory for the history's state ten times a second, and logs about one entry a second.

By hand, on real processes with `--history 1m`: the second bucket was killed for 40 s, the whole directory for 12 s, and the follower was paused for 100 s, until it had
fallen behind. It recovered from each by itself, and `status` showed each. `admin erase` then took a deleted text out of the copy.

## Not done

- The copy of a large graph by several machines. One process copies about as fast as a backup's worker, and `Share` could divide a checkpoint in the same way.
- A standby that replays as it goes. Recovery still takes a restore, with up to six hours of changes.
- Reading the copy back, as each backup does. That would cost the whole graph in traffic between regions, four times a day.
- It has not run with more than four nodes. By arithmetic, 1,000 nodes write 63 files an epoch beside their spills, and it copies 64 at once.
