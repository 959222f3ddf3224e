# A constraint declared IS UNIQUE was shown as a NODE_KEY

**Found by** independent testing of the clients (a model).

**How it showed.** neo4j-migrations' `<verify/>` said that its catalog differed from the database's. Its `<apply/>` did not recognise the
constraint of its own lock, and tried to drop it.

**Cause.** An empty label's first unique constraint becomes its key, and `SHOW CONSTRAINTS` gave every key the type `NODE_KEY`.

**Fix.** The catalog records whether a key said `IS KEY`, and shows it as it was declared. A new column, `isKey`, tells keys apart. Earlier
releases did not record it, so their keys are shown as `UNIQUENESS`, the form that the manual teaches.

**Left.** `<apply/>` drops every constraint and makes it again, each in a statement of its own. A key decides where its vertices are stored,
so it cannot be dropped while its label has any. That step fails with an error that says so, and loses no vertex. The library's bytecode shows
that it drops in the order of `SHOW CONSTRAINTS`, and then of `SHOW INDEXES`. Keys are listed first, so it fails before it reaches any other
unique constraint or index. What it has dropped by then are keys of empty labels, which must be declared again.

No fix is possible on Keystone's side that keeps its promises, since the server sees only an ordinary `DROP CONSTRAINT`:

| Way | Why not |
|---|---|
| Really drop the key | Its vertices' ids are their keys, and each edge half holds them. Every vertex and edge of the label would be rewritten, and the `CREATE` that follows could not make it a key again |
| Hide the key, go on enforcing it, and let the `CREATE` adopt it | `DROP` would report what has not happened. A catalog that leaves the constraint out would meet refusals by a constraint that nothing shows |
| Refuse to drop an empty label's key while another label has vertices | That refuses a documented command, for one library's sake |
| List the keys that have vertices first, so that it fails before it drops any | `SHOW CONSTRAINTS` would have to read every partition, and fail whenever one is down. The order would also tell a user which forbidden labels are empty |
| Drop the key, and leave the vertices where they are | Lookups of the label would become scans without a word. The `CREATE` would build an ordinary constraint, and never a key again. It also needs a new stored form of the catalog |

These were weighed, and none was built. `MigrationsApplyTest` shows the failure, and that `<apply/>` works while every key's label is empty.

**Cost.** One byte for each key in the catalog.

**Test.** "A constraint is shown as it was declared" in `known-answers.txt`.
