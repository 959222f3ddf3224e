# A new node that its peers could not reach blocked repairs and drains

**Found by** independent testing of the core (a model).

**How it showed.** A fifth node reached the directory, but its write port was closed. When another node was then killed, 19 of 32 partitions
stayed at two copies, and a drain never returned. `status` called the new node alive.

**Cause.** Being the lightest, it was every repair's target. Offers to join are not timed, so nobody complained of it. Benching alone would
not have been enough, since a benched node keeps its targets for five minutes.

**Fix.** A primary probes a node that leaves an offer unanswered, and a peer that has never answered is timed after 2 s, so it is benched and
shown as slow. A node that is benched before it has held any copy loses its targets after 8 s.

**What is left.** It holds a place on the bench for as long as it runs. If there is no room there, as with two such nodes among fewer than
sixteen, the other still attracts copies.

**Cost.** None that was measured.

**Tests.** `UnfitPrimaryTest.aNewNodeThatNobodyCanReachHoldsUpNoRepair`.
