# A lossy node's complaints made the leader slow to bench it again

**Found by** `TrialTest.noWriteFailsBesideALossyNode`, with seed 6, once an unrelated change had shifted its timing. Writes' p99 was 62 ms in the
second after the fault, where 50 are allowed. It was seen only in the simulator.

**Cause.** A node that loses packets finds each of its peers late in turn. Those lapses counted as theirs, so over one node in eight seemed to
have had one, and a young leader took the cluster for noisy (P10e). When the node had returned and relapsed, the leader waited 83 ms and not 25.

**Fix.** When a node is benched, the lapses that it alone has reported stop counting as typical. The run is the same until the relapse. The node
is then benched 66 ms sooner, and that second's p99 is 17 ms. The test is unchanged.

**Wrong guesses.** Forgetting the node's own earlier lapses, its current one, or those just after its return changed nothing. Printing the
samples showed that they were other nodes'. The fix at first also forgot what a node had said of its own disk, which `InheritedPatienceTest` caught.

**What stays.** A benched node is let back while it still loses packets, if it has had no lapse for a while.

**Test.** That one. The broken rule P10c3 takes the fix out.
