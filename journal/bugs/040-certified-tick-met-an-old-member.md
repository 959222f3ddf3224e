# A serializable commit met a member of the earlier release

**Found by** `SimulationTest`, seed 69, before the release. The feature's author and its second reader had run about 35 seeds between them.

**How it showed.** A proxy threw "a commit would go without its certificate" on its loop.

**Cause.** A late tick goes to every member. A process of the earlier release may start after `admin finalize`, and until it is refused, its connection is written at level 2, which has no place for
certificates. The author had seen the same thing in a follower that forwards a tick before it has heard of the level, and had guarded only that place.

**Fix.** A tick with certificates names its own level, wherever it is sent from. A peer that cannot read it loses it, as with any such message. The follower's guard is deleted.

**Tests.** `TickForwarderTest`, and that seed.
