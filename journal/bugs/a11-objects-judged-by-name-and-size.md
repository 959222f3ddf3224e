# Backups and caches judged an object by its name and size

**Found by** the audit of the journal and docs, and by independent testing of the operators' tools and of suspected losses (all models).

**How it showed.**

- One flipped byte in the bucket: `backup` succeeded, `--keep` removed the last good backup, `restore --check` found no damage, and the restored
  cluster could not read the partition. Later backups reused the bad copy even after the bucket was mended.
- A cluster that was put back to a snapshot of its folders made objects of the same names and sizes again. Backups, and nodes whose disk
  caches had been left out of the snapshot, then gave the abandoned history's data.
- A `.backup` file that had been renamed, to keep it, lost its objects at the next run.

**Cause.** A backup recorded the checksum of whatever arrived. Names were made only of counters, which a rewind repeats. Pruning saw only
files with the numbered name.

**Fix.**

- `ObjectCheck` verifies every byte of an object, on download, on reuse, in `--check` and before a restore finishes an upload. A download goes
  to a temporary file, so a failed one no longer ruins a copy that other backups share.
- Every new name of a segment or index file holds 64 random bits (`BucketLayout`). An import's messages keep their names, which the other
  processes must work out.
- What was copied under the old names cannot be trusted, so format 3 of a backup says that its copies were vetted. Copies that only older
  backups name are fetched once more: a corrupt one is replaced, which also mends the older backups, and a sound one that differs stops the
  run. Disk caches of version 2 are discarded.
- Any file in the folder that reads as a backup holds its objects, whatever its name. `--keep` removes only numbered ones, and a renamed one
  can still be the folder's latest.

**What was tried.** Following the footer down to every page would have needed a reader for each structure of each version. Every page ends
in its own length, so walking backwards needs none. Two things made that harder than it looked: a trailer may itself end in zeros, like the
gap after it, and eight zeros are a valid empty page, so a zeroed page would have passed. Gaps are therefore bounded by what the writer
leaves. Comparing only footers with the bucket, to spare fetching old copies again, was dropped: two histories that differ in one value can
have the same footer.

Independent testing (a model) found a gap in the first fix: a renamed backup that was damaged was passed over in silence, and an older one
restored. Since its age cannot be read, the operator must now name the backup.

**What is left.** A page of under 128 bytes, or one beside the gap at a slab's end, passes if exactly its bytes are zeroed. An old backup
with a corrupt object is now refused whole, where it used to restore with one partition unreadable.

**Cost.** The first backup after the upgrade fetches everything, and nodes start once with empty disk caches. Each copy is read twice, the
second time mostly from the page cache; not measured. Names are up to 14 bytes longer.

**Tests.** `ObjectCheckTest`, `BucketLayoutTest` and `BackupSeriesTest`.
