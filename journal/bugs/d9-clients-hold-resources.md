# Clients held resources for as long as they liked

**Found by** independent testing of the clients, and under stress (models).

**How it showed.** Transactions that had timed out kept the proxy's memory while their clients stayed silent. A long stream ran out of memory
although it held nothing. Connections that never signed in used up the file handles, and the proxy then logged tens of megabytes a second.
After a burst of wrong passwords, nobody could sign in or run a long statement for minutes.

**Cause and fix.**

| Cause | Fix |
|---|---|
| The session noticed that its transaction had ended only at the next request | It waits for that request on the transaction's lifeline, ends the transaction at once, and keeps the error. A `ROLLBACK` still succeeds |
| Each `PULL` stayed charged, as if a replay could need it | It is not charged. The queue of requests has its own bound |
| No deadline for signing in, and no TCP keep-alive | 50 s, also after a `LOGOFF`. Every listening port probes idle connections. A signed-in one may idle for ever |
| A failed accept was tried again, and logged, at once | Every listening port pauses for a second |
| Hashing and planning shared one queue that nobody left | They have separate threads. A timeout ends the wait and skips the work, a sign-in waits at most 20 s, and one whose client has left is skipped |

A bound on the queue's length would have refused a pool that opens its connections at once, of which only the first costs anything. So the
queue is bounded by time, and a wrong password is remembered like a right one, which covers the usual flood: services with an old password.
It is remembered for each name. Otherwise a quick refusal would tell that a user does not exist, since absent users share one decoy hash.

**Cost.** Two more threads. Not measured.

**New wrong passwords still delayed others.** The hashers' queue was in order of arrival, so clients that tried a different password each time
filled it. Now a host has at most two hashes in that queue, and a name at that host one (`SignInQueue`). Putting all absent users in one line was
rejected, since the wait would tell who exists. Many names from the user's own host, or many hosts, still cost a hash each. `DelayedSignInTest` failed before.

**Tests.** `HeldResourcesTest` and `AcceptorTest` failed before the fix, but for the case of `PULL`s, which the fix for JDBC had already mended.
`WorkersTest` and `DoorkeeperTest` use the new signatures, and were not run on the old code.
