# Which fixes others have tried to break

All testers were models, and none had written the fix that it tested.

| Fixes | Tried by | Result |
|---|---|---|
| A1's repair, A9, B1, B7, D3 | The tester of the core's fixes | Six finds, one of them a regression. All were fixed, and nobody else has tried those fixes. One cold top 10,000 timed out, and did not again |
| A3, A5, B3, B9, C1, C4, C6, D1 | The tester of statements and rights | A5 missed a denial that came before a label's first use, which was fixed. A leak through `mergeNodes` is open |
| The rolling upgrade from 0.3.0, A7, A8, and A2 without faults | The tester of upgrades | Three loaded runs forward, back, forward and through `admin finalize` lost nothing. A killed restore to `latest` is open. Once, events of the feed differed by position, unexplained |
| A4, A6, A10, A11, B2, B4 to B6, B8, C2, C3, C5, C7, C8, D2, D4 to D7, D9, E1 to E3, quotas, the shell, imports in parts, relays | Nobody yet | |

`verify --planned --feed --upgrade-to` from 0.3.0 was twice stopped by its runner's time limit, and so has no verdict. The second run had
passed `admin finalize`, with one violation of `SEAMLESS` in the roll-back: a transaction of several statements failed as `Outdated`. One other
run of `verify` ended before its first fault, probably because `Round` drew a partition from a status that had no figures yet. [Both have been
followed up](030-found-a-flush-failed-a-replay.md), and a later run passed.

**Changed tests.** The tester of statements and rights read the changes to `CatalogCommitTest` and `ClosedVertexTest`, which had required
bugs, and to `LateCommitTest`, `AbandonedWorkTest` and `HiddenKeyOrderTest`, which are as strict or stricter. It objected that
`StarvedNodesTest` makes a known issue of a seed that had passed, with no attempt at a fix. That is so. `SoundFeed`, `FeedCopy` and `DrillsTest`
were read by the author of the archive's fix: the first two follow the feed's new rules and still compare every event, and the third
damages an object where it had deleted one, since a missing one is now noticed before the step that it tests.

**Not begun.** The starved start (D8), the listed stalls (D10), lost logs that leave a trace (A12), the five outdated reproductions (E5), the
manual's contradictions (E6), and most of the journal's refusals under E3.
