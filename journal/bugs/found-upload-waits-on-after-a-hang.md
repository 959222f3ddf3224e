# Writes stay refused for minutes after a long hang of the bucket

**Found by** independent testing of the fix for [slow links](found-slow-link-fails-large-uploads.md) (a model). **Open**, and caused by that fix.

A gateway took connections and answered nothing for 215 s, during a flush of over 8 MiB. The part was sent at 0, 30, 90 and 211 s. Writes were
still refused 149 s after the gateway had recovered, in 2 runs of 2, while `status` said "Serving". With the old connections reset, they resumed in 4 s.

`UploadTimeout` doubles whenever an attempt has used it up, and so takes an outage for a slow link. A part is retried without the look at the marker
that holds a plain upload back. Holding it back likewise has not been tried. Undoing the fix would be worse: imports and restores never ended.

**Test.** None yet.
