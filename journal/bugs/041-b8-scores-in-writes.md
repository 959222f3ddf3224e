# A statement that wrote got other full-text scores

**Found by** the tester of the feed.

**How it showed.** Once some role could not read a label's key, 20 of 20 searches had other scores in a statement that wrote than in one that read. A few had
another top ten.

**Cause.** Scores are estimated from the first 64 elements in scan order. A statement that writes scans in a secret order if any role can hide the key.

**Fix.** A search always scans in the order that the same user's read has (`Execution.openInReadersOrder`). That depends only on the data and on the user's sight.

| Option | Verdict |
|---|---|
| The secret order for reads too | Creating a role would change everyone's scores, and make each search read the whole label |
| The reader's order for writes too | Chosen. A search in a write also stops reading the whole label |

**Cost.** A score that a user who sees the keys stores depends on the 65th smallest of their hashes, through the rounded estimate of the index's size. It does not
say whose hash that is. The same user could always read such a score and then store it. A user from whom the keys are hidden still samples in the secret order.

**Test.** `HiddenKeyOrderTest.aStatementThatWritesGetsTheScoresOfOneThatReads`, for vertices and edges, as both kinds of user.
