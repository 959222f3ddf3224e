# Imports and the feed forgot a constraint that was being built again

**Found by** the third tester of operators' tools, a model. Just after `admin rebuild`, an import loaded a duplicate of a stored value. The
build met it, and dropped the constraint. Reading every use of `isReady` then showed a relative: events of the feed lacked the values of an
`IS KEY` constraint in that time, so a copy that goes by keys could not find their elements. That one was shown only in the simulator.

**Cause.** The state `RESTORING` was new, and only statements knew of it. To all else it looked like a constraint that had never held.

**Fix.** An import waits for the unique constraints of its labels and types before it raises its fence, which would stop their builds. A commit
lists the keys that have held.

**Left as it is.** An export leaves such a constraint out and says so, and `SHOW CONSTRAINTS` does not list it. The rebuilt data may break it.

**Tests.** `UniqueImportTest` and `RebuildTest.eventsKeepTheirKeysWhileAConstraintIsBuiltAgain`, which both failed before, and the broken rule Q5i.
