# What Neo4j's libraries and guides call

## The problem

A trial as a user found that 8 of 19 operations of Neo4j's GraphQL library failed, and 16 of 111 statements of Neo4j's guides met a missing
procedure or function. Nearly all wanted the same dozen names. None needed anything of a storage node.

## Choices

| Feature | Chosen | Not chosen, and why |
|---|---|---|
| `OPTIONAL CALL` | An optional subquery | A flag on the procedure's step was the first plan. Neo4j showed that the `WHERE` after `YIELD` comes before the row of nulls, which a subquery gives for nothing |
| `ON ERROR RETRY` | Retries errors that promise that nothing was applied. One that outlasts the time ends the statement | Skipping the batch under `THEN CONTINUE`, as Neo4j does. In an outage that would drop every later batch and report success |
| `db.schema.visualization` | Its elements count as deleted, with labels and properties kept beside them | A new kind of value would have reached every switch over values, and the wire |
| `apoc.periodic.iterate` | Two inner statements, run within the caller's execution. The call is planned as a stage, like `IN TRANSACTIONS` | Rewriting the call to `CALL { } IN TRANSACTIONS` in the parser takes only literal texts, and runs the action for each row, so `WITH count(*)` in it would differ. Pasting the texts into braces lets one end the other |
| Elements in an inner statement's parameters | Such a parameter is parsed as `head(COLLECT { RETURN $p })` | The planner takes parameters for plain data, both when it folds constants and when it decides that rows may be written together. It takes no subquery so, and so needed no change |
| `apoc.path` | A walk over `Expand` reads, in the stable order, which reads ahead for up to 1,024 branches | A quantified pattern cannot say sequences of filters, depth-first order or global uniqueness, and the options are values |
| `apoc.lock`, `apoc.atomic` | The write that `SET` makes | |
| `hotVertices` | The table of statements' costs, keyed by vertex, and fed only by lost conflicts | Counting on the primaries would name the vertex exactly, but needs a new message. A limited user is refused, since a conflict may be over a hidden property |

## What comparing showed

APOC 5.26 was probed for what its manual leaves open, and then 1,140 generated statements were compared with it. The only differences
came from a signed star in a label filter, such as `>*`. APOC matches nothing with it, although its manual lists it. Here it matches any
vertex, and the generator leaves it out.

These oddities are kept, since programs may count on them: an integer property takes only the whole part of a float, a call with no rows
reports one batch, and `failedOperations` counts every try. An overflow is an error here, where APOC wraps round. APOC's named formats for
week dates print the offset in place of the year, so they are left out.

`LimitedUserTest` found that the diagram dropped a label which the user could see only on vertices that a second label revealed. The
filter for listed names had been applied to counted labels too.

## Times

100,000 vertices and 400,000 edges. Keystone had three replicas and Neo4j 5.26 one, on the same three cores of a busy machine. Each figure is one
second run, so they are rough.

| Statement | Keystone | Neo4j with APOC |
|---|---|---|
| `subgraphNodes`, two levels, 53 vertices | 8 ms | 13 ms |
| `subgraphNodes`, the whole graph | 579 ms | 453 ms |
| `subgraphNodes`, two levels, for each of 2,000 rows | 613 ms | 179 ms |
| `expandConfig`, 349,445 paths | 900 ms | 425 ms |
| The same depth first, 21,844 paths | 303 ms | 28 ms |
| `validate`, 100,000 rows | 43 ms | 84 ms |
| `convertFormat`, 100,000 rows | 391 ms | 714 ms |
| `atomic.add`, 20,000 vertices | 105 ms | 248 ms |
| `lock.nodes`, 20,000 vertices | 80 ms | 34 ms |
| `periodic.iterate`, a `SET` on 100,000 vertices | 1,032 ms | 494 ms |
| The same as `IN TRANSACTIONS` | 819 ms | 685 ms |
| `periodic.iterate`, a `SET` on 80,000 edges | 2,078 ms | 234 ms |

The time over edges is mostly that of any large write, and not the procedure's. These are means of three warm runs on 80,000 edges, with 1,024
partitions and all eight processes on three cores of a busy machine:

| Statement | Time | CPU of the proxy | CPU of three nodes |
|---|---|---|---|
| `periodic.iterate` with a `SET`, eight batches | 2,300 ms | 870 ms | 3,510 ms |
| The same as `IN TRANSACTIONS` | 1,990 ms | 720 ms | 2,970 ms |
| The same as one transaction | 1,230 ms | 550 ms | 1,840 ms |
| `periodic.iterate` with an action that only reads | 560 ms | 320 ms | 620 ms |

Four fifths of the CPU is the nodes'. Each edge has two halves on three replicas, so there are 480,000 writes where Neo4j has 80,000, at about 4 µs
each in one transaction. Batches add the rest: each reads its edges again, and prepares in nearly every partition. Nothing was changed.

A walk pays a round for each level of each row, and a depth-first one for each set of siblings. Walks of several rows could share rounds, but
would then lose their early end under a `LIMIT`.

The diagram first took 886 ms on 26 labels, since it counted each type at each label in a round of its own. It now asks for a label's total
first, and stops when that is used up, which took 200 ms.

With 32 clients on one vertex, `atomic.add` ran 707 times a second and `SET` 742 times, in one run of 3 s each.
