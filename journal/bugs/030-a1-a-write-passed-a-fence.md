# A write passed a fence that concerned it

**Found by** the testers of commits and of the catalog, both models, on real processes with no fault.

**How it showed.** After a `setRetention`, or two schema commands in one log entry, the next fence stopped no open write. An import
overwrote 40 of 40 confirmed vertices, and a new index, constraint or common value missed confirmed writes. 0.2.1 has the same code, but
needs rival schema commands to meet it.

**Cause.** A rise of the fence records the fence version that it rose *from*. An entry's second rise starts from that entry's own version,
and so does the next entry's first. `FenceHistory.followedBy` took that version for a rise's identity, and dropped the later rise as known.
The proxy then found that nothing concerned the write, and sent it again under the newest fence version, so the directory checked nothing.

**Fix.** The joined history takes every rise of the later catalog, and from its own only those that the later one has forgotten. Only the
proxy changes, so each proxy is safe from its restart, before `admin finalize`.

Joining an entry's rises in the directory was proposed too. It would need a format level, and by the time that is active no proxy has the
bug, so it was left out. Keeping only one's own rises from *before* the later history's first version would be wrong: the 128 rises
that a catalog remembers can begin in the middle of an entry.

**Cost.** A proxy copies its history, of at most 12,000 rises, at each new fence version, as it did before.

**Tests.** Three new cases of `UnrelatedFenceTest` failed without the fix. `FenceHistoryTest` joins histories with up to 200 rises in an
entry. The simulator had missed the bug, since it judged only answers, and had no check of fences. Its clients now close a label just
after an entry with several rises (`Closures`), and `SoundFences` compares each commit with the catalogs between its plan and its entry. The
broken rule C5f, which is the old code, fails on seed 1.
