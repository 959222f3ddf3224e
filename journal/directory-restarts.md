# Letting a directory member back in

Raft assumes that a member remembers what it acknowledged and whom it voted for. One restored from an old disk, or given an empty one, does
not, and cannot tell. The probe that came with the design lost 20 acknowledged writes that way in JRaft.

## Options

| | Why, or why not |
|---|---|
| Come back under a new peer id, through a membership change | The probe lost nothing with it. But a restart of everything needs a second mechanism anyway, which must then cope with a log that ends half-way through a joint configuration. Not built |
| Ask every other member for its log, always | Simple, but five members could not readmit one while another is down. Not built |
| Keep Raft's membership fixed, and rebuild the member's disk before Raft starts | Built. Both cases end in one step: write a new folder atomically, then start JRaft on it |

## Why an empty entry is enough

The member asks the leader, which commits an empty entry and sends the state as of it. The member is not running, so a quorum of the others
holds that entry. Anything that the member acknowledged and that got committed lies before it.

Forgotten votes were the worry. With five members, the candidate that it voted for can be the one left out of that quorum, and the member
might vote again in the same term. The first thought was to carry vectors of process ids on every message. They are not needed: that
candidate asked for its votes with a log that lacks the new entry, so none of the quorum will grant one, and it cannot win. A member also
never votes in the term that it starts in, which is why no vote is stored at all.

When no quorum is left, the survivors stop too, and all compare. Stopping is always safe, since it is only another restart. The cost is
availability: after a power loss, two of three members are not enough. That is forced, since one of the two may have the old disk and the
other may have been lagging.

## What it gave for free

Damage is just an old disk. A torn log tail, a corrupt snapshot or a bad term file needs no repair code: the member keeps what is intact,
and admission brings the rest. A new cluster starts by comparing three empty logs.

## The bug that the model found

Admission knows nothing of JRaft, so it runs under the simulator against a model of Raft that is only as safe as its disks, with three and
five members. Sixty seeds passed. Seed 511 lost a committed entry:

1. The entry was on members 1 and 2. Member 1 lost its disk, compared, and stored the right log.
2. Between that write and its callback, it still reported its *old* log to anyone who asked.
3. Member 2 lost its disk in that window, which is fair, since 1 was repaired. It compared with the stale report and adopted a shorter log.
4. Member 1 then lost its disk again.

A member now reports the log that it is adopting from the moment it decides. 30,000 seeds then passed, and the suite runs 600. The model
does not cover JRaft itself: `DirectoryServerTest` and `keystone verify` do.

A second gap was outside the protocol. `up` returned once a restarted member accepted connections, a moment before it was admitted, so a
script that went straight on to the next member could break the one-disk rule without knowing. `up` now waits for admission.

## The stalled member

In release 0.1.0 about three restarts in ten ended in a forced election six seconds later. We had blamed a lost reply to a snapshot, and written `StallWatch`
to end the term. That guess was wrong, and it survived because JRaft's warnings were hidden. Readmission gives a member a snapshot ahead of the leader's own
and no log. JRaft refuses any append that starts below it, and a refused leader only steps backwards, so the two looped until the leader's next snapshot.

A snapshot holds only committed entries, so an append that starts inside it matches up to its end. `CoveredAppends` cuts that part off and gives JRaft the
rest, which leaves the checks of terms with JRaft. The other cure, sending the leader's own snapshot and its log, would copy up to 20 s of entries for each
restart, and was not built. The test turns snapshots off, so that nothing else can end the wait. Both ends now judge from the appends themselves whether a
member is being fed, so `/ready` and `absentMembers` would show any other stall.

## Not going back in time

With one member behind and the other two folders emptied, release 0.1.0 adopted the old log under a higher term. That lost commits, and the higher term then
beat the good folders when they were put back.

| Option | Why, or why not |
|---|---|
| Refuse whenever a majority of folders is empty | It misses old folders, and one good folder beside two empty ones could never serve |
| Let Raft start, and have the leader check nodes' versions | The old log has a higher term by then, and overwrites a good folder. Ranking logs by their last data entry instead breaks Raft's rule for entries of earlier terms |
| Check before a log is adopted | Built. An old log never changes, so a good folder simply wins the next comparison. The price is that the directory waits for most nodes after all members have stopped |

A version alone is not enough, since an old copy that ran elsewhere can pass it. Terms are not either: both histories count them up from the same number. So
each leader's first entry holds a random id, and a witness names the id with the version. A refuted log counts as empty, however high it is.

Relatives that the same change closes, each a case in `RewindTest`: three old folders; three empty ones, where the new cluster must not overwrite a good folder
by readmission either; a proxy that comes before any node; nodes that were restarted too; a node that comes late, for which a running directory stops; and
folders of two clusters.

The test on real members found a hole in the first version. The survivor lacked only the last entry, which only an idle proxy knew of, and two nodes vouched
for the log before that proxy's next tick. A member now listens for 0.4 s first. What is left is in the manual: commits of the last milliseconds, if every
process that knew of them died too. Closing that would mean refusing whenever a node holds an undecided write, which under load is always.

## Leaving

A member that was told to stop asked the leader how many were absent, and gave up after 20 s, or after 1 s with no answer. So it could take the quorum in
three ways, the third being two members that asked together. Members now ask each other, and a question says that its sender wants to go. That voids the
receiver's older answers, without which two of them left together when an answer was overtaken.
