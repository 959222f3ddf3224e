# Writers starved behind holds, turns and fences

**Found by** independent testing of the core and of histories (models). In each case a write failed after 20 s, on every try.

| How it showed | Cause | Fix |
|---|---|---|
| A proxy that was cut off from the directory blocked a vertex for all others | It kept preparing short writes at the last version that it knew, and each stayed pending for half a second | No statement starts early once ticks have gone unanswered for a second |
| A `SET` by key waited behind another statement's slow replays | The loser of a conflict kept its proxy's turn at the vertex however long it computed | A shared hold passes a turn that is half a second old |
| A vertex could not be deleted while another proxy added edges to it | A delete loses to any edge added since its snapshot, and only writers on its own proxy gave way | After three conflicts and a second, the delete [closes the vertex](a5-staged-delete-closes-its-vertex.md) |

A fourth case: a write that took a few seconds never committed while a migration created a constraint each second, on other labels. One
fence version covers the whole catalog, and the directory declines every commit that was planned under an older one. The catalog now
remembers which labels and types its last 128 rises were about. A declined commit is still prepared, so if it writes none of those, the
proxy only sends its id again. Comparing the two catalogs would have been simpler, but misses an import that began and ended between them.
Imports' own commits are never sent again.

**Slow updates.** Letting shared holds pass only moved the starvation, as independent testing of that fix showed (a model): an update of one second then never
committed beside blind writes. The second try kept them behind one replay, for up to 10 s. That helped only on one proxy and one vertex, and
loosened `ContentionTest`. It is undone, and that test is as strict as it was.

An update that has lost twice, and for a second, now *reserves* the rows and edges that it holds exclusively, in a closure, and is replayed once more. Closing whole
vertices had been dropped because new edges would wait. A reservation names only the row, so they do not. Somebody has to wait: an update that read the row at one
version cannot commit after another write of it, so either its rivals stand back for one run of it, or it fails.

At first a reservation raised the fence, as any closure does. Independent testing of the fix (a model) showed that one of over 16 rows then replayed every open write of
its label, so that slow ones never committed, and that any at all aborted the stages of a supernode's delete. No answer rests on a reservation, since the primaries still decide each conflict. It now raises nothing. Writers look for it in their proxy's latest
catalog, and its holder gives those that are already on their way 100 ms to commit.

**Slow writes beside dropped keys.** A dropped key, a new mark under a constraint and a common value each wiped the history of rises. They now name their labels, and a
closure names what it closes, so that a busy vertex's delete replays no other writes of its label. A dropped key also concerns every blind write, which may have tested for that label without a
read, so a write that has been declined three times gives up being blind. That alone left the test failing: by the time the id had been sent again, the fence had risen
again. The second request now names the labels and types that it writes, and the directory checks the later rises itself.

**A deadlock, and a regression.** Independent testing under load (a model) deleted a supernode whose counter eight clients were raising. One of them waited at the closure with the proxy's turn
at that vertex held, and the delete's replay waited for the turn, until the first timed out after 20 s. A writer that waited for an import held up a counter's other writers in the
same way, and always had. A transaction now gives up its turn before it waits at a fence or a closure, and one that holds a closure waits for no turn.

**Still open: updates of over 10 s.** A reservation lapses after 10 s, so that no rival is refused. A longer update loses for ever to frequent writes of its vertex, and fails as
retryable. Somebody must fail, and we keep it the one slow statement and not the many quick ones. It gets three runs, so that a loss by chance does not end it.

We tried ending it with `LimitExceeded`, so that drivers would not run it again. Independent testing of that change (a model) found that in an overload an update of 0.7 s was then
refused for good, since a run's time includes its waits. It was also only a weaker promise, so the error is retryable again.

**Over 128 rises.** A write during which the fence rose that often was declined on every try. A longer history in the catalog would go to every process with each change. But
a proxy hears of a new catalog at least five times a second, so it joins their histories for itself, up to 12,000 rises. Two that do not overlap are not joined.

**Cost.** A `SET` by key can wait for one replay of a starved update, up to 10 s. Each closure has the commits in flight sent again. Not measured.

**Tests.** `CutOffProxyTest`, `ContentionTest`, `BusyVertexTest` with the broken rule I3d, `TurnBehindFenceTest` with I3f, `SlowUpdateTest` with I4, and
`UnrelatedFenceTest` and `WriteBesideDroppedKeysTest` with C5 and C5b to C5e.
