# One blob endpoint stops answering

Figures are measured.

## The problem

On twelve machines, pausing one of four blob services took the traversals' p99 to 2,056 ms, with 800 refused. Warm queries should not have needed the store at all, and
[warm-failover.md](warm-failover.md) says why they did. Apart from that, one endpoint stopped the traffic of all four:

- Its requests filled the scheduler's windows, which were shared.
- A quarter of all flushes hung on it, for up to eight attempts of 15 s.
- A node's proof of the bucket needed every endpoint's marker, so after 10 s no flush could start.

## Options

| Option | Verdict |
|---|---|
| Fail a silent endpoint's requests at once | Not built. A read keeps its place in the window while it backs off, so the others would still wait |
| Write each object to two endpoints | Not built. It doubles uploads and storage, and a real object store is one endpoint that does this itself |
| Record each object's endpoint in the manifest | Not built. It changes a stored format for no more than the next option gives |
| **Choose another name** | A name's hash picks its endpoint, and a job numbers its objects freely, so it skips the numbers that belong to a silent one. Readers need know nothing |
| **Windows for each endpoint** | Each has its own bandwidth, so one window never described them well |

`HealthMonitor` is not used here. It needs requests that are answered in order and at once, and an upload is neither. So a slow write only prompts a probe of every endpoint, and
the verdict is still relative: nothing is silent unless at least half answer.

A proof can be renewed from most endpoints (B2). A hand-over rewrites every marker before it waits, so any one would show it. A majority is asked for because of two copies of one cluster
that share a bucket: they then have an endpoint in common. A process that has just started still needs them all, since only that shows that its list is right.

## Result, and what it found

With `churn` at 11,000 a second and one service paused for 20 s, in one run of c4fba515, the p99s were 32 and 38 ms, and the worst second 53. Flushes went on throughout.
Two cold queries were refused, and the slowest write took 18.9 s; it presumably needed a key page from that endpoint.

One node was benched briefly during the pause, and did not offer to lead again until it ended. It was making almost no GETs but retries. The disk cache had one queue for essential copies, which eight blocks of the paused
endpoint can fill, so that no new segment arrives. That is inferred from its counters, and reproduced in `SilentEndpointTest`. There is now a queue for each endpoint.
I first blamed the same thing for that node's memory for writes, which reached 31 MB of 33. But it was at 25 before the pause, and a node that full does not wait for segments.

With that, six nodes on one busy machine ran `churn` at 800 a second through a pause of 35 s. Each found the endpoint silent within 3 s, kept its proof and flushed. A node that was itself paused meanwhile
served reads again within seconds. Nothing was refused, and no answer was wrong. The machine was too busy for its latencies to mean anything.

## Not done

Merges that read from the silent endpoint hang and keep their slots, deletes stop, and background fills of old segments wait. All catch up afterwards. With two endpoints, flushes still stop after 10 s.
An abandoned upload may still land when the endpoint wakes, as one that timed out always could. If the failed job's own clearing up misses it, it stays until the partition's next sweep (F4).
