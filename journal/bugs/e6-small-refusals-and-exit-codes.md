# Valid work was refused, and bad flags exited with 1

**Found by** independent testing of the clients and of the operators' tools (models). The seven causes are independent.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A transaction that had returned a vertex with a byte array could never be replayed | Java compares nested arrays by identity | `ReturnedValues` compares by content | `ReturnedValuesTest` |
| An export with the keys `user.account_id` and `user_account.id` failed at the last step of its import | Both were named `user_account_id` | The import adds a number to a name that is taken | `ImportTurnsTest` |
| A second import failed after 20 s behind the first | It waited for its labels with a transaction's patience | It waits for as long as a fence holds them, which ends with its holder | `ImportTurnsTest` |
| JDBC's `getMaxConnections()` broke all later metadata | The driver does not recover from the refusal of `SHOW SETTINGS` | That answers, with no rows | `ShowSettingsTest` |
| A parameter of 100 levels was refused | The map of parameters counted as one | A message's own maps do not count | `PackStreamTest` |
| `--format raw-csv` was refused | The flag took the enum's names | It shares `:format`'s parser | `ShellLossesTest` |
| Flags out of range, or that do not go together, exited with 1 | They were reported as failed work | They are `BadFlags` | `ShellLossesTest` |

**What was wrongly guessed.** At first `up --partitions` with another number than the cluster has also became a bad flag. An existing test
expects 1 there, and rightly, since the same command line is good for another folder.

Waiting for its turn was not enough for the second import. It then read the first one's values to learn their types, and over a bucket of 1 MB/s
no node answered within 20 s. Such a scan now starts again, one partition at a time. No test in the repository covers that.

**What is left.** A `--type` that names no type or no column is found only once the files are read, and exits with 1.

**Cost.** None known; not measured.
