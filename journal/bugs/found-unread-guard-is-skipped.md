# An item that nothing read could not undo a write

**Found by** independent testing of the clients (a model).

**How it showed.** `SET a.balance = a.balance - 100 WITH a, 1 / (CASE WHEN a.balance < 0 THEN 0 ELSE 1 END) AS guard RETURN a.balance`
committed a balance of -90. Neo4j fails it, and applications rely on that to abort.

**Cause.** A projection left out every item whose slot was not read, and a constant was computed only when it was first read.

**Fix.** In a statement that writes, an item that can fail is computed for each row that reaches it. Statements that only read are as before,
and so are subqueries in expressions: the first fix failed `EXISTS { ... RETURN 1 / 0 }`, which Neo4j does not.

This fix [failed some writes that Neo4j runs](found-unread-item-undid-a-good-write.md).

**Cost.** Such a statement pays for its unread items. Not measured.

**Test.** "An item that fails undoes the writes" in `known-answers.txt`, which failed before.
