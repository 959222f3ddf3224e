# Expiry dropped a fresh, confirmed edge

**Found by** the testers of commits, of the core and of the catalog, all models. Two parts were already in this journal as left open.

| How it showed | Cause | Fix |
|---|---|---|
| A replayed commit wrote a time that had expired, or a string, under a default retention | A replay dropped every objection, on the assumption that it writes the same times. Only rows and counters are compared | It is judged by the settings that its client was answered under, and its count of late edges is compared too |
| `expireBefore` in milliseconds on an empty type dropped an edge in seconds that was written before its commit | A cutoff was judged only by its call | Rule E5: the commit closes the type and judges again |
| A migration to milliseconds with `setRetention` dropped a live writer's edge | The commit could not see the transaction's own corrections, and so judged nothing | The same, with the transaction's writes laid over the latest version |
| A first cutoff emptied a running import, which counted no late edge | Directory and importer asked only whether a *retention* had become stricter | The cutoff needs the type's fence, and so waits. An import that has not yet closed the type fails |
| A short write took a late edge, on a proxy that had not heard of the cutoff's last move | Cutoffs mattered only to writes that read edges | It runs again if an edge that it adds has expired at its fresh version |

**Judging again without a fence** was proposed, since a fence stops a type's writers for a whole read. But an edge that commits between that read
and the command is lost all the same. The old code judged a retention again in that way, and fails the test that tries each moment.

**A wrong turn.** A commit that was declined behind its own fence replayed at once, met that fence still standing, and failed. A draft that meets a
closed type now waits, as a write does.

**A second tester**, a model, found that the commit judged only the units again. A retention that was called on an empty type still expired every
edge written before its commit, and passed a rival's cutoff in a finer unit. Both guards now run at the commit too. It also found that a first cutoff judged only its
sample. That now searches for coarser units, as a retention does.

**Cost.** Writes to a type wait while its first retention, or a leaping cutoff, is judged at the commit. That is a sample of 10,000 times and a search by
segments' bounds, but all of the edges if their times are floats. It was not measured. If the proxy stalls then, the type stays
closed until its session ends. Ordinary moves of a cutoff close nothing, and nor does a new length for a retention. At first that did, and
`AbandonedWorkTest` showed a stalled call blocking its own correction.

**Two gaps were left at first.** Both then lost an edge on real processes, and are closed.

| Gap | Why it was left | Fix |
|---|---|---|
| If none of 10,000 sampled times was a number, the commit sought none, so one in a wrong unit that was written after the call expired | A large type of datetimes would be closed for a whole scan | Call and commit search in the same way. With 4 million datetimes, the commit took 486 ms in place of 15, in one run on three busy cores |
| Seconds of 1999 passed for milliseconds of 1970 | Nothing seemed to tell them apart | Nothing need, unless the retention would keep 1999: under a shorter one the edge has expired either way. So a coarser unit's range now begins at the cutoff |

A third tester, a model, found that a *shorter* retention that was called for on an empty type was not judged again, and expired all 100 edges that came
before its commit. Its commit now looks again. `JudgedAtCommitTest` has the case, which failed before. Closing the type for that was tried, and `AbandonedWorkTest`
again showed a stalled call blocking its correction. [A later fix](030-found-a-shorter-retention-raced-old-edges.md) closes it, and lets the correction through.

That tester also found that a misspelt property committed on a type that had gained its first edges since the call, and could then never be changed. Release 0.3.0 had
refused that of a retention. The commit now judges the spelling again, of a first cutoff too. Both cases of `JudgedAtCommitTest` failed before.

The first draft of the test for the first gap passed on the old code, probably since its edge was in the sample. It now tries both orders of two vertices.

**What is left.** A type with only `expireBefore` takes late edges and reports them, as the manual says: its numbers need not be times, so it has no unit to
hold them to. For the same reason its cutoff does not judge numbers below a billion. Times of other types beyond the sample are not found, and are kept.

**A retention that was set under slow clocks** still stops when they are put right. No new cure was built.
[Believing the proxy](a7-one-proxys-clock.md) has lost data before, and [running on](a14-clocks-without-a-witness.md) breaks the promise that keeps an old backup's edges.
`RetentionTest` now shows why the clocks cannot decide: it takes one cluster from slow clocks to right ones, and another from right ones to fast ones. Each sees the same leap.
The first should catch up, and the second would lose every live edge if it did.
The edges' own times cannot decide either: shift the calendar of one history by two days, its clients' clocks included, and it is the other, byte for byte. So no rule inside the cluster
is right in both, and only a source of time that is trusted could be. The test counts the bug as fixed only if the retention is then within 2 s of the clocks.

**Tests.** Ten cases of `JudgedAtCommitTest` failed on the old code. `RetainedImportTest.soDoesAFirstCutoff` has the importer's side.
Four cases of `RetentionFitTest` failed with the two gaps open.
