# Some connections to a store went unchecked

**Found by** the developer of [the check](030-found-endpoints-at-each-others-addresses.md) (a model), by reading.

**How it showed.** Relays before two endpoints changed places during a backup, and answered 503 to the reads by which connections recognize
them. The backup put 18 objects on the wrong endpoints, and reported success.

**Cause.** Only a 404 held a request back, and only if an earlier connection's check had found the object. The lease's own read of the marker did
not count, nor did the listing that showed an endpoint's place. A restore by copy and a hand-over named no object at all. In a test, such a
restore took an old copy's listing for the history, and left out the latest write.

**Fix (B10).** Once a process has seen the object in any way, a connection must have been given it. Any other answer fails the request as the read
failed. Restores and hand-overs go by their source's markers, and a restore refuses an endpoint that has only another's.

Failing at the first 503 would halve each attempt's chances on a store that throttles half of all requests, since a refused upload closes its
connection. So the read is first repeated up to four times, within 0.6 s.

**Repair (K12).** A misplaced plan or description failed every later backup, since it was listed but could not be read. A backup now first moves
misplaced objects to their endpoints, at the cost of one more listing if there are several. The first draft would have deleted an object that
appeared between the listings of two addresses of one store. `BucketBackupTest` has both cases, and each failed without its code. A later tester (a model) found that it
passed over notices of removals, and objects that were on both endpoints. It now moves the first, and deletes the stray copy of the second. A cluster's own
bucket needs no repair, since an upload counts only once it has been read back (B7).

**Cost.** While a store throttles every read of the marker, new connections carry no change. A restore without `--source-cluster` looks for its
point twice, first only to learn whose markers count. Neither was timed.

**Limits.** An endpoint with neither a marker nor a recorded place is [checked only if it holds backups](030-found-endpoints-without-a-marker.md). A server that closes
each connection after one request is checked by its address alone, and its word that an object is missing is taken.

**Tests.** Five new cases of `SwappedEndpointsTest` and the copy in `RestoreConnectionsTest` failed with the fix taken out (B10a, B10b). Behind the
same relays, the backup now misplaces nothing and fails.
