# An import or a restore gave up on a seal that was only slow

**Found by** reading the code (a model), and shown on a simulated clock. It was not seen on real processes.

**How it showed.** With a store that took 90 s over a seal, the command failed after 60 s with "the directory has logged no seal", and so threw away all that
it had uploaded. Nothing was loaded, and it said so. A node waits for as long as the store answers.

**Cause.** A command must not wait for ever for a directory that is gone, so it had a deadline of its own beside `Sealer`'s. That counted from the first request,
whatever the directory had answered since.

**Fix.** `CommandSealer` counts the minute from the directory's last answer. `Sealer` alone judges the store, as it does for nodes.

**Not done.** `UploadsProof` and the nodes' `UploadProof` stay apart. A node reads the marker and the seal for each object, which would triple an import's reads.

**Cost.** None that is known.

**Test.** `CommandSealerTest`.
