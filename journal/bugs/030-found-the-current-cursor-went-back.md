# The feed's current cursor went back within a transaction

**Found by** the third tester of connectors, a model. A consumer followed the manual's recipe inside one managed transaction, and got 49 events
for 30 payments. Release 0.3.0 did the same.

**Cause.** A query reads all that is archived, which may be past its transaction's version. `db.cdc.current()` stayed at that version.

**Fix.** It is at least the version of the latest event that the transaction has read. Under `asOf` it stays the checkpoint's, from which a
copy must follow.

**Not taken.** Ending each query at its transaction's version needs no state. But an event would then wait for two of the archive's epochs and
not one, and a consumer that polls in one transaction would stop getting events.

**Test.** `ChangeFeedTest.theCurrentCursorIsNotBeforeAnEventThatItsTransactionHasHad`, which failed before, and the broken rule D5p.
