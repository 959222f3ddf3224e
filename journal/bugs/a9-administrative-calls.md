# Administrative calls counted as reads

**Found by** independent testing of transactions, Cypher, the clients and suspected losses (models).

**How it showed.** A replay brought back a dropped user, and an old retention. A statement that failed, or was rolled back, had created an
administrator. `dropUser` was skipped for most rows if the client discarded the result, and for all rows inside a `CALL { }` that returned
nothing. After `SHOW INDEXES` and `CREATE INDEX`, the next statement failed with "Nothing was applied". A transaction that had returned too
many rows to replay read two versions across a schema command.

**Cause.** The calls acted on the directory as each row arrived, while the planner and the proxy took them for steps without effect, which
may be cut short, left out or run again.

**Fix.**

- A statement with such a call has a kind of its own, and the call is planned like a write: it takes all its rows first, and no `LIMIT` or
  `DISCARD` stops it. A subquery that calls any procedure is always run. An expression cannot hold one.
- Changes of users and teams are held in the transaction, which alone sees them. One command, `ChangeAccounts`, applies them all if each user
  and team is still as it was seen. If the transaction also writes data, that command decides the prepared writes too (`TiedCommits`), so a
  proxy that dies leaves both or neither. Applying the users between the prepare and the commit would have been simpler, but not atomic.
  Refusing the mixture would have broken programs that work today.
- Calls that act at once (expiry, time properties, `TERMINATE`) are logged in the transaction. A replay finds them there, and fails if it
  would make another call, or leave one out. After one, every failure is `ExecutionFailed` and says that the call stays.
- After a schema command the replay is postponed until a statement reads the graph again, and then covers only statements that read it.
  Replaying at once would still have failed a migration that reads, and then only creates indexes, beside a writer. If the history is lost,
  that later read is refused.

**Cost.** Format 3 of the directory's log has one more command. A change of a user inside an explicit transaction no longer acts before the
commit, is refused in read access mode, and holds an auto-commit statement's rows in memory. A transaction may make 20,000 such changes, of
1 MiB together. `TERMINATE` still works in read access mode, since it changes nothing that is stored. Speed was not measured.

**Tests.** `AdministrativeCallTest`. Most of its cases failed before the fix. The rest guard what already held, such as calls beside batches.
