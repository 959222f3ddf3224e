# Merges that take many jobs

## The problem

A purge was one job for a whole partition, and took minutes for 5.6 GB. A job ends with its term, so a partition whose primary changed more often than that was
never purged. A segment was as large as its partition too, so it was resident, copied to disk or indexed all at once or not at all.

## Options

Only the last of each table was built. The others were judged by reading the code.

| Option | Why, or why not |
|---|---|
| Fixed cells of the hash, each with its own stack and its own merges | No state to keep. But every flush would be split over 32 cells, or be merged 32 times |
| No stored plan: apply the policy to the stack at each hash, and narrow the inputs | Thresholds fall differently in neighbouring ranges. A flush would be used up in the middle, and its dead bytes would stay in memory and in the bucket until the last range came due |
| Keep a job's partial upload, and resume it | Nothing is published until the end, and segments stay huge |
| **One sweep in order of hash, with its cursor in the manifest** | The policy is unchanged, but counts *runs* where it counted segments. A merge that has begun always ends. Cuts need not line up |

The first plan chose each job's range from the footers. A supernode's pages count towards the block that follows them, so each of its fifty neighbours would
have had a job of its own. A job now simply counts what it reads, and stops at 192 MiB.

| For a supernode | Why, or why not |
|---|---|
| Make the cursor's edge id visible to readers | Every walk, and degrees from totals, would have to clip |
| **Publish its pieces, but read none until the last** | Outputs are live below the cursor's *hash*, and inputs from it on. That one rule covers both cases, and readers only pick segments by a range |

The cursor is in each reference of the merge, and not in the manifest's head. So pinned snapshots, backups and restores carry it with no code of their own.

## What it needed besides

- **Erasure.** A job may drop a tombstone while the row's bytes remain in an input that is only partly used up. Inputs therefore inherit what all of them hide.
- **The window's end** was found by a pass over all young inputs. It now goes about twice as far as the job is expected to, and the job stops where the pass did. Fixing
  it once for the whole merge would miss a type whose edges are all in a later range.
- **Small pieces.** A purge cuts a slice of 20 MB as often as one of 4 GB, and an import writes a segment for each of its buckets. A run whose segments average under
  6 MiB is rewritten by itself.
- **Stand-ins** waited five minutes before any large rewrite. They now begin purges, and go on with any merge.

## Measured

Real processes on a heavily loaded machine, one run: one partition of 6.27 GB (4 million vertices, 213 million edges), no disk cache, ten edges deleted, and
`admin erase`. The primary was killed once a minute and restarted, and soon took the lead back.

| | |
|---|---|
| The purge | Ended after about 240 s and four kills |
| Its output | 31 segments of up to 206 MB, from 9 terms |
| `bench audit` | Ten edges fewer, and nothing wrong |

The earlier code was not run the same way. In `LargeMergeTest` a supernode takes twice as long to read as any term lasts, and its purge ends.

The simulator runs two thirds of its clusters with jobs of 512 bytes, at the same CPU for ten seeds (479 s against 465). It caught four of five broken variants
within 17 seeds. It missed a scan that ignores live ranges in 40, so that one is left to `StoreModelTest`. A hundred seeds also missed
[a real loss of data](bugs/merge-lost-a-claimed-input.md).

## What is left

- An index build or a survey takes a large segment of an earlier release in one job.
- The bound is on distinct input. A long list whose tombstones survive is folded twice, and a group is read again for each range that divides it.
- An index lookup asks the filter of every segment of a run.
