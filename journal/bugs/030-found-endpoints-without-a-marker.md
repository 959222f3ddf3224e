# Endpoints with neither a marker nor a place went unchecked

**Found by** the developer of [the check of connections](030-found-connections-that-went-unchecked.md) (a model), by reading.

**How it showed.** A bucket of two servers held backups without places, as release 0.3.0 leaves them. A relay led the first name to the second server for a
while. A restore's check took Monday's backup for the latest, since its listing lacked Tuesday's. A backup wrote the first endpoint's place to the second
server, and every later backup and restore was refused for its list of endpoints.

**Cause.** Connections had no object to look for there.

**Fix (B10).** The backups' own objects tell the servers apart. A backup goes by those until it has written the places. A restore goes by the objects of the
point that it has chosen and found whole, and then chooses again. It does the same where only some endpoints have a marker.

**Cost.** Such a restore looks for its point once more.

**What stays.** An endpoint that holds none of those objects is not checked. For an empty bucket no check can exist. A name that leads to one empty server
now, and to another later, looks at first exactly like a name that stays. Refusing two endpoints that show each other's objects would catch some cases, but two
addresses of one store are allowed. Forgetting a list that has no backups was considered too, but a wrong list of endpoints may show none. So after a swap at that moment
the bucket is refused, or a new cluster's nodes miss their markers. The first markers of a cluster from release 0.1.0, and those of `take-bucket --unmarked`, are also
written unchecked.

**Tests.** `UnrecordedEndpointsTest`, on real servers, with the broken rule B10c. Its case for an empty bucket is expected to fail.
