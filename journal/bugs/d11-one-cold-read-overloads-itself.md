# One cold read overloaded itself

**Found by** independent testing of storage and of the operators' tools (models).

**How it showed.** On an idle cluster whose data was in the disk caches, a hop from 50,000 vertices was refused every time, and so was an
import's check of its edges' ends. With an index, `WHERE c.open ORDER BY c.opened LIMIT 1` over cold data timed out, though it answered at
once without one.

**Cause.** A round was bounded to 8 MiB, which is 2,000 reads, while a loop's queue for the disk holds as few as 512. Under a limit, a scan
expected each candidate that it was fetching to pass, so `LIMIT 1` fetched one a round, however many had failed.

**Fix.** A round of over 128 requests sends them through a window (`RequestWindow`): 16 places of its own, and 256 that the node's wide rounds
share. It gives up the rest once one is refused or times out. Each round
that falls short of a limit makes a scan fetch four times as many candidates, for vertices and edges and while it looks for an ordered limit's
cutoff. An import's many workers can still crowd a disk together, so its check falls back to a pinned read, which waits overload out.

**What was tried.** The first fix gave each round a window of 256. Its test passed, but the real hop was still refused 7 times in 10, presumably because
one hop is several requests at once, hedges included, and those meet on one loop. With the shared window it was still refused once in 10, on a busy machine. A trace showed 27 requests of one
hop in flight, 18 of them hedges, which filled both the disk's queue and the room for fetched bytes. So each hedge that a read sent before its first
refusal let it ask once more. [A general rule](found-healed-cluster-refuses.md) has since replaced that. Ending a round at a count of reads would have missed the steps that want thousands of pages at once, such as those of an
index or a long list, and would have added rounds. Pinning every one of the import's checks would have cost a command in the directory's log for
each.

**Cost.** A wide round of requests to a distant store takes several round trips. Under a real overload, a read that was hedged is shed some tenths of a second later. A limit may fetch up to four times what it needs. Not
measured.

**Tests.** `ColdRoundsTest` and `ReadRouterTest`.
