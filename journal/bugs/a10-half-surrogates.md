# Strings that UTF-8 cannot hold were accepted

**Found by** independent testing (models) under stress, and of suspected losses.

**How it showed.** Vertices were acknowledged and never found again, a property was dropped in silence, or a partition's flush looped for
ever. Each time, half of a surrogate pair had reached a key or a name.

**Cause.** Bolt carries UTF-8, so a driver cannot send such a string. But the status page's JSON can, and Keystone made one itself: the
message for a duplicate cut a value after 200 UTF-16 units, and `REPORT STATUS` handed that to the statement. The proxy hashed the string as
it was, while the wire wrote "?" for the half. So a key went to a partition that did not own it. A name got a token under its other
spelling, and the plan went on with the token -1, which nothing refused.

**Fix.**

- A statement's text must be well formed, and so must a new key.
- Messages are cut between characters, by `Strings.cut`.
- A name that still has no token once it has been made fails its statement.
- As a last defence, a primary refuses a change that has a negative token or belongs to another partition (`Misfits`), and a flush that
  meets an edge without a type fails and is reported, in place of looping.

The first fix missed the errors of `date()` and `duration()`, which independent testing of it (a model) found. So a message is now also
made well formed where `REPORT STATUS` turns it into a value, whoever wrote it.

Throwing from `ByteWriter` would have caught every case in one place, but it runs on servers' loops, where an exception halts the process.

**Cost.** One pass over each new text and string key, and a hash of each change at its primary. Not measured.

**Tests.** `HalfCharactersTest`, all of whose cases failed before. The in-memory catalog now takes names through UTF-8 as the directory
does. Until then it kept the half, and so hid the bug.
