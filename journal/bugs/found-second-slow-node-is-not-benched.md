# A second slow node held writes up, because the bench was full

**Found by** the audit of the journal and docs (a model). A run on twelve machines had shown it, and the docs had then excused it.

**How it showed.** A node's disk was throttled while another node was mildly slow. Writes waited for that disk for 8 s.

**Cause.** One node in eight may be benched, which guards against benching the healthy on one node's word, or in a cluster that is slow
everywhere. The limit also shielded a node about which there was no doubt.

**Fix** (P10). Up to half of the nodes may be benched, if the complaints of each further one have lasted 300 ms and come from two peers, or from
itself about its disk. It must still stand out from the median, and a set still keeps two members.

**The paused blob service** of the same run cannot be mended here. Each object is on one endpoint, so a block that no cache holds is nowhere
else. The guarantees have always said that such a read gets a retryable error.

**Two tests** failed when other changes shifted their timing, and each showed a real fault.

- A primary that stood still was benched within 100 ms only if two peers happened to be writing to it. When all writers wait for that primary,
  its peers have nothing to time. The leader now asks them to probe it at the first complaint.
- Churn could leave two nodes far enough apart for a balancing move, on top of the share that was asked for. Those moves now count towards it,
  so evening out is slower under churn.

**Cost.** One message to each of a node's peers, and a probe from each, when a run of complaints begins. The run on twelve machines was not
repeated.

**Tests.** `FullBenchTest`, `BenchingTest.afterASingleStallANodeSoonLeadsAgain` and `BalancerTest.churnKeepsItsShareMovingUntilItIsStopped`.
