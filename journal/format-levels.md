# Format levels, and a zone's maintenance

## The problem

All processes had to share one wire version, so each upgrade was a full stop, and there was no way back: the first start of a new build
wrote new formats. The design was a proposal of seven rules, none of them modelled. They are now V1 to V7 in the protocol. The product has
only one level, so the other problem was to test two without shipping a false one.

## How a writer learns the level

None of the losing options was built. They were set aside on reading the code.

| Option | Why, or why not |
|---|---|
| A static field | The simulator runs many processes, and many seeds, in one JVM |
| An argument of every `write` and `read` | Hundreds of signatures, and every caller can pass the wrong one |
| Agreed for each connection | A prepare's bytes become a log record, an append and a relayed message unchanged |
| **In the `ByteWriter` and `ByteReader`, set by whatever frames the bytes, from `Loop.level()`** | A gate is one `if`, wherever the codec is used. No constructor changed, since everything already has a loop |

A reader with no level throws from `has`, and does not assume one. Five places made a new reader over a message's bytes (the directory's
socket threads, flow control, a prepare and one that waits for cold data, and lazily decoded lists), and relays carried bare bytes. Each
would have silently misread a gated field. The parts of a shared import had no level either.

It costs a byte in each frame, and two in each tick and heartbeat. That was not measured. A log record shows its level only if it is not the
first, so today's records are byte for byte the old ones.

## Holes in the proposal

| Hole | Closed by |
|---|---|
| A restarted process has not heard the level. With builds 1-2 and 2-3 at level 2, it would speak 1 to a leader that cannot read it, and never hear | A connection's frames stay within the range that the peer's greeting gave. Earlier ones count as lost |
| "A process may hear of a rise late" lets it answer a new request in the old format, and drop the field that was asked for | No answer is below its request |
| The obvious cure for both, raising the process's level on any frame, would let a stray process of another cluster end the way back | Only the directory raises what is stored |
| An old process cannot read its refusal at the new level | The same clamp, and a message that never changes |
| A deposed leader could stop a new build for a level that has since risen | It refuses only after a quorum round |
| An old build can register between the leader's check and the rise | Ranges are in the log, and the state machine checks both orders |
| "Every node" includes retired ones, which stay in the table for ever | Dead and drained nodes are exempt, and cannot be revived |
| A backup holds segments of its cluster's level, and `restore` copies them as they are | It records the level, asked after the manifests are collected |

One race is left. Members' ranges are not logged, so a member that goes back to the old build in the instant of `finalize`, or while it is
cut off, is not counted. It stops by name when it meets the new log, and nothing is lost.

## Testing two levels

The simulator counts down: its old build supports only the level before the newest, which today is 0 and has the same bytes. So it checks
the rules now, and will run both sides of each real gate from the next level on, with no change.

Real differences come from `acceptance/next-level.txt`. The test applies it to today's sources and compiles the changed classes into a copy
of the jars, which took about 8 s on a busy machine. It gates a field in every list of changes and every copy id, since those
reach nearly every kind of frame, the log and the directory's snapshots. It also gates a segment's footer, a new command, and the behaviour
of an old one. It is text to find and replace, like the broken rules, since a patch with context would not survive nearby edits.

All of these ran on a shared machine with a load of 90 to 120 on 32 cores, so the times say little about a quiet one.

| Run | Result |
|---|---|
| Forward, back, forward and finalize under `verify --planned`, one process at a time | No error, in 739 s |
| The same, with one process of each role at a time, which is what was kept | No error, in 387 s |
| The same amid kills, pauses, old and empty disks, with imports | No wrong answer, in 285 s |
| The old build in each role and command, on old and empty folders, after `finalize` | Refused by name, in 211 s and 142 s |
| 100 seeds with upgrades and maintenance among the faults, before and after the other changes of that day | Passed |
| Ten broken variants | All caught: five by the simulator at seed 4, and five by tests of single races |

The races between a registration and a rise are tested on the state machine directly. It was not tried whether the simulator finds them.
One thing broke: a test that gives the simulator every fault now got a cluster of the old build, which refused its reader.

## Maintenance

Nothing new was needed to move primaries warm: putting another target first already does that (P8c). So a zone in maintenance is one more
standing in the planner. Restarts that come together were already safe, since a node leaves only when its partitions can spare it (P8b),
and two nodes of one zone share none. That is why a zone with two copies of a partition is refused.

A limit of five minutes, as for a zone that is down, was considered and dropped: patching a machine's system can take longer, and a repair
then moves the whole zone. The price is that a forgotten maintenance hides a lost node, so `status` and a metric show it. A partition whose
writes have stopped is repaired regardless. No thousand nodes were restarted, so the hour that they should take is an estimate: 30 batches
of a minute, and three hand-overs.
