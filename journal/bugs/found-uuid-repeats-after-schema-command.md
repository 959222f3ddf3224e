# A transaction drew the same UUID before and after a schema command

**Found by** independent testing (a model). It was a regression of [the fix for administrative calls](a9-administrative-calls.md).

**How it showed.** In one transaction, `RETURN randomUUID()`, `CREATE INDEX ...` and `RETURN randomUUID()` returned the same UUID twice.

**Cause.** A transaction had one stream of random numbers, which each new attempt rewound so that a replay would draw the same again. That held
only while a replay ran every earlier statement. After a schema command it leaves out those that do not read the graph.

**Fix.** Each statement has its own seed, which is kept with it in the history. What a replay leaves out no longer matters.

**Cost.** One small object for each statement. Not measured.

**Tests.** `RandomDrawsTest`.
