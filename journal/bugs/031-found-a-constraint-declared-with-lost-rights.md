# A constraint was declared with rights that its user had lost

**How it showed.** It was found by listing the callers of `reviewRights()`, and then reproduced. A transaction runs
`CREATE CONSTRAINT ... IF NOT EXISTS` for a constraint that someone else is still building, creates one more constraint, and commits. The commit
waits for the first build. Its user loses the right meanwhile, and the second constraint was made all the same.

**The cause.** A commit of the catalog reviewed rights in `CatalogCommit.guarded`. A lone declaration is the one way to the directory that does
not pass there, and nobody had thought of a wait before it.

| Option | Verdict |
|---|---|
| Review after the wait for builds | It mends this wait, and leaves the next to be remembered |
| Review where the command is sent | Chosen. `CatalogCommit.decide` and `PendingWrites.Claim` are the two ways in which a client's transaction commits |

It costs nothing unless the fiber has waited. [The design](../transaction-phases.md#rights-after-a-wait) has the rest.

**Test.** `ChangedRightsTest.aRightThatIsLostDuringAnotherBuildStopsADeclaration` got "ok" without the fix. The broken variant is G2c.

**Not checked.** Real processes. A build that has been declared goes on if its user then loses the right, as before.
