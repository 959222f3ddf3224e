# A command's uploads failed too soon, or too late

**Found by** the developer of [an earlier fix](030-found-commands-confused-slow-and-silent.md), a model, by reading.

| An import through a gateway that | Before | Now |
|---|---|---|
| Answers 502 or 503, or resets connections, for 15 s | Failed after 9 to 15 s, on busy cores | Succeeds |
| Answers 502 for good, or 503 to every upload | Not run | Fails after 30 s, and names the status |
| Answers reads, and lets every upload hang | Still ran after 100 s | Fails after 30 s |
| Lets the uploads of 12 s hang | Not run | Succeeds |

**Cause.** `SilenceWatch` set only the longest wait. Under it, each request had a node's eight attempts, which quick errors use up in five
seconds. And it took an answered read for a sign that uploads were only slow.

**Fix.** Once an endpoint has answered a command at all, a request that fails is tried for the same 30 s. One that has never answered is more
likely mistyped, and still fails soon. Uploads have a second watch, which counts only the seconds in which reads are answered. Its probe is one
byte in a multipart upload that is then aborted, so no object is made. Neither watch takes a 503 for an answer.

| Idea | Why not |
|---|---|
| Repeat a request that got 5xx on its connection, as a refused connection is dialled again | The write guard would not learn of an attempt that may yet land (B7, B8) |
| Give up after two attempts that time out | A gateway that takes a part whole, and passes it on slowly, looks the same |
| Probe with a small object, as nodes do | A killed command would leave it in a bucket of backups |

**Cost.** Three small requests for every 5 s in which no upload ends. A command that fails during a probe can leave up to six unfinished uploads
named `probe`, of at most a byte each. An error that recurs but counts as passing, such as 501, fails a command after 30 s, not 5.

**Limit.** A store that takes a byte but lets large uploads hang cannot be told from that slow gateway. It still gets eight attempts.

**Tests.** `CommandPatienceTest.uploadsThatHangFailAfterHalfAMinuteThoughReadsAreAnswered` and
`RestartingStoreTest.aCommandsRequestsOutlastAGatewaysErrors`.
