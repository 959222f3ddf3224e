# A retention never expired a time that was a whole float

**Found by** the audit of the journal and docs (a model). The manual admitted it.

**How it showed.** JavaScript's driver sends every plain number as a float, so edges written with `Date.now()` were silently kept for ever.

**Cause.** A type had a cutoff for integers and one for datetimes, and any other time was kept.

**Fix.** A cutoff now says whether whole floats count as integers. They do for every type that begins to expire from now on. Expiry cannot be
undone, so a type that already expires keeps its floats, even when its retention is set again, until `expireBefore` is given a float.

A cutoff of their own was the first plan. It would have needed a third kind of times in every manifest. With one shared cutoff, a segment
notes whole floats among its integers, and the switch is part of the digest by which merges already recognise segments that were written
under other declarations. So an erasure rewrites the older ones. One trap remained: a merge drops a segment unread if all its times have
expired, which it must not do while the partition's readers may be from before the switch. Forbidding only that made the merge
repeat for ever, as the new test showed, so such segments count as having nothing to drop until the next flush.

**Cost.** Starting to expire a type whose time property was declared earlier makes merges rewrite the large segments once. Float times are
tested row by row. Not measured. That rewrite [stopped the main job's index builds](first-expiry-rewrote-everything.md), and is gone.

**Tests.** `FloatExpiryTest` and `FloatTimesTest`.
