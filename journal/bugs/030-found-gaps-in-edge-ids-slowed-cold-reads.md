# Gaps between edge ids cost a cold read a reply for each doubling

**Found by** the simulator. Seed 17 failed at d6088148, and passed again when other changes shifted its timing.

**How it showed.** One transaction of all the simulator's questions took up to 34 s on a cold cluster, and once ran into the limit of 60. It made
about 800 round trips to the bucket. A trace of each attempt had runs of six to eleven replies without a row, which all fetched the same bytes.

**Cause.** A long list is read in windows of edge ids. One that was narrowed to a dense group stayed a few ids wide, and then only doubled
with each step. Ids are leased in blocks, so a chunk that has edges from two leases spans a huge gap. Each empty window in it read that
chunk again, and spent its reply's budget. The next reply began by fetching the vertex's records again.

**Fix.** After a window with no row, the next reaches at least to the first end of a group, since a narrower one would read the same groups.
Turned on late in that same run, it took such transactions to about 22 s and 550 round trips, and the seed passed.

**Test.** In `IdGapTest`, gaps raised the round trips for 168 edges from 84 to 315, and now to 107.

**Wrong guesses.** The slow log seemed to blame the last question, a top two of edges, but it times the whole transaction. Nor was it
the rule that a reply ends rather than fetch more. At 389c361a the seed fails in the checker instead, which 2f73f2fd mended.

**What is left** comes from the simulator's limits: a cache of 4 KiB beside 159 segments keeps nothing from one reply to the next.
