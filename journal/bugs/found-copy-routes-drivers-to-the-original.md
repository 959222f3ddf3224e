# A copy's proxy sent its drivers to the original cluster

**Found by** a developer (a model), following the lead that a copy's reads may be served by the original's nodes.

**How it showed.** A copy of a running cluster's disks was started at other addresses. A driver connected to the copy with `neo4j://` as soon as
it answered, and made 40 writes. In two runs of two, 39 of them were in the original. Connecting 5 s later, all 40 were in the copy.

**Cause.** The lead itself was wrong: reads, polls and probes go only to processes that are alive, and [A1](a1-write-names-its-receiver.md)
makes sure that the original's are not. But the copy's log also names the original's *proxies* as live, until their sessions have been silent
for 1.5 s. That time began only once the nodes had been vouched for, which is just when the copy's proxy began to serve. It put them in its
routing table, and drivers keep a table for seconds more.

**Fix** (W15). A leader opens no session for a proxy while another proxy's, at another address, is live and has not been heard by this leader.
A copy's proxies all need new sessions. Holding back every tick, as for nodes, would have made each election wait for an idle or a dead proxy.

**Cost.** After every process of a cluster with several proxies has been killed, they serve up to 1.5 s later. Not measured.

**Tests.** `CopiedDirectoryTest.norAProxyToWhichItWouldSendItsDrivers`, with the broken variant W15g.
