# A constraint declared IS UNIQUE was shown as a NODE_KEY

**Found by** independent testing of the clients (a model).

**How it showed.** neo4j-migrations' `<verify/>` said that its catalog differed from the database's. Its `<apply/>` did not recognise the
constraint of its own lock, and tried to drop it.

**Cause.** An empty label's first unique constraint becomes its key, and `SHOW CONSTRAINTS` gave every key the type `NODE_KEY`.

**Fix.** The catalog records whether a key said `IS KEY`, and shows it as it was declared. A new column, `isKey`, tells keys apart. Earlier
releases did not record it, so their keys are shown as `UNIQUENESS`, the form that the manual teaches.

**Left.** `<apply/>` drops every constraint and makes it again. A key decides where its vertices are stored, so it still cannot be dropped
while its label has any. That step fails with an error that says so. It loses no vertex, but constraints that it had dropped stay dropped.

**Cost.** One byte for each key in the catalog.

**Test.** "A constraint is shown as it was declared" in `known-answers.txt`.
