# Old events showed metadata by name, and lacked edges

**How it showed.** For changes archived at format level 1, a new user with a dropped user's name saw that user's `txMetadata`. A vertex that came into a
user's sight had no events for its edges, so a copy silently lacked them.

**Cause.** Those records have neither the user's id nor the edges. Nothing can bring them back, but they were served as if they had.

**Fix.** A record without an id counts as a dropped user's, so its metadata takes `SHOW TRANSACTION (*)`. One rule now covers edges: a stored vertex that enters or
leaves the reader's sight refuses the cursor, unless its record says that the edges were archived.

| What lost | Why |
|---|---|
| Refusing every limited user's cursor at level 1 | Most of them meet no such vertex |
| Going by the epoch's level, as the first version did | A commit of level 1 can be archived in an epoch of level 2 |

**Cost.** A user no longer sees its own metadata in those events.

**No bugs.** Two sentences of the manual were suspected of hiding some. A limited user's copy of a checkpoint lacks the vertices that have been hidden since, and the
feed then deletes them, so a consumer that skips them ends right. The manual forgot the creation of their edges, and now says so. And `ALL ON DBMS` never gave
a privilege on indexes, which is one `ON DATABASE`. Both now have tests, in `LastLabelsTest` and `AdministratorsTest`.

**Tests.** `FeedAcrossUpgradeTest`, on a simulated cluster of level 1. Not checked: an archive that release 0.3.0 itself wrote.
