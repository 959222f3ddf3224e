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

The same tester showed two more ways to be left out. The directory logs neither why nor when a session ended, and formats were closed.

| The proxy | Now | Option that lost |
|---|---|---|
| Was shutting down | It ends its transactions whenever it loses its session, so the others are right not to miss it | Missing it too would fail both commands for 20 s after every clean stop |
| Was given up before the asked one started, or came and went during that one's own pause | The asked one counts every proxy that is gone as missing, for 20 s from its own new session | The returning one could end its transactions if a session had opened meanwhile. But after a stall of a whole machine every proxy opens one, so writes would fail that now only wait |

A tester of that fix (a model) saw such a proxy return to the routing table with its new session, and be missed after its clean end. It had withdrawn
only once, as in 0.3.0. It now withdraws each session. The last tester found that a pause which outlasts the wait for drivers still does so: the proxy ends
before its new session is withdrawn. That came after the server's last change, and has a case that is expected to fail.

**Cost.** After a proxy's crash, both commands fail for 20 s unless it restarts at its address. They also fail for a proxy's first 20 s while the directory
remembers an address without a proxy. A statement in batches no longer outlives such a pause, and a request that arrives just as it ends may fail as
retryable. So do the transactions of a proxy that stands still for 1.5 s while it shuts down.

**Limit.** A proxy of 0.3.0 ends nothing on its return.

**Open.** Another tester (a model) gave two proxies one advertised address. The directory lists each address once, so the second is never asked. No fix was
tried. Listing every live session would also change drivers' routing tables, and the detection of restarts. And it would not do for a pause, since only the
address tells a proxy's restart from another proxy: nothing else that is sent names a process across its sessions. `ActivityTest` has it as a known issue.

**Tests.** Nine cases of `ActivityTest`, with the broken rules W18a to W18d.
