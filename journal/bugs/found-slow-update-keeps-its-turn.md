# A slow update keeps others on its proxy waiting until they fail

**Found by** independent testing of the fixes for starved writers (a model). **Open**, and older than those fixes.

**How it shows.** Beside an update of about 25 s, 74 of 175 increments of its vertex on the same proxy failed as retryable, after 20 s.

**Cause.** A loser takes a turn in `Contention` for its replay. A reservation lapses after 10 s, but a turn does not.

**What is left to try.** Letting the turn lapse is simple. But an update of 10 to 20 s whose rivals are all on its proxy commits only because of
that turn, and would then always fail.

**Test.** `SlowUpdateTest.aLongOneKeepsNoUpdateOnItsProxyWaitingForOverTenSeconds`, which is expected to fail.
