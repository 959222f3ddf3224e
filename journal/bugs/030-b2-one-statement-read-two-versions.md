# One transaction read two versions

**Found by** the testers of commits and of indexes, both models.

**A lookup by value.** A read fetched a user's token early, at V, and then found no session with it at R, though every version had one. A
scan made a speculative read check its early answers only through its replies. When the locators named no partition there was no reply, and
the locator had been checked against R alone, though a flush since V had removed the value. It is now checked against the oldest version that
the result may be of, as filters of outliers already were. If it fails that, all partitions are asked, and their replies force the recheck.
Rechecking whenever R is above V would also work, but would cost every such lookup a round of reads.

**A redefined index.** A transaction that made a new name took the whole latest catalog, unless the fence had risen. A change of an index
raises none, so a full-text query changed its meaning halfway. Such a transaction is now replayed if the indexes differ. Taking only the
names would have made a catalog that differs from another of the same version, which plans are cached by.

**Cost.** A transaction that makes a new name while an index is created or dropped is replayed, or fails as retryable if it cannot be.

**Tests.** `LocatorTest.aLookupThatFindsNoPartitionDoesNotMixItsVersionWithAnEarlyFetchs` and
`CatalogCommitTest.aNewNameDoesNotBringARedefinedIndexIntoATransaction` failed on the old code.
