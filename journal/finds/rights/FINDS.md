# Finds of the tester "rights", at d636bc59

Scripts exit with 1 if the bug shows. `CONTROL=1` leaves the trigger out. Two busy cores were used, so take times only as comparisons.

## 1. A change of rights lets serializable transactions skew (SER1). New in 2608d15b

`change-of-rights-lets-serializable-writers-skew.js`: 6 of 6. Release 0.4.0 and the control: 0 of 6.

While a transaction is open, a denial of an unrelated edge type is added to its user, or revoked. Both doctors go off call.

**Cause.** `TrackedReads.open` keeps a read as a question only while `rights.isLimited()`. After the leader has rightly refused the commit,
`Recheck.run(all)` sets `coversAll`, and *all* keys are certified from the later version, also those of reads that were never asked again.

**A fix.** Keep the keys of reads without a question apart, and always certify them from S.

## 2. A limited writer never gets the lock on a busy row. New in 2608d15b

`limited-writer-starves-at-a-busy-row.js`: a statement of 0.2 s sums an account's edges and debits it, while another proxy credits that account.
It fails after 20 s, in each of two runs. Release 0.4.0 commits 8 of 8 in under 2 s, beside fewer credits. It read by key, so the known issue on ranges does not cover it (SER9, and I4 of the protocol).

**Cause.** The recheck comes before the prepare, asks again for the row that the transaction itself writes, and throws `Conflict(contested, List.of())`.
`lastPrepared` is empty too, so `RowLocks.widen` has nothing to lock. By reading, a long run cannot overtake (I5) either.

## 3. A conflict still tells a hidden edge's unique value (SEC6, RGT6; D1 is not closed)

`conflict-tells-a-hidden-edges-unique-value.js`: 9 of 9 values, with a hidden end, a hidden type, or a hidden property. The user may write no edge.

**Cause.** `EdgesByEntry.startsOf` reads the constraint's entries by `openUnfiltered`, so that read is *open*, and certified from S.
`HiddenConflictTest` has no constraint on edges.

## 4. `MERGE` tells a hidden vertex's value, under either isolation (SEC6, RGT6)

`merge-tells-a-hidden-value.js`: 4 of 4, if the other writer runs `MERGE (p:Patient {diagnosis: $d}) SET p:Sealed`. The property is neither a key nor
unique, and the user rolls back. It does not show if `Sealed` is in the pattern.

**Cause,** by reading: both hold the same name (`HoldName`), which comes of the pattern alone. Neither rights.md nor the journal lists this.

## 5. A batch of 200 vertices refuses readers of other keys (SER9). New in 2608d15b, for every user

`small-batch-refuses-a-reader-of-another-key.js`. Each value now has two keys, so a write goes wide at about 170 vertices of six properties. Release 0.4.0
passed with 280. The journal notes this cost, but the table in balances.md has only *reads* of about 2,000 vertices.

## 6. `EXISTS` at a busy vertex loses to edges that it never saw. New in 2608d15b

`limited-writer-loses-to-edges-that-it-did-not-see.js`: up to 7 s, and 9 s with 40,000 edges, where 0.4.0 took 0.05 to 0.5 s once warm. No run reached the 20 s. Any denial of
a label that some vertex has makes every hop guarded. The fallback compares whole lists, so a snapshot writer's new edge counts, though the answer stays true.

## 7. `SHOW TRANSACTIONS` keeps `true` and `false`, and signs (D2)

`show-transactions-gives-a-hidden-boolean.js`: a limited user gets `SET p.infected = true, p.age = -?`. monitoring.md says "without their literals".
`Redaction` replaces only strings and unsigned numbers.

## What held

`load-of-limited-writers.js`, one run: 4,036 confirmed writes of six shapes, as plain, explicit, batched and keyed transactions, beside hidden writers.
The cluster began partly on 0.4.0, with its leader. Leaders were paused and killed, nodes and a proxy killed, and it was finalized. Nothing was wrong or lost.
Few writes (under 210) ran under the old leader, and I did not check that any shared a commit.

## The altered tests, by reading

No assertion was removed or loosened.

- **7c80eee2.** Each test runs at level 2, as it did before level 4 came. `ClusterSettingsTest` and `RebuiltTwiceTest` still go from 2 to 3, and `SettingTest`
  and `TickForwarderTest` only name the levels that they had. So these are as strict as before, but of a level that this release cannot run at:
  only `HiddenConflictTest` still calls `beforeUpgrade`. Tests that hold at any level, such as `ActivityTest` and the feed's cursor across an upgrade,
  never serve at level 3. The replacement also broke a line of `journal/batches.patch` (`static CalmCluster.ofSecondLevel(int partitions)`).
- **598372cb.** `FollowerTest` and `RestoreTest` keep their assertions, at level 2. Their watcher and commands now run the *old* build too, where
  they ran this one. So "this build's `follow` refuses an older cluster", and its `restore` into one, are no longer tested: slightly less strict.
  `ClusterSettingsTest.restart` picks the build that suits the level, and is as strict.
- **`LibraryCallsTest`.** As strict. The assertion is the same, and the statement now uses `$long`. `ShownTransactionsTest` has the unused case.

## Leads, not tried

- Whether a read that ended early is compared by its first chunk or whole depends on how hidden rows filled that chunk, which may tell how many pass a filter.
- `Questions` charges 512 bytes and the input of every read of a limited user, so a large transaction may now pass its memory limit.
- The change feed: I only read e7a6a568, and ran two earlier scripts.
