# A statement's own labels hid data only if it was large

**Found by** the tester of the core (a model). Release 0.3.0 has it.

**How it showed.** A user who may not read the balance of `Sealed` vertices ran `MATCH (n:Account) SET n:Sealed SET n.balance =
coalesce(n.balance, 0) + 1`. Ten vertices got 101, and 80,000 got 1. With an `ORDER BY` between the two, one statement raised 5,149 and skipped the
rest. `REMOVE n:Sealed` did the reverse, and a label that hides the vertex failed a large statement with "has been deleted".

By reading, and then in a test: after `REMOVE n:Sealed`, `mergeNodes` took a row without its balance for a whole one.

**Cause.** A row was filtered by the labels that it had when it was fetched. A large statement forgets rows and fetches them again, and a plan may
read a property before or after a write. [The fix for long replays](030-found-long-updates-moved-wrongly-or-starved.md#fetching-late-first-stored-a-wrong-value)
had closed only one way to a late fetch.

**Fix.** A statement sees a vertex by the labels that it found on it. The write set keeps the marks that the statement has changed (`OwnSight`), and
the filter of reads puts them back before it judges a row. That is what small statements did with rows that they had fetched.

| What lost | Why |
|---|---|
| Labels that act at once | The planner would have to keep every read of a property on its side of every change of a label. `SET n:Sealed, n.balance = n.balance + 1` would remove the balance |
| Never forgetting a relabelled row | It holds whole rows, and leaves the reads that the plan makes itself |
| The same rule for vertices that the statement has created | One who sees only `Open` vertices could not find its own after `CREATE (n:Account) SET n:Open` |

**The first fix missed a statement's own values**, as its tester (a model) found. A remembered row showed a hidden property that the statement had set, and a
row that was fetched again did not. So `REMOVE n:Sealed SET n.balance = 5 SET n.copy = n.balance` copied 5 for ten vertices and null for 80,000, where
0.3.0 gave 5 for both. The filter now shows those properties too, but only to reads that began after they were set, since an earlier one has the stored value.
Hiding them at every size lost, as it would change 0.3.0's answers.

**Still open.** The first use of a label that hides a key hides it at once, so `SET n:Masked SET n.copy = n.id` stores null, as in 0.3.0. Whether a key shows
follows from the names of marks in the catalog, and so do ids and the order of scans. A fix must keep the statement's own new name out of those, but not a
rival's. None was tried, since too little time was left to test one. A case of `OwnLabelsTest` is expected to fail.

A later tester (a model) found more after the server's last change, and each has such a case too. A later `MATCH` gives null for a hidden value that the statement
has set, if it created the vertex or the first label hides the property. In the second case `properties(m)` now has the value, where 0.3.0 had not. And each
setting is counted, even of one vertex's one property, so three million fail where 0.3.0 took them.

**Cost.** A later `MATCH` in the same statement used to go by the new labels, and now goes by the old. A limited user's transaction counts 112 more
bytes for each change of a vertex's labels, where marks decide what it sees, and for each setting of a property that may be hidden. Values that were stored wrongly cannot be told from others, so nothing
repairs them.

**Tests.** `OwnLabelsTest`, with the variants Sec3 and Sec4, and `OwnSightTest`.
