# A stopped process did not end on a busy machine

**Found by** `PlannedUpgradeTest`, at a load of 130 on 32 cores. A member handed over the lead and closed its connections within 30 ms of
SIGTERM, but its process was still there 30 s later.

**Cause.** The optimizing compiler's threads run only when a core is idle, and a process ends only once each of its threads has run. On one
core beside four busy loops, the blob service took 14.7, 13.7 and 15.6 s to end. That the test's member waited for the same reason is an inference.
The first guesses were rule P9a, and a hang in JRaft's shutdown. The closed connections rule out both.

**Fix.** A server gives those threads their usual priority back once it has closed. The same trial then took 2.4, 3.7 and 3.0 s.

**What stays.** Linux allows that only with `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20, which the manual's unit now sets. SIGKILL gives no chance to do it.

**Test.** `IdleCompilerTest`.
