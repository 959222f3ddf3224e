# A stopped retention showed a rule that was not in force

**How it showed.** An imported export leaves its retention stopped. `keystone.retentions()` then gave `dropLateEdges` as false, while an edge
before the cutoff was taken and dropped. It was found by reading, and then reproduced.

**Cause.** The procedure had its own copy of the choice between a retention's rule and the type's, and that copy lacked the case of a stopped one.

**Fix.** It asks `TimeProperty.dropsLateEdges`, which the writes' check follows. Export still writes the retention's own rule, since it
prints the call that starts it again.

**Test.** `EarlierExpiryTest.aStoppedRetentionShowsTheRuleForLateEdgesThatIsInForce` gave `[false]` before the fix.
