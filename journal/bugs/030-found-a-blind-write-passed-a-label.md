# A limited user's blind write passed a label that forbade it

**Found by** the fourth tester of the promises, a model. A user who was denied the label `Hidden` set `payTo` of an account by its key. Before that
committed, an administrator gave the account that label, and set `payTo` too. Both committed, and the user's value stayed, which neither order of
the two allows. It took 111 of 300 racing pairs of auto-commit statements. Release 0.3.0 did the same.

**Cause.** A write is blind, and shares its hold, if its transaction only asked whether vertices exist. That was judged by the planned reads. The
check of rights reads a vertex's marks below those, or learns from the catalog that no vertex has the label, and neither counted. The loss of a
granting label and a denial of `SET PROPERTY` on a label's first use passed in the same way.

**Fix.** A statement that tests a label without a key was already not blind. Now neither is a transaction whose user's rights test one.
`FinalChanges` decides that once, so no path of a read or a check has to report.

**Cost.** Such users' writes of one vertex's properties now conflict and are run again, as increments are. That also holds where the label
could not have forbidden this write. It was not timed.

**Test.** `WriteBesideLabelTest`, of which four cases failed before. It catches the broken rule H3r.
