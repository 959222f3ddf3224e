# Fast clocks expired edges early

**Found by** the triage of the known issues (a model), in a table of the manual.

**How it showed.** With the members and the nodes both two minutes fast, a simulated cluster took `setRetention` and so set its cutoff two minutes early, though the proxy's clock was right.

**Cause.** The retention started at the cluster's time. The proxy's clock was asked only whether that was too slow.

**Fix.** The call is refused if the cluster's time is over a minute ahead of the proxy's, and names both. The minute is the one by which a retention already believes a leap.

| Option | Why not |
|---|---|
| Start from the earlier of the two | Under a slow proxy the call would succeed, and the retention run late or not at all. Only `status` would tell |
| Let a fresh edge vouch for the cluster, as one does against slow clocks | An empty type has none, and is the usual case. A type with bookings in the future has one for any clock |
| Ask the other proxies | It needs their clocks in every tick, and a cluster may have only one |

**Cost.** A proxy that is over a minute slow cannot set a retention, which [was once counted as a bug](a7-one-proxys-clock.md). To that proxy the two cases are the same, and a refusal loses nothing.
Any other proxy can make the call. Three cases of `ProxyClockTest` asserted the old choice, and now assert this one.

If every clock is fast, the proxy's too, nothing in the cluster can know.

**Tests.** `SteppedClocksTest.membersAndNodesThatAreBothFastExpireNothingEarly`, which failed before, with the broken rule E2h. Not tried on real processes.
