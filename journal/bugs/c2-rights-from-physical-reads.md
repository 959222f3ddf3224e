# Rights were inferred from physical reads

**Found by** independent testing under stress (a model).

**How it showed.** A user limited to accounts learned the keys of people by trying them as the far end of a hop, and read the properties of
edges that end at them. The same user's fully permitted statement was refused with eight payees and not with seven, and whenever a test of
an edge made the plan start with a scan of edges.

**Cause.** The check trusted far ends that a read was given, although a plan binds a key without reading it, and let any read pass that did
not return its far ends. In the other direction, it refused every read that finds vertices of any label, although the plan's next step keeps
only permitted ones.

**Fix.** Given far ends are checked like any other vertex, and a hop needs a permitted far label unless it only counts edges. A read now
carries `Wanted`: the labels that the plan will keep, or that it uses only degrees. The proxy checks those labels, and for a limited user
drops the other rows before the plan sees them. That does not rely on the plan's own test of labels coming before one that can fail on a
forbidden value, such as `1 / (e.amount - 99)`. No statement was found in which it comes later, so no test shows that the dropping is needed.
The same mechanism lets `(b:A|B)` and a second label with several carriers through, which were refused
too.

**Cost.** `MATCH (:Account)-[t:TRANSFER]->() RETURN t.amount` is now refused for a user limited by label, as the documents always said. Such a
user's scan of edges has storage read forbidden edges, which the proxy drops. Speed was not measured.

**Tests.** `LimitedUserTest` runs 2,100 generated reads and writes as three limited users. Each is refused, or answers and writes as on a
second cluster without the forbidden parts, and none that names only permitted labels and types is refused. It failed before the fix, but
only on refusals: with the check of given far ends taken out (broken rule Sec1), its first version still passed, since its long statements were
nearly all refused for some other part. A third of its reads are now single hops.

Its second graph at first kept edges between two forbidden vertices, and let edges share a stand-in, so a leak of either could not have shown. Now
it does neither. It also draws users, some limited only by label or only by type, and has 66 more forms of statement (`RandomProbes`): lookups by a
forbidden element id or unique value, paths, subqueries, `MERGE`s, deletes and the schema's procedures, each with any optimisation off. CI runs
three such seeds. Sixty (`-Drights.seeds=60`, 42,000 statements) found no leak. Four failed at first through the test's own fault: a forbidden edge's id
belonged to another edge in the second graph. Writes are compared inside a transaction that is then rolled back, so the commit's own check is left to `ChangedRightsTest`.
