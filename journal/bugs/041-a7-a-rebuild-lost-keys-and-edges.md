# A rebuild brought vertices back without their keys, and edges back expired

**Found by** the tester of the tools for disasters (keys), and the tester who followed the leads of 0.4.0 (edges).

**How it showed.** In both, the archive was behind and then a partition's disks were lost.

- A key had been released in the lost tail. The vertices that kept edges need came back with no value, although their ids held it. No lookup found
  them, `MERGE` made them again, and a constraint of `IS KEY` was dropped.
- Times such as `20250101` had become seconds in the tail, and a cutoff in seconds was set. 60 of 200 edges, archived long before, were gone.

**Cause.** Rows were fitted to today's catalog in one pass, and the mending of edges added rows after it. An edge was saved from a later cutoff only if
its number was a time in a coarser unit.

**Fix for keys.** `LostPartitions.commit` puts every row through `RowFitting`, which switches over `LabelIdentity`. That also closes two relatives:

- A key was declared and released within the tail. The label's earlier vertices came back, and one whose generated id equalled a new key stood in for that vertex.
- A release is under way while the plan is made. If it has passed the lost partitions, it can end before they open. So its key is copied too.

An id of a released label counts as generated if it lies from 2^41 up to that plus the directory's next id. Such a vertex has no key to recover, and
the command says so. An application's own key in that range is not told from it. The command prints the id, which holds the number.

**Fix for edges.** The tail's cutoff was judged by times that are lost, and nothing says for certain whether they had changed.

| Option | Verdict |
|---|---|
| Count the edges, as before | They are gone |
| Remove the time of every edge that a leap would expire | A plain first cutoff would bring all that it was meant to expire back for good |
| **Remove it where there is a sign that it is out of date** | Chosen (Q8). Either the cutoff is a time since 1970 and the number is none, or an edge of the type to another partition was saved from the cutoff by a new time |

The command lists each such edge with its old time. Edges are fitted in `RescaledTimes`, their only writer, and not at the commit: a mended half must equal the half that was kept.

**A wrong guess, and a third bug.** Moving the pass over times behind the mending seemed harmless, and lost three edges of an old test. A flush
drops what its catalog has expired, and absorbs a small earlier segment. So in 0.4.0 too, a commit before that pass, such as one that copies released keys,
dropped edges before they could be saved. A rebuild now flushes without the cutoffs that have leapt.

**What is left.**

- An edge whose renewal was lost still expires if its old time is on the cutoff's scale and no kept edge shows a renewal. It cannot be told from one that was meant to expire.
- Rows that a rebuild of 0.4.0 left without a key are not repaired. They cannot be told from rows whose property a user has removed. `elementId()` still shows the value.
- A constraint that requires the time is dropped if an edge loses it, like any that no longer holds.

**Cost.** After a leap in the tail, the vertices with edges that it would expire are read twice, and the ids of those edges are held in memory. Not measured.

**Tests.** `RebuiltRowsTest`, which catches the broken rules U13e, Q8b, Q8c and Q8d. Its rebuild during a release passes without the copy too, since that release
is built again. No test makes a release end between the plan and its use.
