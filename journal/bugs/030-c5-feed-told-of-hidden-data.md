# The change feed told of hidden data

**Found by** the testers of rights and of applications (models).

| How it showed on 0.3.0 | Cause | Fix |
|---|---|---|
| One transaction removed a hidden vertex's label and a property of its edge. A limited user got the property in `before` | Both states of an edge were judged by one state of its ends | Each state shows only if both ends do on that side |
| A cursor held, in plain, how many hidden vertices its transaction had written before the event | It was the record's place, in Base64 | It is encrypted with the catalog's secret, at a fixed length |

**Relatives.** Encrypting is not enough while plain cursors are taken, as those of 0.3.0 must be: a user could make them up, and find the place by
halving. So an epoch's level decides which kind it gives and takes. `txId` counted the hidden transactions of its version, and from level 2 does not.

**Cost.** A cursor takes 100 characters in place of 39. Events from before `admin finalize` keep plain cursors, since a proxy of 0.3.0 must be able
to read them. Edges that 0.3.0 archived have one state of their ends. Both last until the history has passed them.

**Tests.** `FeedCopiesTest`, with the broken variant D2f, and `ChangeFeedTest.aCursorNeitherTellsNorTakesAPlaceAmongHiddenChanges`.
