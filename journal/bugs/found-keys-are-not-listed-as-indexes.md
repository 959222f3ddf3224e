# SHOW INDEXES leaves keys out

**Found by** independent testing of the clients (a model). It is open.

**How it shows.** JDBC's `getIndexInfo` omits a label's key. Neo4j lists an index for every unique constraint.

**Cause.** A key is where a vertex is stored, and has no index. `SHOW CONSTRAINTS` lists it.

**Why it is open.** Adding the row is easy, and was not tried. Every release has listed only real indexes, so a program that drops each index
that it is shown, or compares the list with what it made, would break on nearly every database.

**Test.** `UnlistedKeyIndexTest`.
