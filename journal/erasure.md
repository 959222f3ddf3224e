# Erasure that can be shown

## The problem

A quarter of an hour after `DETACH DELETE`, a name was still in the bucket and the disk caches, and went into a new backup. Nothing bounded that time.
Reading the code for every place that holds a value found more than the report did:

| Place | Why it stayed |
|---|---|
| An old segment and its index files | No merge need ever reach it. An overwritten row leaves no tombstone, so counting tombstones misses `REMOVE` |
| A tombstone | It holds the key, which may be an address |
| The log's files | An idle log never rolls. Files are recycled without being cleared, and a damaged one is kept |
| The disk cache | A file is freed only when all of its blocks are dead |
| Objects that a crash forgot | They were swept only if a later term ran a job, and imported ones never |

## Who keeps the time

| Option | Why not, or why |
|---|---|
| Encrypt each person's data, and destroy the key | The store does not know whose a value is, and edges belong to two vertices |
| The directory raises a version on a schedule | Every partition would be rewritten at once, and it adds replicated state for what decides no answer |
| A timer for each term or process | Moves and restarts would put it off for ever |
| **Stamp each segment with when it began to hide something** | The duty travels with the manifest, through moves, restarts and restores. A wrong clock changes only when |

The command needs no state either. Whether a partition is purged through a version can be read from its manifest, so it only asks, and any node may restart.
It has two phases, since a node that scrubbed early could be sent an unpurged copy by a move.

The first design flushed only partitions whose logs held something. It needed three special cases: aborted prepares, a stale copy with an empty log, and idle
partitions under expiry. An empty flush uploads nothing, so now every partition is flushed.

## The default

A purge rewrites the whole partition, and any write to a vertex calls for one. By arithmetic, 80 TB every 4.2 days is 220 MB/s, against about 50 MB/s for
all other uploads at 300,000 writes a second. A day would cost seven times that. A month would cost little, but leaves no margin inside the month that
privacy law commonly allows. Seven days is a judgement, and the command serves whoever cannot wait. Keeping rows apart from old edges would let most purges
skip the slices, and is the next thing to try.

## The disk cache

Freeing every file with a dead block would empty the cache. Zeros with valid checksums would be adopted as data at the next start, or returned to a read
that raced. So dead pages become gaps with an inverted checksum: a scan steps over them, and a reader takes them for damage and goes to the bucket.

## Tests

`ErasureTest` in `node` searches every byte of the simulated bucket and disks, through moves and power losses; 60 seeds passed. Its namesake in `acceptance`
searches every file of a real cluster and of a new backup. Half of the simulator's runs take erasure's steps every second.

The test of the default time found a fault at once: nodes never scrubbed, because each waited for all partitions to have two live copies, and a node's image is
current only for its own.

The first run on real processes never returned, though every simulated one had. The command's routing moved only when it took a new version, so it went on asking
nodes that no longer led; the simulated poll had been handed the directory's own image. `backup` had the same fault. Then a sweep counted only at the partition's
current primary, so moves kept restarting it. With both mended, the command took 56 s beside `churn` (size 0.5, four nodes, 600 traversals a second, one node
killed and restarted, one run on a busy machine). No request failed, and none of 58,516 checked answers was wrong.

## The schedule

The steps are timed from `--erase-within`, and leave a ninth of it, 19 hours by default, for the purges themselves.

| Step | When, as a share of that time |
|---|---|
| Each partition is flushed | Every sixteenth |
| A partition that holds deleted or overwritten data is [purged](../docs/storage.md#space) | 50 to 70% of it after the earliest such change was flushed |
| The replaced objects are deleted | 30 s later |
| Each node deletes objects left by crashes, replaces its log files, and overwrites the unused parts of its disk cache | Every sixteenth |
