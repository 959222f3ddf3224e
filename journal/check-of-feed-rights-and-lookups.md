# An independent check of the feed, rights, lookups and swapping

The changes after `18ada371` were checked against their documents, on real processes, by a tester who had written none of them. No run lost
a write or gave a wrong answer. One run found a leak, and reading the code found a source of wrong answers. Both are fixed:

- [PROFILE counted matches of hidden values](bugs/profile-counted-hidden-matches.md).
- [A resumed build of a constraint skipped partitions](bugs/resumed-constraint-build-skipped-partitions.md).

The machine's load average was 70 to 180 on 32 cores. So the runs are small, at tens of commits a second, and say nothing of latency.

## The recorder

It used the JavaScript driver, and was not kept. Six writers each owned some vertices and edges, kept a model of them, and raised a counter
in every transaction. After an unknown outcome, a writer wrote to its counter's vertex to learn it. Two readers took a full scan, compared it
with each model at that writer's counter, and then put 40 or 150 random questions to the same transaction, whose answers they worked out from
the scan. A quarter of those transactions wrote first. A consumer applied the feed to a copy of the graph.

| Promise | Check |
|---|---|
| Acknowledged writes survive, also when swapped out | No counter is below its last acknowledgement, and the scan equals the model |
| Locators, composite indexes and unique edges change no answer | `=` and `IN` against the scan. `PROFILE` showed that most lookups asked one or two nodes, except in run 7113 |
| Counts, small labels, ranges and pages of keys are exact | Against the scan, with integer and string keys |
| Filters of outliers change no answer | Traversals that test a flag, against the scan or the acknowledged writes |
| Text, full-text and point indexes are exact, with own writes | Against the scan |
| The feed has every change once, in order, and the same for a cursor | Each `before` equals the copy, counters have no gaps, `txId` and `seq` rise, and no edge lacks its ends. At the end the copy equals the graph, a second reading is identical, and three shards have as many events |
| A restore or an upgrade gives one whole version | All of the above on the result |
| A limited user gets the answers of a graph without the hidden parts | Answers and profiles do not change when only hidden data does |

## Every run

| Seed | Build | What | Result |
|---|---|---|---|
| 7101 | `e901a06a` | Random faults, with the feed | **The recorder failed:** it restarted a process without noting its id, and its import lacked `--type`. Nothing was wrong until then |
| 7101 | The same | Again: 4 faults, 1,091 commits, 3,179 answers, 9,253 events | Passed |
| 7102 | The same | Two outages of the bucket amid kills and pauses: 11 faults, 1,634 commits, 3,821 answers, 17,713 events. Every node had swap files mapped | Passed. Four requests waited 20 s for a read during an outage, and failed as retryable |
| 7103 | The same | A cluster of `22c4b910` with users, indexes and unflushed writes, killed under load. Then new indexes and the feed under writes | Passed |
| | The same | Rights: 56 reads by two limited users before and after hidden changes, then writes beside hidden data, a checkpoint, HTTP, 40 grants and revokes, and `TERMINATE`, across two proxies | **Failed:** counts of reads in `PROFILE`. The second user's differences were the check's mistake, as it could see the changed data |
| 7104 | The same | Backup and restores | **The script failed:** it numbered workers from 1 |
| 7104 | The same | A backup to a bucket by two workers under load. Restores from 8 to 24 and to 16 partitions, each killed and run again. Then three disks lost under load with the archive 3 s behind, and a rebuild: 107 edges mended, 20 bare vertices | Passed. Halves, counts, lookups and the unique edges agreed. Old cursors were refused |
| 7105 | The same | 1,048 lookups of odd values (NaN, 2^63, poles, the date line). Twelve constraints made under racing writers. 19,970 reads of flags through three kills of proxies and one of a node | Passed |
| 7106 | `08f6ea5b`, with the first fix | 1,807 patterns around hubs, 1,196 with a shortlist in the plan, against forms that no index serves. 24 pages before and after indexes | Passed |
| 7107 | The same | `verify --seconds 100 --rate 200 --cold --copies --imports --feed`: 3 rounds, 11,314 writes | 29 checks passed |
| 7108 | The same | As 7103, from `18ada371`, with a read of its checkpoint | Passed. One search came before its index existed, by the recorder's fault |
| 7109 | `9c81cb74` | 700,000 edges on nodes that held half of them, with partly resident windows, deletes, expiry and a supernode's delete: 224 answers. A constraint's proxy killed during its build | Passed |
| | The same | Rights again, with projected graphs | Passed |
| 7110 | The same | Random faults without a disk cache: 21 faults, 7 imports, 3,208 commits, 8,003 answers, 26,526 events | Passed. One move, given 8 s, did not succeed |
| 7111 | The same | Three outages of the bucket: 21 faults, 1,307 commits, 2,719 answers, 14,038 events | Passed, with 150 retryable refusals of reads and writes |
| | The same | `22c4b910` killed 15% into a constraint's build. The feed in `DIFF`, with odd values, batches and a staged delete of 112,500 unique edges | Passed |
| 7112 | `0694c4cf` | As 7106, with pages by key behind hops and bounds from earlier rows: 1,028 statements. Then ten kinds of write before such a page | Passed |
| 7113 | The same | Random faults: 14 faults, 1,082 commits, 4,499 answers, 8,489 events | Passed. One read failed as outdated |
| 1 to 16 | The same | The simulator | Passed |
| 7114 | `3760d8a6` | Random faults: 11 faults, 4,199 commits, 9,500 answers, 26,909 events | Passed. One import was refused, and loaded nothing |
| 7115 | The same | Another checker, which takes back unsynced writes: 10 losses of power, 501,744 bytes taken back, 8,349 requests served | **Failed one check of 34, of availability.** Nothing was lost or wrong |

In 7115, every process was twice started at once, on six cores that were 98% busy, from a build without the start-up cache. One proxy then began
to listen 10.3 s after its start the first time, and about as late the second. So it refused 11 connections after the promised 10 s. The run
was not repeated, and nothing shows whether a start has become slower.

## Seen, and left

- In 7111, four writes were refused for lack of room about 10 s after the bucket came back, around a node's restart. Far less had been
  written than swap space holds. The cause was not found.
- The import of 7114 blamed "the first `CALL { } IN TRANSACTIONS`", though none ran. The likely cause was the first reuse of a deleted key in a transaction.
- Whoever sees an event sees its transaction's metadata, another team's idempotency key included. The manual says so.
- Restoring from a bucket whose only backup is unfinished says that it holds no history, and suggests checking its name.
- A user who may change one property of a composite constraint can learn from a refusal that the hidden one equals another element's.

Not checked: a full disk while swapping; more than five nodes or two proxies;
whether a given filter of outliers was loaded or built; a backup killed while it copies; full-text scores against Neo4j's; single sign-on and the audit's rules.

## Existing tests that changed

Every changed or removed line of an existing test was read, up to `3760d8a6`. These are less strict:

| Test | What it no longer checks | Verdict |
|---|---|---|
| `entity-resolution.cypher` | The `type` of a unique constraint on edges, against Neo4j's | It hides a known difference: the type has Cypher 5's name. `ConstraintKindsTest` pins that, but the manual does not list it |
| `SecondLabelRightsTest` | Two cases went with the behaviour that they tested. One also guarded against checking all of a long transaction's writes at each statement | Nothing replaces that guard, though writes are now checked one by one |
| `LimitedUserTest` | Its older cases are stricter, as no read may be refused. Its new users with privileges never write | A gap in new coverage |
| `UploadBarrierTest` | The known issue became a test of nodes that swap | Slow uploads are no longer timed where swap space is full or absent |
| `FirstLineTest` | That `kunde,ort` is taken for a header | Intended, and documented: it is now refused |
| `GuessesTest` | The line's number and the wording, in four refusals | Slightly weaker |
| `FailingZoneTest`, `JudgeTest` | That one complaint benches a node at once | The rule changed to a least patience of 25 ms. Both outcomes are still asserted, and every patience exactly |
| `TickGapTest`, `JobPaceTest`, `BlobSchedulerTest`, `ReplannedPagesTest` | Their former values | They follow changed behaviour, and are as tight |

The tests that expected `Forbidden` for a read now expect exactly no rows, which is the new promise. Those of three other known issues became stricter.
