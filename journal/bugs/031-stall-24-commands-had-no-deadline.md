# A command's request had no deadline

**How it showed.** If a store took small uploads and let large ones hang, a command failed after six minutes, or 42 for parts of 8 MiB. Overlapping
backups once made no progress for seven minutes.

**Cause.** The watch for silence is content with answers to its small probes. Below it, a request had eight attempts or 30 s, whichever was longer, and an
attempt may take 45 s or more. That held for listings and deletes too.

**Fix.** No attempt of a command begins later than 30 s after its request first failed, but for the one that follows its first timeout. That one gets
the longest limit at once, so a gateway as slow as 16 kB/s still passes. These times are computed from the limits:

| A request that hangs while probes are answered | Before | Now |
|---|---|---|
| A listing | 360 s | 90 s |
| An upload of 480 kB | 345 s | 75 s |
| A part of 8 MiB | 2,547 s | 569 s |

| Option | Verdict |
|---|---|
| A deadline in `WatchedStore`, above all queues | It would count the time in the queue, and fail uploads that are moving on a slow link |
| A shorter limit for large parts | It fails slow gateways, which look the same, and adds a constant |
| The same for nodes | Their jobs start again by themselves, and a hanging upload is reported |

**Cost.** An upload that is lost twice fails its command, which can be run again.

**Tests.** `RetriesTest`, on a clock of its own, and `UploadTimeoutTest`.

**Not explained.** The seven minutes fit eight attempts of 45 s, but nothing shows that this was their cause. The check of the feed that took over 400 s
ran no command. Nodes' reads have a deadline of 30 s already, and its logs are gone, so that row stays.
