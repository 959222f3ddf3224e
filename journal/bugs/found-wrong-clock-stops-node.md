# A node whose clock was 15 minutes off exited at every start

**Found by** independent testing of the operator's tools (a model).

**How it showed.** Against a bucket that checks signatures, a node with a clock 20 minutes ahead exited within 4 s, on `403
RequestTimeTooSkewed`. With two such nodes of three, writes failed. Earlier tests of clocks had used the local service without credentials.

**Cause.** Every 403 meant that the bucket or the credentials were wrong, and requests were always signed by the local clock.

**Fix.** That refusal is a passing one. The client takes the store's time from its `Date`, and repeats the request at once. The AWS SDK
already corrected its own clock, and now gets the second attempt that it needs. The local service sends `Date` with its refusals.

**Cost.** One refused request for each client of an endpoint, when a clock is wrong.

**Tests.** `SkewedClockTest`.
