# The feed's current cursor went back within a transaction

**Found by** the third tester of connectors, a model. A consumer followed the manual's recipe inside one managed transaction, and got 49 events
for 30 payments. Release 0.3.0 did the same.

**Cause.** A query read all that was archived, which could be past its transaction's version. `db.cdc.current()` stayed at that version.

**Fix.** A query ends at its transaction's version (D5), so the graph, the events and the cursor agree. At first it still went on under `asOf`,
where [the recipe went back too](030-found-the-cursor-went-back-at-a-checkpoint.md).

**A first fix** moved `db.cdc.current()` along with the events read, to spare the cost below. Its tester then copied the graph in such a
transaction, followed from that cursor, and missed ten writes. That was worse than the bug.

**Cost.** An event that commits while a query waits for the archive comes with the next query, up to a second later than before. That is by
reasoning, and was not timed. A consumer that polls within one transaction gets nothing new.

**Test.** `ChangeFeedTest.aTransactionsEventsAndCurrentCursorEndAtItsVersion`, which catches the broken rule D5p.
