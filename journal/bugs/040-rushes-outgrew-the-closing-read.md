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

- Seed 17's slowest read still takes 54 of the 60 s, against 17 and 27 for the other two. Any change of timing may bring the failure back. The cure is a cold read of many short
  lists that takes fewer trips to the bucket in series.
- An edge that a group made no longer meets updates and deletes of edges, W11's counts, indexes or typed hops in the random workload. It did for the few commits in which rushes wrote `PAID`.
