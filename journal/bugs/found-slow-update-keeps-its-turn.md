# A slow update keeps others on its proxy waiting until they fail

**Found by** independent testing of the fixes for starved writers (a model). It is older than those fixes, and has [since been fixed](030-d10-slow-updates.md).

**How it shows.** Beside an update of about 25 s, 74 of 175 increments of its vertex on the same proxy failed as retryable, after 20 s.

**Cause.** A loser takes a turn in `Contention` for its replay. A reservation lapses after 10 s, but a turn does not.

**Why it stays.** An update cannot commit after another write of the row that it read. So its rivals wait for one whole run of it, or it fails. Each choice was weighed by reading,
and each makes some case worse.

| Idea | Who loses |
|---|---|
| The turn lapses after 10 s | An update of 10 to 20 s whose rivals are all on its proxy. Today it commits and nobody fails, and it would always fail |
| The turn lapses as a rival's 20 s end | Any longer update, which today commits |
| Rivals wait for as long as the turn's holder runs | They hold their connections for up to its timeout of 5 minutes, with no error |
| Reservations last as long as a run, for [updates of over 10 s](d8-starved-writers.md) | Rivals on every proxy, which would then wait and fail as these do |

The two known issues of `SlowUpdateTest` thus ask for opposite things. Conflicts by property would spare rivals that write other properties, but not these increments.

**Test.** `SlowUpdateTest.aLongOneKeepsNoUpdateOnItsProxyWaitingForOverTenSeconds`, which was expected to fail.
