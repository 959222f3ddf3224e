# A new node that its peers could not reach blocked repairs and drains

**Found by** independent testing of the core (a model).

**How it showed.** A fifth node reached the directory, but its write port was closed. When another node was then killed, 19 of 32 partitions
stayed at two copies, and a drain never returned. `status` called the new node alive.

**Cause.** Being the lightest, it was every repair's target. Offers to join are not timed, so nobody complained of it. Benching alone would
not have been enough, since a benched node keeps its targets for five minutes.

**Fix.** A primary probes a node that leaves an offer unanswered, and a peer that has never answered is timed after 2 s, so it is benched and
shown as slow. A node that is benched before it has held any copy loses its targets after 8 s.

That left two such nodes in a small cluster, where the bench had one place. A node that is in no set now needs no place. With five beside
three sound ones there was another cause: most of a primary's peers were silent, so none was late beside the median. A silent node that is in
no set is now complained of whatever the others do.

**Cost.** One broken link is enough to keep a node that is in no set benched, and so empty, until the link is mended.

**Tests.** `UnfitPrimaryTest.aNewNodeThatNobodyCanReachHoldsUpNoRepair` and `FullBenchTest`.
