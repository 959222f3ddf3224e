# B14: `status` said "Serving" without a bucket or a proxy

**Found by** the audit of the journal and docs, and by independent testing of the operators' tools (models).

**How it showed.** With the blob store paused and every write refused, or with every proxy dead and `--directory` in place of `--dir`,
`status` printed "Serving." and exited with 0.

**Cause.** A node reported only faults of the bucket that an operator must put right, and never an outage. Proxies were looked for only
among a local folder's processes.

**Fix.** A node reports it when some endpoint has not answered for 10 s. That stays out of `/ready`, since an outage would make every node
unready at once. `status` also demands that the directory lists a proxy that takes clients, and gives their number as `proxies`.

**Cost.** None at run time. `status` now exits with 1 while one of several endpoints is down.

**Tests.** `UnfitPrimaryTest` checks the report and the readiness, and `NoProxyTest` the verdict.
