# A selector with large bounds times out on a cycle of three edges

**Found by** independent testing of the fixes to selectors (a model). [A later entry](030-d10-path-searches-that-stalled.md) has the fix.

**How it showed.** On a cycle of three edges, `MATCH p = ANY SHORTEST (:U {id: 1})-[:D]->{1,1000}()-[:D]->{1,1000}(z:U)` runs until its timeout.
With `+` it takes 10 ms, and with `{1,50}` 26 ms.

**Cause,** by reading. The search has a state for each count up to a link's bound (`Leg.countAfter`), so it walks round the cycle that often. The
number of edges bounds a path's length only once all states have been read (`Neighbourhood.mayExceed`).

**Considered.** Dropping a state whose count exceeds the distinct edges read so far could lose paths: a longer first link, not yet read, may reach
the same state by a real trail. Such a state would have to be put off, not dropped, which changes how the fringes tell which lengths are known.

**Test.** `UnboundedSelectorTest.largeBoundsEndOnASmallCycle`.
