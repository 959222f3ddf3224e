# A key that was deleted and created again was missing from a limited user's copy

**Found by** the fourth tester of connectors, a model, as 6 mismatches in 109 copies of a checkpoint that then followed the feed. It came with
[last labels](030-c6-last-labels.md), so 0.3.0 did not have it.

**Cause.** One transaction gave a vertex a denied label, deleted it and created its key again. A merge into a hidden vertex does the first two.
The ending held that label, which had never been committed, so the checkpoint hid the vertex. The feed gave only an update, so no event created it.

**Fix.** If the commit leaves the key in use, the ending holds the stored labels (K13). That reveals nothing which the update's event does not.

**Also.** A vertex that has been hidden since the checkpoint is missing from such a copy by design, while the feed still has its earlier events.
The manual now says that the consumer skips those.

**Test.** `RecreatedKeyTest`, whose two cases failed before. It catches the broken rule K13r.
