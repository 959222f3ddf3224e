# The first expiry rewrote every segment, and index builds waited behind it

**Found by** a review of the main job after the last fixes (a model). `churn` completed 0, 1 and 0 index builds in two minutes, where it had
completed 14, and its verdict did not notice.

**Cause.** There were four, of which only the first was known.

| | What rewrote data that had not expired |
|---|---|
| 1 | [The fix for whole floats](e1-whole-floats-never-expire.md) put "floats count" into the digest by which merges recognise a stale segment. The first cutoff flipped it |
| 2 | A retention on a type with no time property declares one, which changed the same digest. That is what a user meets after a plain import. One digest stood for all types, so a small type's retention rewrote the large ones too |
| 3 | The time for erasing expired edges ran from when their segment was *written*. An import's time is 0, so its first expired edge made a purge due at once, and so did that of any segment older than four days |
| 4 | That purge merged the whole partition, though an expired edge hides nothing in another segment |

Index builds stopped because a partition ran one background job at a time, and chose a merge whenever one was due.

**Options.**

| Option | Why, or why not |
|---|---|
| Take the switch out of the digest, and trust old notes | An erasure would miss the floats, dates and fractions that old segments never noted |
| Treat old segments as "may hold expired edges" until an erasure | No upload at first, but the scheduled purge would rewrite the graph within five days, and nothing would be dropped for space meanwhile |
| Judge old segments by their footers | A footer bounds a column only if it is all integers, and gives no counts. It is used only to skip a segment that lacks the type |
| **Read each such segment once, and amend its reference** | Built, as `SurveyJob`. It costs the reads of one index build, and no upload |
| For cause 3, keep in the catalog when a type began to expire | It misses a cutoff that first reaches the data months later. It also needs a wall clock in the directory's state machine |
| **Note in the reference when its first edge was seen to have expired** | Built. It is one more manifest for each rewritten segment |

**Fix.**

- A segment notes every kind of time that could ever expire, with its exact earliest and latest, under a digest for each declaration
  (`TimeNotes`). Nothing in it depends on what expires. The exact earliest is also what lets a cutoff have a fraction.
- A time property that only expiry asked for, with no window, makes no segment stale.
- If an earlier release wrote a segment while its types already expired, which its digest shows, its time for erasure still runs from when it
  was written. Otherwise an upgrade would put a deadline off by five days.
- Purges, merges, surveys and index builds each have their own slots, memory and record of failures. Edits know segments by name, so an index
  build and a merge may work on the same one. A merge keeps above a running purge.

**Traps.**

- A survey notes all declarations, so it would have hidden that a segment is stale. It leaves those to the purge.
- An index can now become ready while a merge that began before it is running, whose output would then be scanned by every lookup. A merge
  indexes its output by the catalog of that moment.
- An index build can outlive its segment, whose object is deleted 30 s after a merge replaces it. It skips such a segment.
- A flush that absorbed a segment dropped no expired edge, and so had to keep the segment's age. It now drops them.
- `FailingBackfillTest` had counted on a merge that happened only because the failing build kept a flush from absorbing. Its rows are now large
  enough to need merges.

**A test that had passed by luck.** `FullRoomTest` failed after this change, with 101 writers still waiting three seconds after an outage. Over
eight seeds it failed four times, and on the release before, four times too. The first guess, that flushes waited for a tick to get a slot,
changed no figure at all. The wait was the installer's: each replica looked for a replicated manifest ten times a second, and writers had no room
until all three had. It is now told at once. The backlog drains at about 500 writes a second in place of 420, and 12 seeds of 12 pass.

**Measured**, on 8 cores of a busy machine: `churn --size 2 --nodes 4` at 4,000 a second built 14 indexes, of 7.7 s on average, with 1,243 µs of
CPU a traversal. The commit before the fix for floats built 14, of 7.5 s, with 1,172 µs.

**Still so.** A cutoff that passes over a tenth of a partition has the segments that hold those edges rewritten for space, and an unsliced
import is one segment. A segment of release 0.1.0 is rewritten once, with or without expiry.

**Tests.** `StartOfExpiryTest` and `LongPurgeTest`, with the broken variants X4a and X4b.
