# One vertex's second label changed the ids in a user's feed

**Found by** the tester of connectors, a model. With `DENY READ {*}` on `Vip`, the first customer to become one hid the keys of all customers from that
user, and so changed their ids. Its copy ended with five customers for two.

**Cause.** A label shows its key on all visible vertices or on none, by the marks that have names today. The feed told nothing when that changed.

**Fix.** Rule D12: a cursor notes how many labels are so, and is refused once they are more, so the consumer takes a new copy. Deciding by the rights
alone would have hidden every label's key from such a user. It costs four bytes of a cursor. Those from before `admin finalize` are not checked.

**Test.** `HiddenDataTest.aCursorIsRefusedOnceASecondLabelHasChangedItsUsersIds`.

**A gap in the fix.** The tester of the fixes of rights, a model, took the copy first and `db.cdc.current()` of the same version after the
first such label. That cursor was stamped by the latest catalog, and so accepted. It now goes by its own version's.
`HiddenDataTest.aCursorThatIsTakenLateStandsForTheIdsOfItsVersion` failed before that.
