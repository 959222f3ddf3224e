# A scan lost the order of the rows before it

**Found by** independent testing of the clients (a model).

**How it showed.** `WITH t ORDER BY t.priority DESC MATCH (w:Worker {skill: t.skill}) ... LIMIT 3` chose other tasks in each run.

**Cause.** A scan pairs all of its rows with each chunk that arrives, and under a `LIMIT` it passes the first chunk's pairs on at once.

**Fix and cost.** Those of [the other steps that reordered rows](b5-rows-keep-their-order.md). Under a `LIMIT`, the scan is made for one
row, then for two, and so on, so a few more scans are made when early rows find nothing.

**Test.** The scans in `RowOrderTest`.
