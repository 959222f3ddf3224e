# Empty endpoints that swapped addresses spoiled a bucket

**How it showed.** If a name led to another endpoint's server as the first backup began, that server got its place, and the bucket was refused once
the name was right again. In a bucket with no places, a restore could take an earlier backup for the latest.

**Cause.** Nothing tells empty servers apart, or either from two addresses of one store. That cannot be seen at once, so the next backup mends it.

| State, with every place somewhere among the endpoints | Now |
|---|---|
| The bucket holds only places | They are written again in this list's order |
| The endpoints that lack their places are empty | They are given them, and the objects are then moved as any misplaced ones |
| Anything else | Refused as before. After a whole backup under a full swap, the bucket works with the endpoints in the other order |

The first plan was the first row alone. But in the test that had been kept, the misled backup had succeeded, with everything on one server. Requiring
that all places be found keeps a list with a wrong or missing endpoint from being taken for a swap.

A restore refuses `latest` if one of several endpoints has no marker, place, description or object of the backup, and gives the time to ask for instead.

**Left as it was.** A new cluster whose first markers go astray still refuses the bucket, which loses nothing, until `take-bucket --unmarked`. Nodes that
wrote such markers again by themselves would also accept a list in the wrong order, which is the commoner mistake and must stop them.

**Cost.** Two more listings of a small folder for each backup. If two addresses were one store, and one is then pointed at an empty bucket of that name,
its share of the objects is moved there.

**Tests.** Three in `UnrecordedEndpointsTest` failed first. One replaces the known issue.

**Not checked.** More than two endpoints, workers that mend at once, and `take-bucket --unmarked` after a real swap.
