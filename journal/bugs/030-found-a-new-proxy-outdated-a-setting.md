# After a restart, a setting was refused for a rival that did not exist

**Found by** a developer, a model, once after `bench churn --at 8-9:kill:all`.

**How it showed.** A client got `Outdated`, "Someone else has changed a setting meanwhile". It repeats whenever a client without a password
sends `setRetention` to a proxy that listens over a second before the directory serves, if that type has ever had a setting. That was both of
two such restarts of real processes.

**Cause.** A proxy that has heard nothing has an empty catalog, at version 0. Signing in took that for a cluster without users, and let the
client in at once. Its setting then named version 0 as the one that it had seen (C4), so every earlier setting counted as a rival. A cluster
with users let such a client in too, and refused only its statements.

**Fix.** A sign-in waits for the proxy's first catalog, as one with a password or a token always did. None of four restarts then gave the error. The cost
is that a client of a proxy that has never reached the directory fails as retryable when it connects, and not at its first statement.

**Rejected.** Taking the first version that is heard would let a setting that waited in a cut-off proxy undo its own correction.

**Tests.** The first two cases of `RestartOfAllTest` failed without the fix.

Two settings of one type that are held up together for over a second can still refuse each other. That is C4, and the message is then true.
