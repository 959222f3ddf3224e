# A paused proxy's transactions were not shown, and then committed

**Found by** the developer of [an earlier fix](030-found-what-the-record-had-accepted.md) (a model).

**How it showed.** On real processes, a proxy with an open write was paused for 4 s. `SHOW TRANSACTIONS` left the write out, and `TERMINATE` said
"Transaction not found". The proxy went on, and the write committed.

**Cause.** The directory gives a proxy up after 1.5 s, and the others took that for its death. But its transactions outlive the session, by a replay.

**Fix.** Rule W18. No process can tell a pause from a death, so the answer is made true. For 20 s the two commands fail as retryable, and name the proxy.
After that they leave it out, and if it does come back, it ends those transactions. That is how long drivers wait for a silent proxy anyway.

| Option that lost | Why |
|---|---|
| End the transactions whenever the session expires | A pause of 2 s would fail requests that now only wait |
| Fail until the proxy is back | One that has died for good would block both commands for ever |
| Add a notification | The terminated write would still commit |

The absence counts from when the last answered tick was *sent*. A reply can wait in the socket for the whole pause, and would then look fresh.

At first a returning proxy ended only transactions that were 20 s old, to spare those that arrive as it wakes. A tester of the fix (a model) began one 12 s into a cut
of 25 s, which was left out and then committed. It now ends them all.

**Cost.** After a proxy's crash, both commands fail for 20 s unless it restarts at its address. A statement in batches no longer outlives such a pause, and a request that arrives just as it ends may fail as retryable.

**Limits.** A proxy is left out at once if it was shutting down, or if the one that is asked started after it was given up: the directory logs neither why
nor when a session ended. A proxy of 0.3.0 ends nothing on its return.

**Tests.** Four cases of `ActivityTest`, with the broken rules W18a and W18b.
