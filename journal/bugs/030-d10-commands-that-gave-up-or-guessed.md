# A large command never arrived, `finalize` trusted a silent member, and `take-bucket` gave up

**Found by** earlier checks and their authors (all models), who had recorded them and tried no fix.

## A command that takes over 5 s to arrive

**Cause.** Its tick's deadline (W16) passed on the way, and each resend queued behind it.

**Fix.** It goes ahead in pieces, which have no deadline, and a small tick then applies it (W17). A resend only asks whether the piece has
arrived, until the answer to a later tick shows that it was lost. Each piece renews its caller's patience.

**What lost.** A longer deadline would delay every "outcome unknown". Logged pieces would survive elections, but commits could overtake the
commands that they rely on, and snapshots would have to hold them.

**Cost.** A command of over 64 KiB takes a round trip for each doubling from 16 KiB, while the session's commits wait. It needs level 2. At first
all over 16 KiB did, which made locks last longer, and `WideUpdateTest` failed.

**On real processes.** A restore with a catalog of 0.5 MB ran behind a relay that passed 0.5 Mbit/s towards the members. It had queued 12 MB and
failed. It now sends 0.58 MB, and takes 17 s.

With the way back as slow, it still failed: the leader answered each late tick with the whole new catalog. It now gives a command's first copy
time to arrive, and the restore takes 27 s. If that copy is lost with no broken connection, the command waits for up to 10 s. Proxies are
answered as before. A catalog that took over 20 s to come back [still timed out](030-found-a-slow-catalog-timed-commands-out.md).

**Test.** `LargeCommandTest`. Its known issue delayed every tick with work by 6 s, whatever its size, which W16 must refuse. The delay is now
that of half a megabit a second, 8 s for the same command. That failed before the fix.

**The fix had a bug**, which its tester (a model) found on real processes. A piece rode on the tick that reopened a session, whose answer was
taken for its arrival. The leader then ignored all later pieces, and the proxy served nothing more. An opening tick now carries no work. The
same test has that case, which failed before.

## A member that is cut off during `finalize`

**Cause.** The leader went by each member's last answer for as long as its connection stood, although it might have been rolled back since.

**Fix.** The leader asks again, and counts only those who answer within a second. `finalize` takes that second longer. A member that is rolled
back after this answer was rolled back after the command was given, and is refused like any old build. Logging the members' ranges would not
change that.

**Test.** `FinalizeTest.soMayOneThatHasFallenSilent`, which failed before.

## `admin take-bucket` on an endpoint that throttles

**Cause.** The store tries a read once, and leaves the rest to the scheduler. Markers are read from each endpoint directly, below that.

**Fix.** A hand-over repeats each throttled request for up to two minutes. That covers a restore in place too.

**Test.** `HandOverTest`, which failed before. It was not run against a throttling S3 server.
