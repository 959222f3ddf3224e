# Four reproductions of old bugs could no longer finish

**Found by** a run of the earlier testers' scripts on 0.3.0 (all models). Each failed in its set-up, and so proved nothing.

Each was mended and run once on real processes. None showed its bug. The mended scripts were not run on the releases that had the bugs.

| The old bug | What had changed | The mended script | Tests in the project |
|---|---|---|---|
| [A count of batches was one too low](a8-unknown-work-lands-later.md) | A batch in doubt has its own message | Allows one more batch only after that message. Nine of twelve statements got it | `BatchInDoubtTest`, which now also stalls the directory's log |
| [A replay repeated administrative calls](a9-administrative-calls.md) | A user does not exist before its transaction commits, so no rival can drop it | Has the transaction promote a user who exists | `AdministrativeCallTest` has both halves, and also requires the conflict |
| [A node that was cut from the bucket stopped all writes](d4-unfit-primary.md) | That node no longer leads, which the script waited for | Does not wait, and allows no failed write among 200,000 vertices | `UnfitPrimaryTest` looked only at who leads. It now also writes more than the nodes have room for, and fails with P16 broken |
| [A proxy's clock stopped a retention](a7-one-proxys-clock.md) | An edge that has expired already is refused | Writes one that has 5 s left | `ProxyClockTest` saw only the first cutoff. It now also kills the proxy and waits for later ones |

**A mistake.** The new case of `UnfitPrimaryTest` at first timed out in its last check, after every write had committed. That check reads every
copy, and the one that is cut off cannot fetch segments. The cut now ends before it.
