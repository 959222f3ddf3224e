# A write committed after TERMINATE, or after its timeout

**Found by** the tester of transactions (`terminated-statement-runs-again-and-commits.js` and `batch-commits-after-the-timeout.js`), and the tester
of leads (`release-overruns-the-timeout.js`).

**How it showed.** `TERMINATE` answered "Transaction terminated.", and the statement then ran again and committed. A batch committed at 9.9 s under a
timeout of 6.7 s. A write that released a key overran a timeout of 2 s by 20 s.

**Cause.** A statement had several lifelines, and none was the parent.

- A termination that came while the directory decided was put aside. There were two ways back from that state, and after a refused commit
  `Committer` took the one that forgot.
- Each batch got the whole timeout anew.
- `Administration`, under which builds, releases and fences wait, had no timeout and heard no termination. The new test showed that
  `CREATE CONSTRAINT` and `expireBefore` overran their timeouts in the same way.

**Fix (W19).** `Lifeline.deciding` is the only point of no return, and a known failure always delivers what came meanwhile. It throws the
termination in place of the conflict, since a driver would retry that. Batches and the system's work are joined to the statement's lifeline.
`ManagementServices.administer` takes that lifeline, and the two users that have none, sign-ins and a staged delete's stages, say
`administerDetached`.

Once those waits could end early, two places had to allow for it. A hidden constraint whose declaration was not answered must still be
released, and a release that may have begun must still be told to the client.

**A wrong turn.** `deciding` first read the clock as it began, to be exact about the deadline. But a commit that is tied to a change of the catalog
has sent that change just before, and the change commits the writes. Failing in between would have reported a commit as rolled back. The clock
is read on the way back instead. A commit can therefore still be asked for in the 20 ms before the watchdog looks.

**Cost.** One small list for each commit.

**Tests.** `EndedStatementTest` terminates six kinds of statement at each of their waits, and times five out with storage paused. The broken
variants are W19a and W19b.

`CatalogCommitTest.aTimeoutDuringTheBuildLeavesNothingBehind` relied on the overrun: it expected the hidden constraint to be there half a second
after the timeout. It now looks before the timeout, and also requires that the statement has ended after it.
