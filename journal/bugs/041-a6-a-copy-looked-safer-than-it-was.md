# A follower's copy looked safer than it was

**Found by** the tester of leads (damage), and the checker of promises (the lag), on real processes.

**How it showed.** With one byte of a segment changed in the copy, `status` said that it had every write, `restore --check` exited 0, and the restore failed. After a
rolling restart of the members, a dead follower's lag was 4 s, while its copy lacked a write that was 46 s old.

**Cause.** Nothing read the copy back, and `--check` only looked for the checkpoint's objects. Each member timed the lag in memory, from when it first saw a version.

**Fix** (K19, K21).

- `--check` reads every page.
- `CopyAudit` finds the copy's latest point as a restore does, lists the copy, and reads objects back in slices. It copies again what is missing or damaged. For a missing
  header the epochs are copied again from the checkpoint. What it cannot mend makes the copy count as empty. It shares a lane with pruning, so it cannot bring back what
  that has just erased.
- The directory keeps the logged dates of the epochs that a copy lacks (`ArchiveDates`), and the lag is at least their age. Level 4 has them in the snapshot. At level 3 a
  member that starts from a snapshot falls back on the checkpoint before the copy's end, so the lag can be too high, but is not reset.

| For the lag | Why not |
|---|---|
| The follower reports the date of its last epoch | An idle hour before the next write would count as lag, and it would wait for level 4 |
| The nearest date by version, of an epoch or a checkpoint | Tried. The first write after an idle checkpoint showed a lag of that checkpoint's age |

**What it costs.** `--check` takes as long as reading the graph. A follower spends up to a twentieth of one lane on audits, and reads its copy back at most once a day.

**What stays.** Damage is found only when its object is read back, which for a large copy takes days. A damaged header or description is reported, and mended only by the next
checkpoint. Times before the latest checkpoint are not audited. The time for which a copy has been unpruned, and the age of writes that the archive itself lacks, still start
again when every member restarts.

**Tests.** `CopySafetyTest`, and the broken variants K19c, K21a and K21b.

**A test that depended on luck.** At level 3, `CopySafetyTest` allowed the lag to be 30 s too high, for the time between the checkpoint and the first write
that the copy lacks. That time depends on the follower's threads, and was once 31 s. The bound is now the checkpoint's own age.
On a crowded machine, its case of damage failed too. Simulated time runs on while a command's workers wait for a core, so the day's reading had happened before the damage.
A new follower now meets the damage, and gets as many rounds as it needs. So no test holds a follower to mending within 30 s.
