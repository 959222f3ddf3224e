# Opening a cluster that is two format levels behind

**The problem.** A build works at its own level and the one before. With level 3, every stored cluster up to 0.3.0, and every one of 0.3.1 that
was never finalized, lay below that range, so its members would refuse their own logs. Stored data of every release must open.

| Option | Verdict |
|---|---|
| Support levels 1 to 3 | Every later build would carry every old message, and be tested beside all of them |
| Ask the user to run 0.3.1 once, and finalize | Data would no longer open with the build at hand |
| The first leader proposes `RaiseLevel` | The state machine ignores it, since the logged nodes support only level 1, and new ones cannot register at that level. Changing that check would make members of two builds diverge |
| The first leader proposes a new command | A member of 0.3.1 could not replay that log, so there would be no way back although the level is only 2 |
| A command that rewrites the stopped folders | One more step, on each member's machine, that can be half done |
| The members raise it as they compare their logs | Chosen (V8) |

Members compare logs only when all have stopped, and they already replace what they have on disk at that point. The chosen log is replayed, its
level is raised as a version of its own, and it is stored as a snapshot, which 0.3.1 can read too. A member that crashes half way either finds
that snapshot as the highest log, or makes the same one again.

All must do the same, so each says which levels it supports at the end of its `Standing`. 0.3.1 reads no further than its own fields, and sends
none. A member that sees another build refuses, as does one that would be readmitted to a running directory.

It goes to level 2, and not 3, so that `admin finalize` remains the one step that ends the way back to the previous release.

## The gates of level 1

The first plan was to delete them all. But clusters still hold what level 1 wrote: unchecked constraints, the feed's epochs and cursors, and
checkpoints. The simulator's tests of those need a writer, and frozen archives would not serve, since history is dropped by the clock. So the gates
on stored data stay, and the simulator can run a build of level 1 and then upgrade it with a stop. For that a frame's level is judged by its
receiver's own range, and not by a constant. The gates that only running processes of level 1 needed are gone.

## Checks

`SkippedReleaseTest` crashes members at random during the rise, and mixes builds. `StoredClusterTest` opens and finalizes all five archives, and one
that 0.3.1 ran at level 1. By hand, a member and `status` of this build were started against a running 0.3.1 cluster at level 1. Both printed the
refusal, and the cluster went on once the old member was back. No process of 0.3.0 was run against this build.

0.3.1's `verify --planned --upgrade-to` took a cluster to this build, back, forward again and to level 3, on four cores of a busy machine. It ran twice:

| Flags beside `--faults=move` | Result |
|---|---|
| `--feed --catalog` | Every check of the data passed. `SEAMLESS` failed for 8 of 40,127 requests, and `AVAILABLE` for one |
| None | All 27 checks passed, with no error in 50,397 requests |

The first run's failures were a `CREATE CONSTRAINT` on edges that took 27 s or over 40 s, and writes that waited 20 s for another constraint's build.
They came while every process ran 0.3.1, in the mixed state, and after the finalize. Why those builds were so slow was not traced.
