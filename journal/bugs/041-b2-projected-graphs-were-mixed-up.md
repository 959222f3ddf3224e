# Projected graphs were mixed up across rows and replays

**Found by** the testers of statements and of the change feed.

**How it showed.** A subquery that projects `g` for each row gave every row the last one's scores. A job that wrote out-degrees, projected `g`
in reverse and wrote in-degrees stored in-degrees twice once it was replayed. A write that dropped its graph could not be replayed at all.

**Cause.** `gds.graph.project` and `drop` counted as reads, so a subquery ran them for a whole batch. And a lost attempt left the proxy's graphs
as it had changed them. Random tokens made those two calls harmless to repeat, but not the calls between them.

**Fix.** Both have the trait `ACTS`: their steps and subqueries take one row at a time, are never dropped, and never run side by side. Each
transaction keeps, in `GraphsInUse`, what a name stood for when it first used it. A replay starts from there. Others do not see its steps, only
its end. The tokens are gone.

| Option | Verdict |
|---|---|
| Make both writing steps | Lost. Those wait for all rows, so `UNWIND ... project ... stream ... drop` would meet its own graph |
| Log each use in the transaction's `CallLog` | Lost. A replay that finds one row more makes one call more, and would fail. It would also score the old version's projection |
| Put the proxy's graphs back before a replay | Lost. A replay that fails would undo a projection that the client has seen |
| Keep each name's first graph in the transaction | Chosen |

**Cost.** A graph that a transaction drops stays in memory, and counted, until that ends. So replacing one within a transaction needs room for
both. `admin erase` makes such a graph unusable at once.

**Tests.** The three replays in `ProjectedGraphTest`, and `known-answers.txt`. Nothing was compared with Neo4j's library.
