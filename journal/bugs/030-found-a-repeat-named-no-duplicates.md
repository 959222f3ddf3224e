# A repeated `CREATE CONSTRAINT` named no duplicates

**Found by** the tester of the core (a model), once, on real processes.

**How it showed.** A build timed out and went on in the background. The repeat with `IF NOT EXISTS` failed with "was dropped while it was being built, or
another proxy found duplicates", and named none.

**Cause.** Other proxies refer duplicates to the waiting client's only while the build has a worker (U5). The repeat never became the worker.

**Fix.** It asks to be the worker while it waits for a build that has none. Release 0.3.0's directory knows that command.

**Still open.** A client gets the general message if another waiting client's proxy finds the duplicates, or if they are found just as it joins. Only the
finder knows them, and no message takes them to another proxy. Scanning again would have to outlast the drop, and its entries are being deleted by then.

**Tests.** `UniqueRaceTest.alsoIfItWaitsForABuildThatHadGoneOnInTheBackground` failed with that message before. `duplicatesAreNamedToEachOfTwoClientsThatWait`
is expected to fail.
