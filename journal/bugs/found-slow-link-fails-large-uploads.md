# Import and restore never finished over a slow link

**Found by** independent testing of the operator's tools (a model).

**How it showed.** With the blob service capped at 2 MB a second, an import or a restore of 154 MiB in segments of over 8 MiB filled the link
for five minutes, completed no object, and failed. Smaller segments loaded in 88 s.

**Cause.** Parts go through the AWS SDK, whose defaults give each 30 s to be written. With 16 or 64 sharing the link, all timed out together,
and each attempt began again from nothing.

**Fix.** An upload's first attempt has 30 s, and each that runs out of time doubles the next one's, up to 15 s and a second for each 16 KB
(`UploadTimeout`). That holds for parts, their joining and plain PUTs. The SDK's other requests get 45 s.

**A regression, since fixed.** At first every attempt got the longest time, as plain PUTs always had. Independent testing of the fix (a model)
let one connection go silent during a flush's part, and the partition refused writes for the 143 s that it watched. By the code that would
have lasted nine minutes.

**What was dropped.** Feeding the SDK small buffers would have let its timeout measure progress. But a socket's buffers can hold much of a part,
and it becomes writable only when a good share has drained, so a slow link would still look dead.

**Cost.** On a link so slow that an upload takes over 30 s, the attempts that are given up can treble its time. The import above took 220 s, where its bytes need 80. After a silent connection, writes resumed in 32 s.

**Since then** uploads are [judged by their progress](found-upload-waits-on-after-a-hang.md) after all, and that cost is gone.

**Tests.** `SlowUploadTest`.
