# Writing in batches, and what Neo4j's tools need

## `CALL { } IN TRANSACTIONS`

Neo4j reads committed data, so its outer query sees the batches as they commit, and its planner adds barriers where that would matter. Here a
transaction reads one version. That gives the barrier for free: the outer query streams from its snapshot and never meets a batch's writes, so
`MATCH (n) CALL (n) { DETACH DELETE n } IN TRANSACTIONS` holds one batch of rows at a time.

It also makes a hazard that Neo4j does not have. A conflict check looks only at what changed after the *batch's* snapshot. A vertex that the outer query
saw, and that was deleted before the batch began, would take a new edge unchallenged, and leave half an edge. So a batch reads every element that it
is given again, at the price of one round, or two with edges. An edge needs it for a second reason: a write replaces its whole row, and would put back old values.

Reading them again was not enough. The planner leaves out a test of a label that it already knows, and takes a key from the id, so `MATCH (a:Account)` and
`MATCH (a {id: 1})` still matched a deleted vertex, in a later batch and in a later clause alike. Comparing 27 forms of `MATCH` with Neo4j, in four settings each,
showed it. Such tests now stay wherever a statement that writes matches a variable again.

| Choice | Other option | Why |
|---|---|---|
| A batch is an ordinary auto-commit transaction | A loop around the committer | Admission, replay, short writes and rights are then written once |
| Later clauses wait for the last batch, and read a new version | Stream them | They must see all the writes. Rows are held only if a clause follows |
| Writes outside the batches are refused | Commit them at the end | That commit could not be replayed after a conflict, since the batches before it have committed |
| After the first commit, a retryable code becomes `ExecutionFailed` | Pass it on | A retryable code promises that nothing was applied |

## The tools

Their statements were read from their jars, and then run.

| Tool | Needed |
|---|---|
| Spring Data Neo4j | A key that is set after `CREATE`, second labels, and labels from parameters |
| neo4j-ogm | `SET n:Label` on a vertex that has it |
| JDBC | `db.info`, `SHOW DATABASES`, `FUNCTIONS`, `PROCEDURES` and `CURRENT USER`, `db.schema.*`, and a `YIELD a AS b WHERE a = ...` that sees both names |
| neo4j-migrations | `SHOW PROCEDURES`, and two unique constraints that are not keys |

Spring Data writes `(n:Client:$($labels))`. Testing such labels for each row would turn its lookups by key into scans, so the statement is planned again with the
names written in, and that plan is cached under the text and the names.

`db.schema.nodeTypeProperties` reads everything, as Neo4j's does. A sample would be quicker, and would be a partial answer that looks complete.

### Unique constraints beside the key

The guess was that neo4j-migrations lacked only `SHOW PROCEDURES`. It also declares `id` and `name` unique on its lock, and `(version, migrationTarget)` on its
records, and its mutual exclusion is the second of those. Accepting them unenforced would have let two migrations run at once.

They are enforced with parts that were there. The constraint is an index with a flag. A writer looks its values up through that index, at its own version, and
holds their name as a `MERGE` without a key does, so of two racing writers the later conflicts, is replayed, and finds the first. It is declared behind a
fence on an empty label, as a key is, so there is no build to race. The lookup asks every partition. Entries partitioned by value would cure that, and a build beside
writes would lift the rule about empty labels. [Both came later](unique-constraints.md), and replaced this.

## Measured

One run on a busy 32-core machine, with three storage nodes of 512 MiB and 64 partitions, through the JavaScript driver. No peer was timed.

| Statement, in batches of 1,000 | 2,000 vertices | 200,000 |
|---|---|---|
| Create keyed vertices | 58 ms | 2.3 s |
| The same, with a second unique property | 83 ms | 4.1 s |
| Give each three edges | 89 ms | 5.8 s |
| Add a label to a tenth of them | 51 ms | 0.3 s |
| `DETACH DELETE` them all | 90 ms | 7.8 s |

At the larger size, the median of 300 single statements was 6.0 ms to create a vertex and 8.9 ms with a second unique property; 1.3 ms for two hops to an identifying label,
and 2.4 ms to a second one.

Twelve clients then raced for unique values, toggled labels and read them back, and wrote in batches, while two storage nodes and a directory member were killed and restarted in turn.
10,363 values were each won once, 17,762 label changes were each seen by the next read, and 1,457 batched statements were each applied whole. No statement failed part of the way, so
that run did not test the count in the error.
