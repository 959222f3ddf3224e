# A repeat found its own checkpoint's name taken

**How it showed.** A repeat under an idempotency key failed with `ArgumentError` or `ExecutionFailed` while the first call was still taking its checkpoint.

**Cause.** There were two. A take acts at once, and the key is used only at the commit, after the checkpoint is ready.

- In between, a repeat found the name taken and the key free. That was the `ArgumentError`. If the first call never committed, every repeat failed so for good.
- Calls that all found the name free all sent the take, and all noted a lasting effect. The losers' `AlreadyApplied` was then rewritten as "an administrative call has
  taken effect, and the transaction then failed". That was the `ExecutionFailed`, which had not been reproduced before.

**Fix.** Rule W9. From format level 3 a checkpoint keeps a digest of its taker's team and key. A call that finds the name taken under its own key waits for that checkpoint as if
it had begun it, and the key's record then decides between the calls, as for any write. `AlreadyApplied` is no longer rewritten.

| What lost | Why |
|---|---|
| The repeat waits for the first call's outcome | Nobody records that outcome if the first call's proxy dies, so it needs a timeout or a session to watch |
| Taking the checkpoint at the commit | The call returns the checkpoint's version, which would not exist yet |
| Adopting a checkpoint of any age | A key is forgotten after a day. A nightly job with a fixed name and key would then report the first night's checkpoint for ever |

**What stays.** Before `admin finalize` there is no digest, and the first error remains.

**Tests.** `OverlappingCheckpointTest`, with the variant W9v. The limit of a day has no test.
