# Events moved when they were read through the next release

**Found by** the tester of operations, a model. In one of three rolling upgrades from 0.3.0, 13,016 of 16,460 events came at other positions when they
were read again. Its log showed that only new proxies differed, and from one place on.

**Cause.** Two of this release's fixes changed what old records give.

- A transaction deleted an edge that expired between its snapshot and its commit. Release 0.3.0 gives a deletion, and rule D8 gave nothing.
- `txId` had stopped counting transactions without a visible event.

With that race forced, and a proxy of each release on one cluster, the old gave 250 events and the new 249, and 94 were renumbered or gone. The
tester's own archive was not kept, so that its run met this race is an inference, and was its own guess.

**Fix.** Rule D11: an epoch's level decides, never the proxy's build. The same check now gives equal cursors, `txId`, `seq` and elements, before and
after `admin finalize`. The first fix kept only the places, and the tester's rolling upgrade then met one renewed edge that was an update in one
release and a creation in the other. So no row of such an epoch counts as expired.

**Cost.** Changes from before `admin finalize` keep 0.3.0's events for expired edges, and its gaps in `txId`. An event's contents are still mended, so
its `keys`, or a `before` that was hidden, can differ between the releases.

**Test.** `ChangeFeedTest.eventsFromBeforeAnUpgradeKeepThePlacesThatTheLastReleaseGivesThem`, which fails with the broken variant D11.
