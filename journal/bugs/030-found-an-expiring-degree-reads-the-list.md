# The degree of an expiring type can read a supernode's whole list

**Found by** the audit of the promises, a model: `queries.md` said that a degree scans no list, and `expiry.md` that it may. Only the first page
was changed then. Its answer is right, but it is a bug, since the cost was promised.

**How it shows.** For a cold list of a million edges and 10.3 MB, the count read 6.3 MB, where it otherwise reads under 0.2. One deleted edge is
enough. So are 1,000 expired edges that lie all over the list, which the manual had not said.

**Cause.** A tombstone does not say when its edge was made, and a merge may have dropped that edge, so [none can be subtracted](../expiry.md#reads).
`ListWalk` takes a group's size only if there is no tombstone and all its edges are live. Groups go by id, so each may hold some expired edges.

**Open.** No fix was built. Counting by tombstones needs their edges' times, which changes a format. Reading only the groups that a tombstone or
the cutoff falls in would help for few deletes, but not for scattered ones.

**Test.** Two cases of `LongListTest`, which are expected to fail.
