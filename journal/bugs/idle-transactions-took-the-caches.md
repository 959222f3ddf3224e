# Twenty idle transactions took the nodes' caches

**Found by** independent testing under load (a model). Twenty transactions read one vertex each and then did nothing, and 4,000 traversals a second
fell to a few hundred. Without indexes, writes still slowed for about 12 s.

**Cause.** Each of the 16 [pins](../pins.md) was a whole copy of every partition's list of segments.

- Its index files were charged to the node's memory again for each pin. The charge was not a mistake of bookkeeping: every manifest in the log,
  and every decoded one, did repeat each reference with its inline files.
- The flush that passed the pins wrote 17 segments, one after another, each with a round trip to the blob store. Such a flush starts only when
  memory is nearly full, since idle transactions hold flushes back until then, so writers waited for all 17.
- Those segments went into the list that everyone reads, on three replicas, until merges had joined them.

**Options.**

| Option | Why, or why not |
|---|---|
| Charge shared files once, and nothing else | The memory would still be taken, outside the budget |
| Save the partition's log as one object, and replay it for a reader | One upload for any number of pins, so the limit of 16 could go. But a scan at an old version would load every partition's log into memory, just when that is short. It is the design to try if more pins are wanted |
| **Write the pins' segments beside the flush's own** | Built. Changes up to the last pin are uploaded twice |

**Fix.** A manifest writes each reference once, and pinned snapshots give numbers. A flush writes one segment for everyone, as if there were no
pin, and one more for the changes between each two pins. If it is small, all are uploaded at once. A pinned snapshot gets handles, footers and
disk space only when it is first read (`PinnedViews`).

**Measured** with 128 partitions, 32 MiB a node, 200 reads and 100 writes of 20 edges a second, and a blob store with a median of 25 ms. One run
each, on a busy machine. The budget for segments was 29 MB before the transactions began.

| Idle | Indexes | Code | Least budget | Reads' p50 and p99 | Writes' p99 |
|---|---|---|---|---|---|
| 20 | 2 | Before | 5.4 MB | 85 and 198 ms | 2,502 ms, and 11 refused |
| 20 | 2 | After | 26.2 MB | 2 and 10 ms | 69 ms |
| 100 | 2 | After | 26.6 MB | 2 and 10 ms | 44 ms |
| 20 | 0 | Before | 27.9 MB | 2 and 34 ms | 297 ms |
| 20 | 0 | After | 27.3 MB | 2 and 10 ms | 32 ms |

What the budget still loses is the spare room for writes, which the caches borrow, and the references of the pins' own segments. The parts of the
fix were not measured apart.

**Cost.** The first read of a partition at a pinned version goes to the blob store, for the pins' segments and for any that a merge has replaced.
Proxies still get 16 pins in all.

**Test.** `IdlePinsTest`.
