# The feed's recipe still went back at a checkpoint

**Found by** a model that read [the fix for other transactions](030-found-the-current-cursor-went-back.md).

**How it showed.** On real processes, a consumer polled by the manual's recipe under `asOf`, and then without. One event from after the checkpoint came
three times.

**Cause.** There a query went on past `db.cdc.current()`. When the next gave nothing, the recipe led back to the checkpoint.

**Fix.** A query ends at its transaction's version at a checkpoint too (D5). That alone would still lead a consumer back if it brought a later cursor, so
such a cursor is refused there. The current cursor cannot move instead, since a copy of the checkpoint follows from it.

**Cost.** A consumer that follows the feed under `asOf` gets nothing after the checkpoint. Release 0.3.0 promised it no more, and did not wait for
later writes there, but gave those that were archived.

**Test.** `ChangeFeedTest.aQueryAtACheckpointEndsThereAndTakesNoLaterCursor`, with the broken rules D5p and D5c.
