# One proxy's clock made decisions that cannot be undone

**Found by** the audit of the journal and docs, and independent testing of transactions, storage, operators' tools and suspected losses
(all models).

**How it showed.** A proxy a day ahead deleted every idempotency key of the cluster, and one a day behind wrote keys that the next sweep
deleted. Either way a keyed payment was applied twice. A proxy that was ahead accepted a cutoff in the future, and a retention that it set
expired nothing until that time had come.

**Cause.** The directory had a guarded clock for moving cutoffs, but proxies never saw it. They stamped keys, swept them, vetted cutoffs and
started retentions by their own.

**Fix.** Every reply to a tick carries the cluster's time. A key is stamped by the later of that and the proxy's clock, and swept by the
earlier, with ten minutes to spare. Cutoffs are vetted, and retentions started, by the cluster's time alone. That lags by up to two seconds,
so `expireBefore(..., datetime())` waits for it instead of being refused.

A stored retention with a stamp in the future is restarted by a new command, since changing the old one would change how logs replay. The
first idea, to restart every such retention, was wrong: clocks that were two days behind for a moment would then have left an old stamp, and
halted the retention. It is restarted only if that makes a cutoff rise.

**Cost.** Ten bytes in each reply. Keys are kept ten minutes longer. Not measured.

**Tests.** `ProxyClockTest`, and `RetentionTest.aRetentionThatWasStampedInTheFutureBecomesDue` and `clocksThatWereFarBehindForAMomentHaltNothing`.

**A regression, partly mended.** Independent testing of the fix (a model) set a retention while the cluster's clocks were two days behind. It
was now stamped by those, so putting them right looked like a jump, and halted it. Refusing the call would have let one proxy's wrong clock
decide again. So a retention also kept its proxy's time, and a jump to within a day of that was believed.

That cure lost data, and was undone. Further independent testing (a model) stepped every clock 400 days ahead, which running members ignore,
repeated `setRetention`, and restarted the members. The proxy had vouched for the wrong time, so the stop at one day did not act, and every edge
expired. A proxy that is right before the rest cannot be told from one that is wrong before the rest, and a halt loses nothing: it is logged, and another
`setRetention` ends it. `ProxyClockTest.aProxyThatIsAheadDoesNotMakeAJumpToItsTimeCredible` failed before the undoing.
[The later cure](a14-clocks-without-a-witness.md) asks no proxy.

**Another, found by reading and since fixed** (a model). Members ignore a step of their clocks until they restart, so after a machine had slept, a recent
`expireBefore` and every restore were refused with all clocks right. Both now also accept the nodes' time where their own clock agrees with
it (`RetentionTest.aStepThatTheMembersIgnoreIsStillBorneOutByTheNodes`). For `expireBefore` that lost edges when every clock stepped, and
[was undone](a14-clocks-without-a-witness.md).
