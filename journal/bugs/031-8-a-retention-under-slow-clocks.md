# A retention that was set under slow clocks is no bug

It stops when the clocks are put right, keeps its edges, and `status` says to set it again.

A correction and a wrong leap [give every process the same readings](030-a9-expiry-dropped-a-fresh-edge.md). The test that was expected to fail ran both, and asked for
opposite outcomes, so no build could pass it. Catching up in both would expire every live edge after a leap, which [has happened](a7-one-proxys-clock.md).

The test is replaced by `RetentionTest.oneThatWasDeclaredUnderSlowClocksKeepsItsEdgesAndSaysSoUntilItIsSetAgain`, and the manual's page on expiry has one sentence. No code changed.
