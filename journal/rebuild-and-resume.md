# Rebuilding a partition, and copies that resume

Three things were left after [history](history.md). Losing a partition's three disks took a restore of everything, which gave up what the other
partitions had taken since. A backup or restore was one process that started over. And the number of partitions was fixed for good. None of the
options that lost was built.

## A lost partition

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the contents reach a node | The node logs the manifest, and then the directory appoints it | Appointing an empty primary and attaching segments. A copy that is absent means an empty partition, so a crash in between would serve nothing as the answer |
| The archive across the loss | It skips to the rebuild, which takes a checkpoint | A made-up spill with the mended edges. A checkpoint from just before the loss would have them applied twice |
| Entries of constraints | All are dropped and built again | An exact repair. An entry and its owner may each be on either side, and a value that came back may since have been given to another vertex. The build already finds that. The price is a scan, during which a duplicate can get in and end the constraint |

The plan lacked one step. A write that was prepared in the lost partition may still be on its way to the directory, and could commit after the
others have been read, which leaves half an edge. So the rebuild first raises the fence for every write. `RebuildTest` holds such a tick back,
and fails without that.

The keys of lost idempotency records cannot be listed, since no other partition has them. The command gives the partitions and the time.

## Resuming

A backup to a bucket is a checkpoint's description and objects under their own names, so it needed no format, and `restore` reads it as it is.
Workers need no messages: each takes the names that hash to it, and whoever lists them all writes the description. The store's own copy would
save the traffic, but would verify no page, and works only within one provider.

A restore's uploads used to belong to its session, and went with it. They now have term 0 in their partitions' folders, so the existing sweep
takes what is left over, once no restore can attach it. Keeping the source's names was simpler, but two clusters that were restored into one
bucket would then share objects. The replay does not resume, and neither does a restore that dies between taking the schema and attaching.

## More partitions

Each segment is rewritten once for each new partition, by a merge of that one input. Merging a whole partition would have made one job of
gigabytes, and lost the slices by time.

The first version put vertices in several partitions. I had assumed that a merge stops at the end of its input's live range. It only started
at the beginning, since no input had ever ended early. A drill on real processes found it. Every seed of the simulator now divides its last
restore by three, and the first catches that variant.

## Measurements

One run of `churn` at size 1 with 750 writes a second, on a machine that other work kept at a load of over 100. After ten minutes the directory
and the storage nodes were killed, and their folders deleted.

| What | Result |
|---|---|
| From the last write that came back to the last that was acknowledged | 0.44 s. The aim was 3 s |
| `restore --in-place`, with 101 MiB of changes | 48 s, of which about 25 were before the replay. The command used 34 s of CPU. The aim was a minute |

The aim is for size 4 at several times that rate of writes, which was not run. The replay grows with the changes, so it may be missed there.
