# D5, D6: some acts left no audit line, and a revoked user's call still acted

Found by the tester of rights (the first four) and the tester of leads, on 0.4.0. Each script showed its bug just before this change, and passes after it.

| How it showed | Cause | Fix |
|---|---|---|
| `admin erase` wrote no line. Nor did a rebuild, a restore in place, or `follow --forget` | The leader audited `AdminCommand`s, and these send `HistoryCommand`s | `HistoryService` decides for every kind of history command, in a switch with no default |
| A member at `--log-level warn` audited nothing | Members and proxies had two loggers that printed alike, and only one was kept at `info` | One `AuditLogger` |
| A read at a checkpoint of a key that had since been dropped wrote no line | A rule remembered which labels it was the key of *today* | It asks the catalog of the read |
| An `apoc.path` walk that met nothing of an audited label wrote no line | Only a pattern's names were noted | `FilterNames` notes a walk's labels and types in the same way |
| `keystone.dropCheckpoint` acted a second after its user had lost the right | The right was checked before a wait for the directory | The one method that sends a checkpoint's changes reviews the rights first |

The tests are `UnauditedAccessTest`, `QuietMemberTest` and `RevokedCallTest`, which had shown these as known issues.

## What remains

- The leader cannot tell an operator's erasure from a node's release of an earlier cluster's history, since both send the same command. So the line says "An operator or a node".
- A change that has passed the review is sent again until the directory answers, as a commit is. If the link stalls at that moment, it can arrive after the revocation.
- No test walks all procedures and subcommands yet, so a new one that takes neither path could go without a line.
