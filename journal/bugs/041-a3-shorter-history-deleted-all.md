# Setting `--history` back deleted all history

**Found by** the tester of recovery, on real processes.

**How it showed.** `--history` went from `1m` to `1h` for 90 s, and back. The only earlier checkpoint was dropped, and a time 22 s back could no longer be restored.

**Cause.** Three rules could drop a scheduled checkpoint, and only one asked whether it was still needed. One went by the life that it was given when it was taken,
though its distance from the next comes from later settings. That also deleted the last day at the first start after a long stop. Another dropped the oldest of more
than 12, which a history that is lengthened several times reaches, as do 12 rebuilds.

**Fix** (K4). One rule: a scheduled checkpoint goes once a later one is ready and a whole span old. Too many are thinned from the middle, where the archive leads past
them. A checkpoint that may follow a gap in the archive is never thinned.

**What it costs.** After a long stop or a shorter setting, the last earlier checkpoint stays for one more span.

**Tests.** `CheckpointScheduleTest` runs seeded sequences of settings, stops, rebuilds and takeovers, and checks each turn that the history reaches the earliest time
that has been within the span ever since. The broken variant is K15d.
