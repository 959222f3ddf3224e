# A statement in batches went on after its user lost a right

**Found by** the tester of rights, a model. Its skipped writes had been seen before the release, and not diagnosed.

**How it showed.** After `DENY READ {net}`, a running `SET c.total = c.net * 2` in batches read null, and so removed `total` from 396 of 400
vertices. After `DENY TRAVERSE`, another made 4 of 1,000 writes. Both reported success. A relative: a transaction that had set an
administrator's password, and was then replayed, committed after its user had lost `admin`.

**Cause.** A hidden element reads as absent, so only the record of what a transaction has relied on can turn a lost right into an error.
That record, in `Clearance`, lasted for less time than the work's effects. Each batch began with an empty one, and a replay emptied it,
although the held edit of the password was kept and not planned again. A denial was caught only if it fell between a batch's first read and
its commit.

**Fix.** `Clearance` has a settled part, for answered statements and ended batches, which no replay clears. A statement and its batches
share that part and the current rights, so a right that was granted after the statement began counts too. The statement fails with
`Forbidden`, and says how many batches stay. An administrative call outside the batches now reviews the rights before each try of its commit.

One `Clearance` that never forgets would be simpler, but a first try may run on rights that are out of date, and a statement that began
after a denial would then be refused for what it never returned.

That left a gap, which a second tester found: a denial that came before the statement's first use of a label still erased values. So a
statement in batches now counts as having read everything.

**Cost.** Any lost right to read ends such a statement, even one on a label that it would never have met.
Four more small bit sets for each transaction. Not measured.

**Tests.** `ChangedRightsTest.batchesEndWithARightThatTheyMayNeed` holds the statement between its third and fourth batches.
`aReplayKeepsWhatAnsweredStatementsNeeded` has the replay. Both fail on 0.3.0. The second passed there at first: a plain `SET` is
replayed only at the commit, after the check, and it takes a lock to force the replay earlier.
