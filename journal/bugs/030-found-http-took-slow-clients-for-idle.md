# HTTP took slow clients for idle ones

**Found by** the tester of [an earlier fix](030-found-http-cut-a-reply-that-was-being-read.md), a model. The last row was found by looking for the
same mistake.

| On real processes | Before | Now |
|---|---|---|
| A reply of 15 MB, read at 4 or 8 kB/s for 290 s | Cut | Whole |
| A transaction whose reply takes two minutes to read | Rolled back | Commits |
| A transaction whose next request takes 80 s to arrive | Rolled back | Commits |

**Cause.** The kernel took 4 MB of a reply at once, and asked for more only when a third had left. At 8 kB/s that takes longer than the 90 s
after which a connection is idle. And a transaction's idle minute ran from the end of its statement to the start of the next.

**Fix.** The kernel holds at most 256 KiB unsent, as it does for uploads to the bucket. A transaction is idle only while no request of its
owner is arriving, running or being answered.

**Cost.** A client that stops reading keeps its transaction for up to four minutes, not one, within the transaction's timeout.

**Limits.** A server cannot see a client read from its own socket's buffer, and TCP reports progress only in steps. So a reader at 2 kB/s was
still cut, and the minute can begin while the client has yet to read what it has received. Without epoll the kernel's share is not limited. A
request of under 64 KiB counts only once it is whole, since it is not signed in before.

**Tests.** `OpenTransactionTest`, and `SlowReaderTest` on a real socket.
