# HTTP still told of a rollback that did not happen, and guessed encodings

**Found by** the second tester of connectors, a model, in the fixes of B5, A11 and the quotas. Each showed on real processes.

| What happened | Cause | Fix |
|---|---|---|
| A request that overlapped a commit was told "rolled back", and the transaction committed, in 8 of 500 pairs | `OpenTransaction` noted that it was committing only after a wait for its idle watch | It notes that first. A request that is told of a rollback now makes it in the same step |
| A statement that was refused for headers of over 8 KiB, or for its host's name, left its transaction open, and the rest committed | The API ended a transaction at each of its own refusals, but `HttpConnection` makes refusals too | The connection tells its site of every refusal, and the API has no such rule of its own |
| A body in UTF-16 with half a pair was taken. The half swallowed the next character, so a `MERGE` overwrote another vertex | Jackson guessed the encoding, and decodes that one leniently | One strict decoder of UTF-8. A byte order mark is still skipped |
| A group in a lookbehind captured half an emoji, which was stored as `?` | Java looks behind by UTF-16 units | `regexGroups` and `replace` refuse such a result |
| A request that alone passed its team's memory was told to retry, for ever | Its body, its values and its transaction had three unrelated accounts | They are opened beside each other |
| Planning was free if the statement's timeout ended first: 904 ms a second under a quota of 50 | The waiter charged the time, before the worker had measured it | The worker charges it, after the transaction's end too |

**Cost.** A request in UTF-16 or UTF-32 is refused. If headers are cut before the credential, the transaction's random id is enough to roll it back.

**A wrong turn.** Freeing the body's account once it was whole would have been shorter, but bodies that wait for a busy loop would then count
against nobody.

**Tests.** `OpenTransactionTest`, `AbandonedPlanningTest`, three cases of `QueryApiTest`, and two lines of `known-answers.txt`.
