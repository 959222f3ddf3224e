# A check of the fixes of planning, idempotency keys, own writes and unchecked constraints

The checker had written none of these fixes.

## Found, and fixed

| What | How it was found | Entry |
|---|---|---|
| `MATCH (c:!Account) WHERE id(c) = $id` left a write blind if the id's label was unused | One of about 60 more forms for `UnusedNamesTest` | [A1](031-a1-unused-name-left-a-write-blind.md) |
| A rebuild forgot a command's key, and a failed build's revocation | A lead of the fix's author, reproduced in simulation | [Its own](031-found-a-rebuild-forgot-a-commands-key.md) |
| A rebuild freed the key of a staged delete that went on | By reading, then reproduced in simulation | The same |
| An overlapping repeat of a checkpoint's drop was told that there is no such checkpoint | Six racing calls on real processes | [Row 12](031-12-a-checkpoints-drop-left-its-key-free.md) |

The broken rules Q6e, Q6f and W9n were run, and each was caught.

## Held, on real processes

The first five ran before the fixes above.

- 40 reproductions of earlier bugs, those of A1 to A3 among them.
- `EXPLAIN` of 3,261 statements from the TCK and the tests, beside release 0.3.1. Columns, errors and warnings were equal. Two plans differed: a `MERGE` carries
  its ends now, and two `FOREACH` clauses run for many rows at once.
- The same statements after a clause that had used all their names, and after one that had not. No plan differed.
- A limited user's 220 pairs of a hidden write and a read, on vertices and edges, with indexes. Ten more statements, two with a full-text search, leaked nothing.
  Nine first uses of a label that hides a key, one in concurrent batches, kept every copy.
- Six overlapping calls under one key, for four constraints, a constraint's drop and two supernodes in one statement. At most one succeeded, and the
  effect was complete at each answer. A key followed its user through a new team, two passwords and a new name.
- 2,704 of those statements run with `PROFILE`, with names reused and apart. 841 failed alike, and no message or plan showed a variable's suffix. Four differed: two by
  new ids, and two in a list whose order is open. Those two lists were not compared in full.
- A cluster of 0.3.1, stopped and upgraded, then finalized, then restarted. Keys of writes and commands from each stage refused their repeats at each later one,
  and lookups by unique values stayed seeks.
- The 15 recorded cases of Neo4j's answers.

## Seen, and left

While the first call under a key is still taking a checkpoint, an overlapping repeat can fail with `ArgumentError` or `ExecutionFailed` instead of
`AlreadyApplied`. Only one of the six calls succeeded. The probe's own query of the checkpoint's state was wrong, so the state at each answer was not checked.

`OverlappingCheckpointTest` showed the `ArgumentError`, which [has since been fixed](040-a-repeat-found-its-own-checkpoint.md). A take acts at once, and its key is used only at the commit, after the checkpoint is
ready. In between, a repeat finds the name taken and the key free.

| Option | Judgement |
|---|---|
| Replay once, as a drop does | The key is still free at the replay |
| Wait until the checkpoint is ready, and then replay | It races with the first call's commit, so the wrong error would only be rarer |
| Answer `AlreadyApplied` whenever the name is taken | Wrong if another call took it, or if the first never commits |
| Record the key with the checkpoint, and let a repeat wait for the first's outcome | Probably right. It changes a stored format, and was not built |

None was run. The `ExecutionFailed` was not reproduced. The test first held the checkpoint back with an open reader, but the take had then not ended a simulated minute after
the reader's commit. That was not traced.

## Tests that the authors changed

Each diff was read, but for that of `MergeStepsTest` and of `LimitedUserTest`. None needed restoring. Two prove less than they once wished for, and rightly: the first
level's feed refuses a cursor where it has no edges to give, and a vertex with hidden edges is refused. `KeyedCommandTest` accepts `AlreadyApplied` at the
commit, and still requires the later checkpoint to stay.

## Failed runs

Two probes stopped in their set-up, by the checker's mistakes, and were run again. Two of the new forms for `UnusedNamesTest` were invalid. A test of an
overlapping repeat of a *take* could not be built, since the open repeat holds the checkpoint back. `simulate` was cut off three times before it gave a result,
on an overloaded machine. One seed then passed. The lint stopped at a warning in another change, and so did not reach the modules above `wire`.

## Not tried

Processes of both releases at once, a rebuild on real processes, and HTTP beyond one old reproduction. Unchecked constraints and rows 9, 10, 18, 19, 23 and 24 were checked
only by reading: the code of the first, and the changed tests of all.
