# A slow update starved, or made its rivals fail

**Found by** independent testing of earlier fixes (models), and left as three open problems.

| How it showed | Cause |
|---|---|
| Beside an update of 24 s, increments through the same proxy waited 20 s and failed | A lock lapses after 10 s, but a turn in the proxy's queue never did. An update of 8 s could also hold a turn and then a lock, for 16 s in all |
| An update of over 10 s always failed beside frequent writes of its vertex | Only a replay could commit, and no lock lasts for one |
| A write of over a minute always failed as "too old" while others wrote | Primaries check no older snapshot (W2). It was not even replayed, since a failed speculation had started its 20 s of patience |

**Fix.** A turn now lapses, and shares its 10 s with the lock that follows it (I4). A run of over 5 s skips the turn.

A replay of a long run logs its reads. If it is refused, it asks them all again at a new snapshot. If the answers are the same, a run there would have
made the same changes, so it prepares those (I5). Rivals wait only for that check, which computes nothing and needs no hop to wait for another. Nothing
that is stored or sent has changed, so this works before `admin finalize`.

| On real processes, beside an update of 24 s | 0.3.0 | Now |
|---|---|---|
| Two clients raise another property | 2 of them fail, after 20 s. It commits | None waits over 0.4 s. It commits |
| They raise the property that it raises | The same | None waits over 0.2 s. **It fails** as retryable |

**What failed on the way.**

- Comparing whole answers never succeeded, since `SET a.score = a.score + 1` fetches the whole row. The executor now says which properties it takes.
- Noting those by property alone failed too: the test's update reads `seen` of one vertex, and its rivals write `seen` of another.
- Sending every slow loser to the back of the queue before it locks let its rivals take locks of their own, and one of 8 s then failed. That is why a long
  run skips the turn. A transaction that loses at its `COMMIT` has shown no long run yet, and still goes that way.

Conflicts by property were not tried. They would break the promise that any write of a common vertex prevents write skew.

[A later entry](030-found-long-updates-moved-wrongly-or-starved.md) replaces the noting of properties, lets the second of those updates commit, and has what is
still open.

**Cost.** An update of 5 to 10 s locks after one loss, not two. A logged replay hashes each row that it reads, up to three times. That was not measured.

**Tests.** `SlowUpdateTest` and `SlowWriteBesideFlushesTest`, with the variants I4d, I4e and I5a to I5e. The test that a long update fails as retryable had
rivals that it now gets past, so they now raise what it reads.

## The first version lost updates

The tester of the stores' and restarts' fixes, a model, had a long update run `SET c = a` and also write `a`. It committed a copy with 43 of 88
acknowledged increments. `Entities` noted its use of a row before fetching it, and the log ignores uses of rows that it has not seen fetched.
The use is now noted afterwards. `SlowUpdateTest.aLongOneMissesNoChangeOfARowThatItCopies` failed before that.

`FaultyUpgradeTest` then failed with an internal error. The log encoded its reads with no format level, which that test's next build asks for. It now writes one.
