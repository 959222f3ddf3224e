# A statement failed for duplicates that had been removed before it began

**Found by** the simulator, at seed 59 of commit 91306a62: "Clash is true of no version that it could have read".

**How it showed.** A build found two members in one seat at version 1541. They were apart by 1582. A second `CREATE CONSTRAINT … IF NOT EXISTS` began at 1653,
joined that build, and was told of the two.

**Cause.** A build is doomed from the moment of the finding, but is dropped only afterwards. Whoever joins in between shares its failure. That gap used to
be one command. Since [the fix of A4](041-a4-already-applied-of-what-was-not.md), the drop first writes to a partition, which the seed had made slow.

**Fix.** A statement that joins another's build first asks the proxies whether one has found duplicates. If so, or if one does not answer, the build's
failure only makes it run again, and it declares the constraint itself.

**A wrong turn.** The first fix ran every joiner again. That also passed the seed, but `UniqueRaceTest` requires that one who was already waiting is
told of the duplicates, even if they have gone since.

**What stays.** A read that is under way as the statement joins can still find a duplicate that had just gone. That takes one round trip, as it did in 0.4.0.

**Test.** `DoomedBuildTest` forces the order, and fails without the fix. Seed 59 passes at 91306a62 with the fix applied, but that proves less, since the new question changes how the seed plays.
