# A text index on a label's key went online empty

The tester of indexes, a model, found it on 0.3.0. After an import of 16 MiB, `CONTAINS`, `ENDS WITH` and `STARTS WITH` on a key gave 111,
200 and 11 rows, and none once a text index on that key was online. A full-text index on a key found nothing either.

## Cause

A backfill reads a segment's column copies in place of its records. A key is no stored property, so the copies had no column for it, which
`Label.shows` took for "no vertex has a value". With no column to read, `ColumnReader` fetched no keys. The file was empty, or lacked some
stretches if the index also had a rare property, and counted as complete.

No test took that path with an index of terms. A segment earns copies only past 4 MiB, and never from a flush. The simulator's tiny limits
looked as if they reached it, but they were derived from one another so that a stretch ended after one vertex, which never earned a copy.
The simulator already had a text index on a key.

## Fix

The key is now one of the columns that a pass asks for. `shows` answers for it, so a stretch whose keys were not copied is read from its
records. The limits of copies are a record of their own, `CopyLimits`, which the simulator sets.

## Repair

Nothing in a wrong file shows that it is wrong, and it may be partly filled. So every file of terms on a key, over a segment of more than
4 MiB, is distrusted unless its name ends in `.keys.idx`. `SegmentRef.isWhole` is the one judge: a search scans the segment, and the index
job builds the file again. A checkpoint's snapshot is never amended, so searches of an old one go on scanning.

| Option that lost | Why |
|---|---|
| A flag in the segment's reference | It needs level 2, so nothing could be rebuilt before `admin finalize` |
| New ids for those indexes, given by the directory | The same, and a backup's catalog would bring the old ids back |
| Rebuilding only empty files | An index on a key and a rare property is wrong without being empty |

0.3.0 keeps names as they are and never gives this one, so the rule also holds for files that it builds after a roll-back.

## Cost

Each such file is built once more, and its segment is scanned until then. Over a large segment such a file is always an object, even when it
has no entry.

## Tests

- `LargeIndexesTest` compares each kind of index with a model along [the paths of large data](../../docs/testing.md#paths-of-large-data). Four
  of its cases failed without the fix. Its first version passed without it, because it loaded by a flush.
- `KeyTermRepairTest` attaches an empty file, and reads before the rebuild, after it and at a checkpoint. Both cases failed without the fix.
- `StoredClusterTest` opens a cluster and restores a backup in which the unchanged 0.3.0 built two such indexes.
- The simulator's variant I1a puts the bug back.
