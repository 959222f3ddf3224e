# The proxies' background work failed, or stood still, unreported

**Found by** [a survey of the background work](d2-inventory.md) (a model).

**How it showed.** A constraint's build or a staged delete that kept failing showed only in the log of whichever proxy had tried it, at the level `info`. So did the
expiry of idempotency keys and the upkeep of common values. A build that found duplicates after its statement had ended dropped the constraint with one line in that log.
A build that its statement kept retrying logged nothing at all.

**Cause.** `status` asks the directory and the storage nodes, and proxies told neither.

**Fix.** A proxy keeps its jobs' failures (`FailedJobs`), and puts them in one tick a second. The leader lists them in its status, which the command, the page and the metric
`keystone_stalled_jobs` show. Jobs pass from proxy to proxy, so the one that failed may never see the success. Each failure therefore comes with a test on the catalog that says whether it still stands.

Reporting failures was the whole first plan, and would have missed the likeliest case. A build reads at a pinned version, and such reads wait out an unavailable partition for ever, without failing. So
the leader also watches what it can see for itself (`StalledJobs`): percentages of builds, closed vertices, sessions that are not yet retired, and moves.

**Left.** The directory cannot see a delete's progress, so a healthy one of over 10 minutes is listed too, as "under way". Reports are not stored.

**Cost.** One byte in each tick. Not measured.

**Tests.** `StalledJobsTest`. The reports of a long move, of the keys' expiry and of a filter that finds no memory have no test of their own.
