# Three needless failures of commits

**Found by** the testers of promises and of the core, both models.

| How it showed | Cause | Fix |
|---|---|---|
| `setRetention` on cold edges failed every time while another type's cutoff was being raised | Rule C4 kept one version for all settings, and renews it only in a call's first second | From level 2 the directory keeps one for each type, and one for the feed |
| A transaction that had discarded a result failed at its first conflict | The statement was stopped early, and its history given up | A replay compares the rows that were produced, and stops there too |
| `CREATE (n) DELETE n` used up an idempotency key, against the manual | The put and the delete both stayed among the changes | The key is left alone if the changes only hold, or delete what they created. They are still committed, so their holds still count |

The first cannot be done in the proxy before `admin finalize`. A correction that changes nothing, such as stopping a retention that is still
on its way, leaves no trace in the catalog, so only the directory knows of it.

**Cost.** A few bytes for each type in the directory's snapshot.

**Tests.** `SettingTest`, and three cases of `CatalogCommitTest` that failed on the old code.
