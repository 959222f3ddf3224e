# Rushes made the simulator's closing read outgrow its limit

**How it showed.** Seed 17 failed with "no progress". After a node lost its power, the read of all 31 questions did not end within 60 s.

**Cause.** It was making progress, and had answered 28. The scenario has one partition, 4 KB of memory and a bucket that takes up to 60 ms, so the read's time follows the
number of edges. The rushes that test [combined updates](../combined-updates.md) had just been added, and their `PAID` edges about doubled the graph. Most questions read that type.

| The slowest such read, s | Seed 11 | 17 | 29 |
|---|---|---|---|
| 1fdf31c9, before rushes | 19 | 37 | 25 |
| 7f7679cc | 51 | Over 60 | 39 |
| The same product, with the rushes taken out | 19 | 34 | 26 |

So the product had not slowed. The first guesses were the disk cache's admission and the hot lists. With either turned off the seed passed, but the read took about as long, so that was luck.

**Change.** The test was wrong, and was replaced. Its limit, timing and seeds are as they were. Rushes now write edges of the type `RUSHED`, which only the two questions about all types read.
The model of one question ignored the type, and now does not. Seeds 1 to 100 pass.

**A second reader** agreed that the fault was the test's, and that its limits and checks equal those before rushes. Seed 1 still catches W40a, D20a and D20b. Two things remain:

- Seed 17's slowest read still took 54 of the 60 s, against 17 and 27 for the other two. That was the product's fault, and is cured below.
- An edge that a group made no longer meets updates and deletes of edges, W11's counts, indexes or typed hops in the random workload. It did for the few commits in which rushes wrote `PAID`.

## The trips in series

A trace of each attempt showed that a read did ask for what it lacked together. But it then answered with a few rows, dropped the rest of what it had fetched, and the next
reply fetched the same 21, 40 and 32 pieces again. Two rules ended replies early.

| Seed 17's slowest read | Seconds |
|---|---|
| As it was | 54 |
| A read that has fetched may examine eight times the rows, as it already could return eight times as many. Not beside writes or other teams | 34 |
| A third round no longer hands over at the first finished target, unless the read holds four rounds' bytes or the node's budget lacks room for another | 39 |
| **Both** | 18 |

The second rule also matters at real sizes: a cold hop over short and long lists took trips in proportion to its targets (`ColdRoundsTest`). Keeping a reply's pieces for the
next one was not built, since the node would have to hold them for a request that may go elsewhere.
