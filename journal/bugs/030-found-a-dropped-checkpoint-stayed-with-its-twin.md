# A dropped checkpoint stayed with its twin

**Found by** the tester of history (a model), by reading.

**How it showed.** Of eleven checkpoints taken at once on real processes, some shared a version and a time. One of those was dropped, and 35 s
later `restore --to-checkpoint` still found it.

**Cause.** A description's object is named by version and time, and the sweep kept it if any listed checkpoint had those.

**Fix.** Where several descriptions or checkpoints share them, the sweep reads the name inside (K3), once. That also deletes what the bug has
left behind, which giving each checkpoint a time of its own would not.

**Test.** `CheckpointTest`, with the variant K3c.
