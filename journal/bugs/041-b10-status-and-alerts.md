# B10: `status` said "Serving." and no alert fired, while the bucket or every proxy was dead

Found by the tester of upgrades and monitoring (five finds) and the tester of the core (one), on 0.4.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `status` exited with 0 from a machine that could reach only the directory, 25 s after the bucket died | A node without an answer counted as sound | A live node that does not answer is a trouble, with its address | `SilentNodesTest` |
| A full bucket stopped the archive and the feed, and no node reported it until a flush was due | Only jobs and barriers told `UploadCheck` of their uploads | The node's parts get their store from `BucketWatch`, which follows every put | `RefusedArchiveTest` |
| No alert for dead proxies, a dead member or refused uploads | The metrics had only some parts of the verdict, and the rules only some of those | `keystone_troubles` and `keystone_storage_bucket_trouble` are the verdict's two halves, and each has a rule | `AlertsTest` |
| Each election resolved the alerts on the cluster | Only the leader has those metrics, and the rules kept its `instance` | The rules drop the labels, and take the last value while nobody leads | `AlertsTest`, with a real Prometheus |
| Each good `/health` after the first had no body | A constant `Reply` owned a buffer that its first sending used up | A reply is sent as a view, and one made of an array cannot be released | `RepeatedProbeTest` |

The verdict was written three times: in `status`, on the status page, and in the rules. The page's was the weakest, since it ignored the bucket. `ClusterStatus.troubles` and `Troubles` now make it for all three.

## Choices

- The finder proposed to fail only if *no* node answers, and otherwise to use the heartbeats. Those do not say that objects are missing, so one silent node could still hide a loss. Any silent node now counts.
- A node has 1.5 s to answer, which a busy machine can miss. `status` asks up to three times, and reads the directory again each time, so a node that has just died is then reported as dead.
  One longer wait would have held up every `status` beside a killed node, and then have used an old picture.
- `max(max_over_time(…[30s]))` would bridge an election too, but it makes a single bad sample last 30 s, which fires a rule that waits for 10.
- `RefusedArchiveTest` still failed after the fix, while the script passed. Its mock of a full bucket let the trial uploads through, and now refuses them too.

## What it costs

`status` must reach the storage nodes to exit with 0. A new leader still starts a stalled job's ten minutes again.

## Mistyped JVM flags (F2)

Found by the reviewer of the design. Proxies and nodes ran with `IgnoreUnrecognizedVMOptions`, so that systems without huge pages would start, and that hid users' mistakes too. The launcher now asks for huge pages only on
Linux. `ShippedSettingsTest` shows it.
