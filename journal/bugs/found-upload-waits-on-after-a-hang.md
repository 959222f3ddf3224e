# Writes stayed refused for minutes after a long hang of the bucket

**Found by** independent testing of the fix for [slow links](found-slow-link-fails-large-uploads.md) (a model). That fix had caused it.

**How it showed.** A gateway took connections and answered nothing for 215 s, during a flush of over 8 MiB. The part was sent at 0, 30, 90 and 211 s. Writes were
still refused 149 s after the gateway had recovered, in 2 runs of 2, while `status` said "Serving". With the old connections reset, they resumed in 4 s.

**Cause.** An attempt's limit was a guess at its whole length, which doubled whenever it ran out. So an outage was taken for a slow link. Parts went through the
AWS SDK, which shows no progress, and were retried without the look at the marker that holds a plain upload back.

**Fix.**

- Parts go through Keystone's own client, like plain uploads, and wait for the marker after a failure.
- The limit is on silence. A body leaves in slices of 64 KiB, and each restarts the 30 s. This had once been dropped because a socket's buffer hides megabytes.
  `TCP_NOTSENT_LOWAT` keeps the unsent part to 256 KiB, without limiting what is in flight.
- A gateway may still take a body whole and pass it on slowly, so the limit still doubles, but only if the server then answers a small read. Otherwise it returns to 30 s.
- A completion shows no progress at all. After 30 s it is repeated, but the first is kept open for five minutes, since a store may refuse repeats while it joins the parts.

**What is left.** A gateway that answers small requests, and swallows large ones whole for minutes, looks just like a slow one, and is waited for as long again.

**Cost.** A failed attempt at a large upload ends up to 10 s later. A flush of 14 MB crossed a link of 200 KB a second in about 75 s, with each byte sent once.

**Tests.** `UploadTimeoutTest`, `LongUploadTest` and `SlowUploadTest`. `GuardedEndpointTest` had come to check only that deletes are held back, as a tester (a model) noticed. It now checks
uploads and parts too.

An audit (a model) took each part of the fix out in turn:

| Without | What fails |
|---|---|
| The small read, so that the limit always doubles | `UploadTimeoutTest`: 240, 480 and 539 s after a hang |
| The doubling, or its restriction to timeouts | Its other two cases |
| The restart of the limit at each slice | `LongUploadTest`: four uploads are begun for two |
| `TCP_NOTSENT_LOWAT` | The same, with three |
| Keeping the first completion open | The same test, with `NoSuchUpload` |
| Repeating a completion | The same test, unfinished after four minutes |
