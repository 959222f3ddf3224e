# A transaction could delete fewer vertices than in 0.3.0

**Found by** the developer of [the records of last labels](030-c6-last-labels.md), a model.

**How it showed.** With `--memory 128m`, 0.3.0 deleted 205,000 vertices with a second label in one transaction, and this build refused 200,000.

**Cause.** A node refuses a transaction that asks for over three quarters of its room. A delete counts as about 120 bytes, and its digest in a
pack added 24.

**Fix.** The count is an estimate that suits every kind of change, and a delete takes less: 80 to 110 bytes, by how lately its arrays have grown.
So the first round, which only asks for room, leaves out up to 28 bytes of records for each deleted vertex (W14). Later rounds count everything,
and each part must still fit in the room that is really free. On real processes, both builds now take 205,000 and refuse 210,000.

| What lost | Why |
|---|---|
| Leaving all records out of the count | It passed the same cases. But a pack may hold one vertex, and then a transaction that can never fit would be let in and retried |
| No record if every checkpoint has the same marks | A read at each checkpoint, and no help where the labels have changed. Not built |
| Shorter digests | They change a format, and only lessen the loss. Not built |

**Limit.** Records beyond those 28 bytes still count. That is so where a pack has under about 45 vertices, as with very many partitions or sets of
labels, and in a delete of up to 10,000, which comes near the limit only under `--memory 24m`.

**Test.** `LargeDeleteTest`, whose case of a second label failed without the fix. In 27 simulated clusters with rooms from 2 to 6 MB, and with integers
or short texts as keys, a delete just under the limit took as long with a second label as without.
