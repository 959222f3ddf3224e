# A version number stood for a history

**Found by** the tester of recovery (the follower), and the tester of leads (the feed and erasure), on real processes.

**How it showed.** A cluster was stopped, and put back to a snapshot of its disks and bucket.

- Its follower ran on, copied new checkpoints beside the lost epochs, and said that it had every write. A restore gave 1,000 payments that never existed.
- A cursor of the feed was accepted once the cluster had passed its version again. The consumer missed 100 payments.
- `admin erase` believed the follower's report, and left a deleted note in the copy.

**Cause.** Such a cluster repeats its versions and its owner epoch. Only a mark, which adds the random id of a leader's office, tells the two histories apart. A follower
asked about one only as it opened its stores, and nothing else asked at all.

**Fix** (K17, K19, K20, D3).

| Who | Now |
|---|---|
| A follower | Sees the directory only through `FollowedHistory`, which passes on no reply of a new office until the directory has confirmed the last mark |
| Its report | Carries that mark, and the leader drops one of another history. A refused follower reports its copy as empty and unpruned, so the lag grows and erasure waits |
| A restore, and a rebuild | Headers and descriptions list their offices, and are joined only where those agree |
| A cursor | Has a mark, or a digest of its event's epoch |
| The directory | Remembers 65,536 offices, not 1,024, and vouches for no earlier mark. Only a node's own mark is still excused, since it could stop the directory |

Reading gave three more instances:

- Disks that are put back by under 10 s keep the bucket, which then has the headers of both histories. A restore or a rebuild took those that reached furthest.
- A copy that was put back under a running follower got a gap, and was reported as whole. The follower now looks for what it last wrote.
- Raft's empty entry at the start of a term counted to the office before, where the other history has a commit.

**Before `admin finalize`.** Replies have no offices, so a follower asks for a status whenever there is something new to copy. Headers are joined by the names of the ones before.
A cursor has its new ending at every level, and release 0.4.0 passes over it. No other way was found, short of refusing the feed during an upgrade.

**Copies that release 0.4.0 has mixed.** The follower is refused at its next start. A restore passes over a checkpoint that is dated after the epoch to which it seems to
lead, and so gives the lost history whole, or refuses. The later checkpoints can still be restored by name or time.

| For an event's cursor | Why not |
|---|---|
| The mark that the proxy has at hand | An event would get another id at each reading, and a consumer that was behind the snapshot would be refused needlessly |
| The office of its version, from the header | Only from level 4 |
| Looking for its transaction in the archive | Ids of transactions repeat too |

**A wrong guess.** Marks were to replace the follower's check that the cluster's bucket has the copy's last header. The test of two simulations with one seed then failed:
machines that are put back with their memory repeat their office too. So both stay.

**What it costs.** About 100 bytes a header. A running follower makes ten one-byte reads of its copy a second. A cursor is about 14 characters longer.

**What stays.**

- A cursor that release 0.4.0 gave out has nothing to check, and is still accepted in another history that has passed its version.
- At level 3, where only the disks were put back and kept the bucket, `latest` gives the history that was given up until the new one has passed its last version.
- While no follower runs, the directory of a cluster that was put back shows the copy's report as of the snapshot.

**Tests.** `PutBackTest` takes seeded sequences of snapshots, backups, settings, rebuilds and restores, at both levels. Three more are in `FollowerTest`, and two in `OfficesTest`.
The broken variants are K17h, K17i, K19b and K20a to K20f.
