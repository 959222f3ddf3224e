# Commands waited for a silent store, and gave up on a slow one

**Found by** testers of the operators' tools, and by the developer of [another fix](030-e3-second-import-behind-a-slow-bucket.md) (all models).

| On real processes | Cause | Before | Now |
|---|---|---|---|
| A backup to two endpoints, one silent | A listing had eight attempts of 45 s, with nothing over them | Failed after 369 s | Fails after 33 s, with the start of the process |
| The same, but it answers in 1.5 s | Commands shared the nodes' rule that fails a write if a probe takes 0.5 s. A node then picks another name, which a backup cannot | Failed | Succeeds |
| An import of 35 MB into 64 partitions at 400 kB/s | 64 uploads shared the link, each was allowed 49 s, and all began again together | Had sent 99 MB, and not ended, after 560 s | Sends 37 MB in 101 s |

**Fix.** Commands open a bucket through `CommandBlobs`. Above all queues and retries, a `SilenceWatch` for each endpoint fails what waits for
it once neither a request nor a probe has been answered for 30 s. It replaces the nodes' rule there, and the deadline of 120 s on each piece of a
copy, which had counted the time in the queue. Imports and restores from a folder keep about as many uploads in flight as the link has
carried in the last 5 s, and at least four.

| Idea | Why not |
|---|---|
| A deadline in `Retries` | It cannot tell a long upload from a lost one, and requests that are queued would each wait anew |
| Scale an upload's limit by the number in flight | Nodes share that limit, and would again [wait on after a hang](found-upload-waits-on-after-a-hang.md) |
| Send imports through the nodes' scheduler | Its window is made to protect queries, and admits few large uploads at once |

**Cost.** A command that used to outlast some minutes of silence in an upload now fails, as the manual says. A backup that loses one of several endpoints
during an upload fails after 30 s, not 2 s. On a fast link, an import needs four round trips to have 64 uploads in flight. That was not timed on
real processes.

**Two finds of a later tester (a model).** Without the 120 s, a store that failed only large reads held a backup for 30 s for each queued one, eight
minutes in all. That was a regression. Queued reads now fail with the first that is tried in vain. And refused connections still used up an upload's
attempts in 5 s. A command's request now keeps dialling a server that it has reached before. A case of `CommandPatienceTest` and
`RestartingStoreTest` show these.

**Limits.** A gateway's errors, and uploads that hang, took [another fix](030-found-uploads-had-their-own-patience.md). The storm of backups in which none ended for seven
minutes fits the first row, but it was seen once and its cause was never established.

**Tests.** `CommandPatienceTest`, in simulated time. Four of its cases failed with the watch, the pacing and the change of rule taken out.
