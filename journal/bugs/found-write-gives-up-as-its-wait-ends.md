# A write gave up just as the lock that it had waited for was released

**Found by** `ClosedVertexTest`, once the simulator cut merges into jobs of 512 bytes.

**How it showed.** Of two deletes of neighbouring supernodes, one failed with "A vertex that the transaction writes is being deleted", when
that vertex was already gone. It had waited for 16 s, and the manual promises 20.

**Cause.** A wait for a lock has a limit of 20 s. So have a statement's replays, counted from its first failure, and the wait was charged to
both. The delete had been replayed several times before it met its neighbour's lock, so nothing was left when the wait ended.

The wait used to take 12.7 s, which just fitted. A purge then removed the deleted edges half way through the neighbour's stages. With the
simulator's tiny jobs, that partition runs 91 steps of merges and no purge, so the later stages read past the dead edges, and the wait takes 15.9 s.

**Wrong guesses.** That the two rivals stayed in step and defeated each other: a trace showed the same retries before and after, and one
clear winner. That the stages now waited for room, or for the archive: their commits took only 0.2 s more.

**Fix.** Time spent waiting for another's lock or fence is not counted against replays, up to 20 s in all. Starting the count again after
each wait would be simpler, but a write that met one lock after another would then never be refused.

**Cost.** Such a write may be refused up to 20 s later than before.

**Tests.** `RetryPolicyTest`, and the two tests of neighbours in `ClosedVertexTest`, which are unchanged.
