# Blob endpoints that returned at each other's addresses stopped all flushes

**Found by** the tester of operators' tools (a model), as a relative of [the same fault among nodes](030-d5-nodes-at-each-others-addresses.md).

**How it showed.** Two MinIO servers restarted with each other's IP addresses, and their names were 5 s late. Five minutes later no node was
ready, nothing had been flushed or archived, and `status` blamed the flags.

**Cause.** Connections that were made in those seconds were kept for good. The marker's check also assumed that all of a process's
connections to a name lead to one store. But the lease, the data and the SDK's listings each had their own. So the lease could pass while a
delete "succeeded" on the wrong store, or a listing came back short. The tester's 26 swaps left no damage that it could see. A test that
misleads one connection shows each of those, and a misplaced upload.

**Fix.** A connection reads its endpoint's marker before it is trusted (B10). The SDK's requests now travel on the same connections, so its
pool and the steering of its channels are gone. An object that a listing shows only on another endpoint than its own is deleted there too,
which lets sweeps remove misplaced garbage.

| Idea | Why not |
|---|---|
| Limit the life of connections | It ends the hang, but until then deletes and listings still go astray |
| Drop those whose address the name no longer gives | Stores that rotate their addresses would cause constant handshakes, and behind a load balancer the address never changes |
| Check before reads too | Names are unique, so bytes that arrive are right. It would add a round trip to a burst of cold reads |

**Cost.** One read of a byte for each connection that uploads, deletes, lists or misses an object. It was not timed.

**A wrong turn.** At first every check of a bucket of backups cleared the object to look for. A later tester showed that this left a restore in place
unchecked during its replay. Only a backup clears it now. `RestoreConnectionsTest` fails without that.

**Limits.** At first [some connections went unchecked](030-found-connections-that-went-unchecked.md). The simulator has no connections to a store, so the broken variant
of B10 is caught by the client's test.

**Test.** `SwappedEndpointsTest`, six of whose cases failed with the check and the second delete taken out. In the tester's script, every node was ready at the first look, after 15 s.
