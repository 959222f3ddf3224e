# A check of the calls that Neo4j's libraries make

A model that had not written [these features](../library-calls.md) read them, and tried them on real processes through the JavaScript driver.
No release had either bug.

## A guard whose result nobody read was never tested

**How it showed.** `MATCH (a) WITH a, apoc.util.validatePredicate(true, 'no', []) AS unread RETURN a.id` gave its rows. An application that
checks a caller's rights so would have let everyone in.

**Cause.** The planner drops values that nothing reads. It kept those that may fail only in statements that write.

**Fix.** `Builder.bindingFor` also keeps any value that mentions the guard. That is decided when the statement is planned. The tests are in
`known-answers.txt`.

**What stays.** A guard tests only the rows that reach it. A `LIMIT` after it, or a term of the same `MATCH`, may spare it others, and so may a
`DISTINCT` that needs no row of an `OPTIONAL MATCH`. A `LIMIT` spares it none of a write's rows, unless a sort or an aggregate lies between.

## The diagram's elements disagreed with themselves

They are kept as deleted elements, with exceptions for `properties()` and `labels()`. So `keys(n)` and `n {.*}` were empty, and `n:A` was false
where `labels(n)` was `['A']`. Those three now ask the diagram too, and only for an element that counts as deleted.

## What held

| Tried | Result |
|---|---|
| 16 clients on two proxies for 9 s, mixing `atomic.add`, `atomic.update`, `SET`, locks in explicit transactions, `periodic.iterate`, and pairs of calls with one idempotency key | 351 increments of one vertex gave 351 different values. The counts on an edge and by batches were exact, a locked limit of 25 held, and one call of each pair applied |
| A storage node killed an eighth of the way through an `iterate` with `retries`, and a rival `ON ERROR RETRY`, of 600 batches each | Each of 3,000 vertices was changed once by each. No batch of the `iterate` needed a retry, so only the simulator has tried that path |
| A timeout, read access mode, and a batch past the memory limit | The documented errors |
| A user with hidden labels, types and properties, in walks, ids of starts, `atomic.*`, guards' messages, `failedParams` and the diagram | Nothing hidden showed. A hidden vertex's id fails as a missing one's does |
| The audit log | It has the reads, writes and refusals of inner statements, under the outer one's text |
| Backticks, backslashes and quotes in columns of `iterate` and in names of constraints | Quoted correctly |
| One new proxy in a cluster of release 0.3.1 | Each proxy lists the other's transactions, 200 mixed increments all counted, and `hotVertices` is refused until the upgrade is finalized |

By reading, a statement that uses none of this pays four stores to fields and a few tests for null. `hotVertices` counts only after a lost
conflict, and steps are timed only under `PROFILE`. `PropertyOf` had come to fetch each subject twice, and now does so once.
