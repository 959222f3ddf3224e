# Combined updates, checked

A model that had not written [the feature](../combined-updates.md) read it and tried it on real processes, before it was merged. It looked for a lost update, or an answer that no order of the statements explains.
It found neither.

## Found

**Statements that give up starved the others.** A member that is terminated or times out after its run costs the group a try, since later members have built on it. The next try took in everyone who had come since,
and one of those gave up in turn. In the simulator, with one termination a millisecond, patient statements were still waiting after 300 ms, for commits of about 10. An overload with short timeouts has just that shape. Now such a group takes nobody
new, so each departure makes it smaller. Closing it after any loss was rejected: behind other proxies, a group should grow while it waits.

**A rebuild could give one statement's witness to another's edge.** It takes a run of witnesses to speak for the edges after it (Q6). In a group, a keyed statement with no edge ran into the next one's witnesses, and the edges of one with no key followed
somebody's. After a second loss, that key would stay used with nothing applied. Now a share has edges without a witness first and witnesses without edges last, and a capture ends a run. This was found by reading. `GroupSharesTest` pins the order.
`RebuiltGroupsTest` loses disks twice, but passed with the old order too, so nothing shows that the rule for captures is needed.

**Older than groups: two losses could leave a key used whose write is gone.** With the archive stalled throughout, 5 of 200 keyed writes were lost and their repeats were told `AlreadyApplied`. The same five were, when the statements ran one at a time.
The likely cause is that a record which a rebuild makes from a witness lists no partitions, so the next rebuild cannot revoke it. Only keys whose records the first loss took are affected. The list could be gathered from the witnesses,
but they do not tell whether the transaction changed the catalog, and a wrong list would apply a write twice. It has since been [fixed](a-key-outlived-two-losses.md).

## Held

96 clients of the JavaScript driver ran through two proxies against 20 accounts, two of them busy, with the feed on. They mixed guarded debits, credits, transfers with edges, labels set and removed, replaced rows, `MERGE`, divisions by zero,
a unique property and an indexed balance. Two thirds had keys, some sent twice at once. Up to 30% had timeouts of 1 to 100 ms. A limited user's right to write came and went every 700 ms. In the longest run, of 12,065 calls, a proxy, a
storage node and the directory's leader were killed.

In all four runs each answer matched its own event, each refusal had none, and no key was applied twice. Each event began where the last had ended, and the copy made from the feed equalled the graph. Returned edges were found by their ids.

Another run deleted the busy vertex and made it again five times, under 48 clients, with values of 150 KB and some slow statements. Each life's count equalled its edges, its answers and its events.

- **Seed 25 does not hang.** It passed in 129 s on a crowded core. Seeds 7001 to 7040 passed with the fixes.
- **`SharedRows` has no comparisons of its own.** It calls `Comparison.test`, as a node does for a changed row, and only the loops over filters and columns are written again. The test against statements run one by one now has three seeds,
  tests before the statement's own writes, counts, and a user whose rights depend on a label that the statements change.
- **A write that meets nobody** never reaches this code, by reading: `CombinedRun` is made at the first lost conflict.

## Not tried

Quotas, audit rules, and a rebuild on real processes. The last run was meant to give groups of several rounds, and members that run for over 500 ms, but nothing counted them. A row that passes the limit on size only between two members of a group is not refused, since nodes see the sum.
