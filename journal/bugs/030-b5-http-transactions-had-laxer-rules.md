# Transactions over HTTP had laxer rules than over Bolt

**Found by** the testers of connectors and of applications, both models.

| How it showed | Cause | Fix |
|---|---|---|
| An idempotency key or `accessMode` in a later request was dropped, so a payment applied twice. By reading, so was `impersonatedUser` | Only `begin` read them | A later request that gives other values is refused |
| After a statement got 400 for a number of over 64 bits, the commit applied a debit without its credit | Only a failure inside `OpenTransaction.serve` ended it | Every reply passes `QueryApi.finish`, where any refusal ends the transaction: 413, 415, a wrong database and an overlap too |
| A repeated commit got a client error, which means that nothing was applied | One answer for every unknown id | It is an unknown outcome, unless the proxy remembers a rollback |

Some refusals come before sign-in, and a stranger must not be able to end a transaction. So the owner is known there by the `Authorization`
header with which it last signed in.

Remembering commits for a minute was the other way to mend the third. It gives the wrong answer again after that minute, after a restart
and on another proxy. Remembering the last 4,096 rollbacks errs only towards "unknown".

**Tests.** `QueryApiTest.aRefusedRequestEndsItsTransaction` and `aRepeatedCommitIsNotToldThatNothingWasApplied`.
