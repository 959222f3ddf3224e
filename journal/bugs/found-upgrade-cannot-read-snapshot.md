# A fix for Python's driver made earlier releases' snapshots unreadable

**Found by** independent testing of the upgrade (a model), and minutes later by `StoredClusterTest` in the full suite. It was never released.

**How it showed.** At the first start after an upgrade, every directory member ended with "needed 109 bytes, but 85 remain".

**Cause.** [That fix](found-python-keeps-dead-connections-after-a-crash.md) added a session to `KnownProxy`, taking it for a part of the wire
format alone. But the directory's snapshot holds the same image that proxies are sent. Only an acceptance test read an old snapshot, and it
was not among those that were run for the change.

**Fix.** Formats 1 and 2 are read without that field. **Cost.** None.

**Test.** `ReleasedSnapshotTest` reads a snapshot of each release, so that the directory's own tests now notice such a change.
