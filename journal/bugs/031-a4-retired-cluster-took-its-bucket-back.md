# A retired cluster could take its bucket back

**How it showed.** After a restore in place, `admin take-bucket` on the earlier cluster exited with 0. After a write and an `admin erase` there, the
restored cluster could not read its graph. The manual said "never", and nothing checked.

**Cause.** A takeover looked only at markers, and a marker does not say whether a copy of the cluster or an heir wrote it. Reading the code for other
ways back gave two more:

| Way | Now |
|---|---|
| `take-bucket`, with or without `--unmarked`, by any cluster of a chain | Refused before it writes, and the heirs are named |
| `take-bucket` between a restore's takeover and its record as heir, a gap as long as the replay | Each writes and then reads the other's objects, so at least one fails (B11) |
| The heir had run `take-bucket` itself. The takeover then skipped an owner epoch, the source looked for the takeover record of the next one in vain, and a late write of its marker gave it the bucket again | The epoch comes from the bucket alone |

| Option | Verdict |
|---|---|
| Only refuse if there is an heir's record | Leaves the second row |
| Write a record before the takeover, and refuse on that | Simplest, but a restore that was started by mistake and stopped could not be undone, and the source's last second of writes would be lost with it |
| Have the restore compare owner epochs | A `take-bucket` that races with the takeover can choose the same one. So the heir writes serial 1, and looks for any higher serial, which every real cluster has |
| Have every node's lease look for heirs | It would also stop an earlier release's command. But a cluster that was given its bucket back before this fix, and whose heir was discarded, would stop on upgrade |

The simulated clusters had their own copy of the takeover, which lacked the third bug: its test passed before the fix. They now share `BucketTakeover`
with the commands, and the broken variant B11c puts that bug back.

**Cost.** Two listings for `take-bucket`, and one for each retired cluster in a restore. A cluster whose heir was discarded cannot come back; its
graph is restored again instead.

**Tests.** Two in `HandOverTest` and two in `RestoreTest` failed first. `SharedBucketsTest` has every retired cluster try. B11a to B11c.

**Not checked.** Release 0.3.1's `take-bucket` against a retired cluster that still runs 0.3.1 works as before, and no build can stop it. With
`--unmarked` and only some of the endpoints, the heir's record may be out of sight.
