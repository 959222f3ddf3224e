# Many readers of large rows ended every node

**Found by** the tester of growth, after a lead of the tester of limits. The last check of 0.4.0 also lost one node to readers of cold rows.

**How it showed.** 1,500 clients read three vertices of 4 MB through a proxy with 48 threads. All nodes halted with `Cannot reserve 4000050 bytes of
direct buffer memory`, at 3,400 MB of resident memory for a heap of 1,216.

**Cause.** Each connection could have 32 MiB of replies unsent, and nothing bounded their sum. The same held for messages on their way in: each
connection grew a buffer to twice its largest message, and kept it until the next one. Reads of cold rows also counted on the heap that jobs had.

**Fix.** A connection now charges what it holds to its process's `MessageMemory`, beyond 256 KiB.

- A node claims room before it encodes a reply. If it must wait, it drops the reply and reads again when its turn has come.
- Peers that stay behind for over 500 ms share one half of that room, so they cannot hold up the others.
- In any process, once half as much as the heap is unsent, a connection that is behind is dropped at its next message.
- A message of over 2 MiB is read only once its size has been claimed. Its buffer grows no further than it needs, and goes as soon as it is delivered.
- The archive claims the copies of a file before it uploads it, and does not repeat a large answer that is still on its way.
- A read of a page of over 1 MiB claims its copies from the [ledger](../memory-ledger.md) that jobs use.

| Option | Verdict |
|---|---|
| A lower limit for each connection | Any limit fails with enough connections, and one reply can have 16 MiB |
| Refuse reads while the sum is over its budget | Clients would retry, and each try decodes the row again |
| End an arriving message's claim after a second, so that a paused sender keeps nobody out | Tried. With 40 writers of 15 MB at the least heap, busy nodes let ever more in, and two ended in one run of four. Now a sender that is silent for 2 s is hung up on, if others wait. The most heap after a full collection fell from 441 to 568 MB to under 400 |

**Cost.** The script's nodes now reach 1,652 MB. Under such a load a large read is done twice. Large messages from a slow link hold up those behind them. Small messages cost three more comparisons.

**Not bounded.** Each read thread decodes one warm row before it knows its size, so a node holds up to 24 MiB for each thread outside the ledger. A chunk of commits is
also held while its claim waits, and a shard's writer holds its answers without one.

**Tests.** `MessageMemoryTest`, `ShortReadTest.aReplyIsMadeOnlyWhenTheNodeHasRoomForIt` and `FetchedBytesTest.aLargePageWaitsForTheMemoryThatAJobHolds`.
They use the ledger, which 0.4.0 lacks, so each was seen to fail with its check taken out.
