# A check of the remaining rows on real processes

The fixes of rows 9, 10, 15, 18, 19, 23 and 24 had been checked only by reading. These runs used commit 2aa10a6d and a build of 0.3.1, on four busy cores. They
found no lost data and no wrong answer. They found one leak, a relative of row 23, which 0.3.1 has too.

## Found: edge ids tell the order of hidden keys' hashes

A writer who may read a label's key scans it in the stored order, and edges take their ids in the order of their creation. A user from whom the key is hidden can read those ids.

```cypher
CREATE CONSTRAINT FOR (c:C) REQUIRE c.ssn IS UNIQUE;
CREATE ROLE lim;
GRANT MATCH {*} ON GRAPH * TO lim;
DENY READ {ssn} ON GRAPH * NODES C TO lim;          // and give ana this role
UNWIND range(0, 39) AS i CREATE (:C {ssn: (i * 17) % 40, n: i});
MATCH (c:C) CREATE (c)-[:U]->(c);                   // as an administrator
MATCH (c:C)-[u:U]->() RETURN c.n ORDER BY id(u);    // as ana
```

Ana gets the vertices partition by partition. Two new clusters of four partitions, one of each release, gave the same sequences of keys, such as 38, 7, 20, 14, 33, with only the
partitions in another order. So no secret goes into it, and she could compare it with a cluster of her own. The feed gives such edges in the same order: among 200
the partition changed 3 times, where chance gives about 150. No key is shown, and no attempt was made to work one out. The manual's list of what is not hidden lacks this.
The cause is inferred from these runs. It is not fixed, and has no test. The manual's advice avoids it: give the label a key that is no secret.

## The runs

| What | Run | Result |
|---|---|---|
| A1 to A3 | The three scripts that first showed them, and the three Cypher cases, unchanged | All pass. The repeated delete waited 5.7 s, and left no edge |
| 15, first try | The fourth archive, to which 0.3.1 added 40,000 vertices at level 1, then upgraded and finalized | 19,019 right answers, but **it proves nothing of this row**: the plans show that the check had ended before the first |
| 15, second try | A look at the plans and the code, to learn why | The check runs as soon as the stopped cluster opens, and a small one ends within seconds |
| 15, third try | As the first, with eight large constraints ahead in the queue. Then 0.3.1's backup of it, restored into a new cluster | 314 and 300 right answers while the plan was a scan, the first across `admin finalize`, and 539 afterwards. Three clients raced to `MERGE` 169 values, and left one vertex and the right count for each. `checkConstraint` found nothing |
| 15, other archives | The second, the third and the unfinalized one, 100 statements each, across `admin finalize` | Right, but only five statements met an unchecked constraint. Forty on the second differed from my expectation, which was wrong: 0.3.1 reads the same rows by a scan |
| 9 | A feed that 0.3.1 wrote at level 1, read by a new user with a dropped user's name | 0.3.1 shows the metadata and selects by it. This build does neither, before or after `admin finalize`. The first try used a user whose cursor was refused, and so told nothing of metadata |
| 9 | A vertex that a label brings into sight at level 1 | 0.3.1 leaves out its edges. This build refuses the cursor, also under a selector of edges alone |
| 23 | 200 vertices with a hidden key, written by 0.3.1 at level 2, and 200 after `admin finalize` | An old cursor gives the same order throughout, and an old shard's is refused after finalizing. Of the new vertices 52 are in their partition's shard, and the partition changes 154 times, both as by chance. The shards, and pages of 97, add up to the whole |
| 23 | Creations, updates, deletes, and labels that hide and reveal, in a new cluster | The vertices' order is as by chance, and the shards add up. New edges showed the leak above |
| 24 | A checkpoint of level 1, after which one vertex was hidden, and another hidden and deleted | Neither shows before `admin finalize`. After it all seven reads are refused. An administrator and an editor still read it, and the limited user reads a new checkpoint |
| 10 | 26 statements on percentiles and points | Invalid literals are refused, also with no rows or after a `CREATE`, which is not applied. Valid forms work. `percentileCont(null, 1 + 1)` gives null. Neo4j was not run |
| 18 | Five builds over duplicates, each with three clients on two proxies. In two, a proxy was paused for 5 s | All 15 errors name the duplicates, and no constraint stays. The first script stopped before this part, since it asked 0.3.1's command for a finalized cluster's status |
| 19 | Three proxies, two of which advertise one address | Each lists both twins' transactions, and a terminated one does not commit. While a twin is paused, both commands fail as retryable, and never say "not found". So they do after each directory member was paused for 2 s in turn |
| A9, first try | A restore of the second archive's backup, to be killed | The kill came too late. The second run refused the finished cluster, as it should |
| A9 | Four such restores, killed 0, 0, 30 and 100 ms after the schema reached the directory's log. One went into twice the partitions, and all its processes were killed before the second run | Reads and writes were refused in between. Each second run uploaded again and succeeded. Counts, indexes, the constraint and the cutoff were right, and writes and a new constraint worked |

Row 15's statements were lookups by a value, a list and a hint, on vertices, edges and a second label's two properties, `MERGE`, a swap of values, and writes of taken values, such as 5.0 for 5.
A limited user could neither find nor take the value of a hidden vertex or edge.

## Not tried

- **A constraint that really lacks entries, or has duplicates.** No run met one, and no build of 0.3.0 was at hand. So these runs show that the scans are used and are right, and
  only `UncheckedEntriesTest` shows that they find what the entries miss.
- For the same reason, a feed or a delete that 0.3.0 itself wrote. 0.3.1 at level 1 hid the deleted vertex too, so row 24's leak was not reproduced, and only its refusal was seen.
- The first and fifth archives, the archives' own backups under row 15, and an import during a check.
- Both releases running at once. Each upgrade stopped the cluster.
- A restore that is killed after its graph is attached.
