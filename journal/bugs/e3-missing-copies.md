# E3: missing copies were not counted or made again

**Found by** independent testing of the core and of the operators' tools (models).

**How it showed.** A node whose disk failed soon after each start was restarted for ever by its supervisor, and its partitions stayed at two
copies. The death of a retired node's successor was taken for a zone's outage, and repaired only after five minutes. With
`--expect-nodes 1`, writes were acknowledged with one copy, and nothing was called under-replicated.

**Cause.** The balancer timed each process by itself. It counted every dead node of a zone, even one that held nothing. And a partition was
compared with its own targets, however few.

**Fix.** A node that has started four times with less than 8 s of running between is emptied and given nothing, until it has run for 8 s.
Timing from when it was last in sync, as proposed, would not do: a small node rejoins everything before it fails again, and the balancer
would refill it whenever it was up. Only nodes that ought to hold something count towards a zone's outage. `--expect-nodes` must be at least
3, and a partition with fewer than three live copies is under-replicated.

A cluster that an earlier release founded on one node refuses writes, and says why, until a second node has a copy. No release's docs offered
such a cluster, and both promised two copies of every acknowledged write.

**Cost.** Such a cluster only answers reads until it is given another node.

**Tests.** `RepairTest` and `LoneCopyTest`.
