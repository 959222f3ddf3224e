# The feed told a hidden key's partition

**How it showed.** A shard was a range of partitions, and a transaction's vertices came by partition. Each told a few bits of a hash that has no secret.

**Fix.** Rule D13. From format level 3 a capture has a secret, by which nodes shuffle the places of its vertices. The shuffle is a bijection, so no two
records get one key. In an epoch of that level, a reader from whom a key may be hidden reads all partitions, and picks its shard by a digest with the
cluster's secret. Each choice is stored with the data, so all nodes and proxies agree, whenever they heard of the level.

| What lost | Why |
|---|---|
| A flag in the feed's setting | It changes the catalog's format, and a feed that is on would leak until someone turned it off and on |
| Ordering by a digest of the vertex | Two equal digests would drop an event as a repeat |
| Sorting in the proxy | The merge is bounded in memory only because files are already in order |
| Reading all partitions only if today's catalog has a hidden key | A key can be dropped while one shard lags, which would lose events |
| Refusing every such reader's cursor from before the upgrade | An unsharded consumer would need a new copy, to be kept from what it could read a second earlier |

**Cost.** Eight bytes and a digest for each capture, and about five more bytes for each vertex's record. The blocks of a large transaction's vertices now overlap
across files, as those of its edges did. A sharded reader from whom any vertex's property is hidden decodes the whole feed. None of this was measured.

**What stays.** Changes from before `admin finalize`, and from proxies that have not yet heard of it, keep their order until they leave the history. Turning the
feed off and on ends that at once. A shard's cursor is refused at such a vertex in an older epoch, since the vertex moves to another shard, which may be ahead.

**Tests.** `HiddenKeyOrderTest`, with the variants D13a to D13c. `LimitedUserTest` compares the shards with the whole feed for random rights. Not checked: a real
process of release 0.3.1 beside this one, and the strength of the shuffle, which is no cipher.

**Open.** [A later check](031-check-of-the-remaining-rows.md) found a relative: edges get their ids in the order of their creation, so those that an unlimited user's scan creates go partition by
partition. [That is now fixed](040-ids-told-the-order-of-hidden-keys.md) for keys that were hidden at the time. A first form of that test compared the ids' order with that of a plain scan, and did not show it.
