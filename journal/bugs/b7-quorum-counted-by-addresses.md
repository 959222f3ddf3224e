# A proxy counted the directory's quorum by its own list of addresses

**Found by** independent testing of replication and of suspected losses (models).

**How it showed.** A proxy that was given one member, or one member under two names, read from a deposed leader and missed an acknowledged
write. With old and new addresses together, as the documented move of the directory demands, it waited for three followers out of two and
never answered.

**Cause.** `TickLink` took half of the length of `--directory` as the number of followers to hear, and each address as one member.

**Fix.** Every answer names its sender's *seat*: the cluster, the member's position and the number of members. The proxy counts distinct
seats of its own cluster, and asks first only addresses that have answered. The first plan was to refuse service with too few addresses.
It proved as simple to serve correctly: such a proxy asks the leader to confirm the version with a quorum round of its own, as it does for
commits. That also keeps a proxy going that has lost its links to all followers.

**Cost.** Some 12 bytes in each answer. With too few followers a version takes a second round trip. Not measured.

**Tests.** `AddressListTest`, whose five cases failed before, and `TickLinkTest`, with the broken rules T4d and T4e.

**On the way.** `RewindTest.emptyFoldersFoundNoNewClusterForOldNodes` began to fail. It asked for the status in the instant in which the
nodes started, and so raced their first heartbeat. On the unchanged code it failed for 35 of 100 shifts of its starting time. It now lets the
heartbeats arrive, and asserts the same.
