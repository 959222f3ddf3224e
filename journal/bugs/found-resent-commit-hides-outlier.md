# A commit that was sent again could hide its outliers from a filter

**Found by** independent testing of the core, as a suspicion, and shown in the simulator while fixing it (models).

**How it showed.** An account was flagged, and a traversal through another proxy went on counting it as unflagged, until that proxy built its
filter again.

**Cause.** A commit lists its outliers in the tick that carries it. If the directory declined it for an unrelated change of the schema, only its id was
[sent again](d8-starved-writers.md). A proxy that began a filter between the two entries had missed the list, and its version lacked the commit. The scan that fills a
filter includes pending changes for that reason, but once a flush has passed the pinned version, it reads only the segments up to the cut.

**Fix.** Every request to commit lists the outliers, so they are always in the very entry that commits them. The suspicion had been that a first
request could be split across two ticks. It cannot, since all that a loop hands to the session in one turn arrives together.

**Cost.** A commit that is sent again lists its outliers twice. Not measured.

**Test.** `OutlierTest.aCommitThatIsSentAgainPastAFenceListsItsOutliersAgain`, which counted 6 flags of 7 before the fix.
