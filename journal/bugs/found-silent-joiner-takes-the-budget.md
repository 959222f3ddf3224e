# Joins to a node that answered nothing kept other repairs waiting

**Found by** a developer (a model), following the lead that the budget for joins is per node. It was shown in a simulated cluster.

**How it showed.** A node restarted with its write port closed. Another node then restarted, and stayed out of a partition that had nothing to
do with the first.

**Cause.** A primary's node runs joins for at most 16 MiB of logs at once. A join takes its share when it is offered, and gives up after 3 s of
silence. Partitions line up in the order of their numbers, so the same one began again at once. A benched node stays a target for five minutes.

**Fix.** No join begins to a peer that has owed an answer for 2 s and given none. It is probed until it answers. A budget for each receiver
would also have done, but would multiply the primary's memory for images by the number of its peers.

**Cost.** None that is known.

**Tests.** `JoinBudgetTest`.
