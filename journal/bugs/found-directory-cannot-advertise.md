# A directory member could not run behind address translation

**Found by** the audit of the journal and docs (a model).

**How it showed.** The manual said to listen on `0.0.0.0` and give `--advertise`. `keystone directory` refused that flag, and without it refused to
start, since it did not find itself among `--members`.

**Cause.** The member's settings kept its place in the list apart from what it binds, but the command took both from `--listen`.

**Fix.** `--advertise` names the member's entry in the list.

**Cost.** None.

**Test.** `DirectoryCommandTest`.
