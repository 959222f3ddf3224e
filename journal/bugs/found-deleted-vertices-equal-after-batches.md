# Deleted vertices that had one key were equal after batches

**Found by** independent testing of the fix to [reused keys](b3-writes-and-reused-keys.md) (a model).

**How it showed.** Three batches each deleted the vertex with key 7, created another and returned it. `count(DISTINCT k)` was 2, not 3.

**Cause.** A transaction had one stand-in for all the earlier vertices of a key. A vertex that a batch had deleted also left it without its
creation stamp, so it could not be told from others, nor be known again as the vertex that an earlier batch had returned alive.

**Fix.** There is a stand-in for each key and stamp. A batch that returns values notes a vertex's stamp before it deletes it. A statement's own
new vertices share a stamp, so one that the same batch creates and deletes gets a number of its own. One stand-in for each stamp, which the
finder proposed, would have mended only the first half.

**Cost.** Such a batch reads the rows of the keyed vertices that it deletes, beside their edges. Not measured.

**Test.** `ReusedKeysTest.deletedVerticesThatHadOneKeyStayApart`.
