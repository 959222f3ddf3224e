# The transaction core: one owner for each policy

## The problem

Each fix to transactions had added a guard or a flag, and none had removed one. A script that finds strongly connected components among the
proxy's files showed one cycle of 32 in `proxy/transaction`, out of 51. Most of it ran through `Lane`, which held every service and was handed
to whoever needed any. Beyond that:

- A statement had five bodies: explicit or auto-commit, read or write, and batches. Each had its own sink for rows.
- Three classes tested the cause of a retry with `instanceof`, and a new cause would have compiled without any of them knowing it.
- An attempt was made, and then given its modes by six setters, some called from outside.
- Early reads had ten methods on `ReadView`. Short writes, which do the same for writes, shared none of them.
- Rivals were made to wait in five ways, which flags in `AttemptSeries` kept from deadlocking.

The next work is to run a short statement on pooled state, so the new shape was not to add an allocation to that path.

## What it is now

| Policy | Owner | It replaced |
|---|---|---|
| How a statement runs | `ProxyTransaction.execute`, and `StatementRun` for one try | The five bodies, and `EarlyStart.read` and `write` |
| When rows may leave | `ResultBuffer`, with three kinds of hold | `HeldRows`, a list and three lambdas |
| Whether and when to run again | `RetryPolicy.next`, one exhaustive switch on the sealed `RetryReason` | The ladder, `Retries`, and half of `Starvation` |
| What an attempt may do | The sealed `AttemptMode`, given to its constructor | The setters |
| Running before the version has come | `Speculation`, as `SpeculativeRead` and `SpeculativeWrite` | `EarlyReads`, `Premises`, and most of those methods |
| What is held against rivals | `LockEscalation` | The flags, `VertexDeletes`, and the other half of `Starvation` |
| Wiring | `ProxyLoop` | `Lane` |

Schema commands, administrative calls, the system's own transactions and background jobs have packages of their own.
[The architecture](../docs/architecture.md#inside-a-proxy) has the map. Closures are now locks, and premises a read set.

| | Before | After |
|---|---|---|
| Files in the largest cycle | 32 | 7, in `read` as before, and a sealed type with its six cases |
| Files in `transaction` | 51 | 18 |
| Lines of the proxy | | 753 more, with imports and nine new packages |
| Named time constants in the proxy | 98 | 96 |
| Bytes allocated for `RETURN 1` | 15,666 | 14,570 |
| For a lookup by key | 20,970 | 19,722 |

`ArchitectureTest` now refuses a cycle of more than eight files, and any between the proxy's packages.

## How we know that behaviour is the same

The simulator is deterministic, so one more timer, message or random draw changes everything after it. 24 seeds gave 6,319,890 events,
628 faults, 8,225 commits and 25,306 answers, both before and after. That shaped two details: a pause of no time schedules no timer, and the
background jobs start in their old order. The simulator runs no batches and few failures of a statement, so those rest on the tests that arrange
them. A minute of `verify` passed too. The speed of `churn` was not measured for this change.

Two things differ on purpose. A statement in batches is no longer replayed once a row has left. A speculative write that hits an
unexpected exception runs again at its version before that is reported, as any other failure of one already did.

Of the broken variants that had to be rewritten, T7g first went uncaught. It had replaced the validation before a second statement, but
`ResultBuffer` now also validates before that statement's rows leave, if an answer has changed. The variant now leaves out the recheck
itself, and is caught.

## Allocation

The figures are all that one auto-commit statement allocates in a simulated cluster, the directory and the nodes included, so only the
difference means anything. A transaction no longer makes its locks until it writes, and a statement makes fewer lambdas. Their
shares were not measured apart.

The first measurement, with the usual compiler, said that a lookup had got cheaper with escape analysis (18,020 to 17,507 bytes) and dearer
without it (18,092 to 19,428). It presumably depended on what had been compiled by then, on a busy machine. Interpreted, it repeats to the byte, and
those are the figures above. The first compiler alone, compiling in the foreground, agrees: 24,093 to 22,804.

## Where the sketch did not hold

None of these alternatives was built.

- **"Auto-commit is begin, execute, commit."** Its commit must be inside the statement's retry loop, since its rows are still unseen and a
  replay may return others. So `StatementRun` takes an optional commit.
- **Three states of a speculation.** A read needs a fourth, between the version's arrival and the check of its earlier answers. And a write
  can never be validated for a second statement, so that is a question that it answers, and the attempt is replayed.
- **The speculation as part of the mode.** That would rule out a speculative batch by type, but cost an object for each short read. The mode
  belongs to the statement and the speculation to one attempt, so they are two arguments, and the common modes are constants.
- **`Speculation` as a sealed type.** Without modules, its cases would have to share a package, and `read` already has a cycle of seven.
- **`GraphReader`, `GraphWriter` and rights as a wrapper.** That puts a call through another object on every read. `Attempt` is still one
  `Graph`. It lost its administration, which procedures reach through `Management`.
- **Two or three services for each class.** That holds for the policies. `ProxyTransaction` and `AttemptSeries` use a dozen, which come in
  one record. Unlike `Lane` it has no behaviour, and nothing below `transaction` can name it.

`Lifeline` and `Admission` keep their names.
