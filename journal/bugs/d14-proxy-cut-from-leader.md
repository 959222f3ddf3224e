# A proxy that was cut off from only the leader served nothing

**Found by** the audit of the journal and docs (a model).

**How it showed.** With one link cut, a proxy that still reached both followers and every node failed every request after 20 s.

**Cause.** Only the leader gives versions and commits. The followers found the leader healthy, rightly held no election, and passed nothing
on.

**Fix.** After 300 ms without a reply from the leader, a proxy also sends each tick to one follower, which passes it on over a connection of
its own (`TickForwarder`). The reply still names the leader's seat, so the follower is not counted twice (see
[the quorum's count](b7-quorum-counted-by-addresses.md)). It takes one follower at a time, since a leader that is only slow must not get
each tick three times. The first direct reply ends it.

**Cost.** A pause of 300 ms, and then one more hop. Not measured.

**Test.** `AddressListTest.aProxyThatIsCutOffFromTheLeaderKeepsItsSessionAndForcesNoElection`, which failed before, and the broken rule T9.
