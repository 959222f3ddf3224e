# Import and restore never finished over a slow link

**Found by** independent testing of the operator's tools (a model).

**How it showed.** With the blob service capped at 2 MB a second, an import or a restore of 154 MiB in segments of over 8 MiB filled the link
for five minutes, completed no object, and failed. Smaller segments loaded in 88 s.

**Cause.** Parts go through the AWS SDK, whose defaults give each 30 s to be written. With 16 or 64 sharing the link, all timed out together,
and each attempt began again from nothing.

**Fix.** A part has as long as a plain PUT of its size: 15 s, and a second for each 16 KB. The SDK's other requests get 45 s, and the joining
of the parts about six minutes.

**What was dropped.** Feeding the SDK small buffers would have let its timeout measure progress. But a socket's buffers can hold much of a part,
and it becomes writable only when a good share has drained, so a slow link would still look dead.

**Cost.** A part on a connection that has gone silent is given up after about nine minutes, and not 30 s.

**Tests.** `SlowPartTest`.
